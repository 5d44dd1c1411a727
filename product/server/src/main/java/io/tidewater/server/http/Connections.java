package io.tidewater.server.http;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.util.Attribute;
import io.netty.util.AttributeKey;
import io.tidewater.protocol.routing.TokenBucket;
import io.tidewater.server.access.Grant;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.net.impl.ConnectionBase;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Keeps connections below a limit, because a node out of descriptors also loses its store, its cache and its peers. At
 * the limit a new connection displaces the one that has been idle longest, or is closed if none is. While the event
 * loops are too far behind to do that, new connections wait in the kernel's queue.
 *
 * <p>A client that is at work would come straight back, for another handshake. So those are displaced only at a slow pace,
 * which still gives every job and peer its turn, and other newcomers are closed before they have cost one.
 */
public final class Connections {
    /** For the store's sockets, cached packs, links to peers, and connections that have yet to displace one. */
    private static final int RESERVED_DESCRIPTORS = 4000;

    /** A connection can hold 64 KiB of a frame or a URL outside every budget. Together they may take a quarter of the heap. */
    private static final int HEAP_BYTES_EACH = 256 << 10;

    private static final int MOST_OVER_LIMIT = 64;

    /** A newcomer costs a bounded search, however many connections are busy. */
    private static final int MOST_LOOKED_AT = 256;

    private static final Duration AT_WORK = Duration.ofSeconds(20);

    /** With a handshake of 1.4 ms, this costs each event loop 3% of a core. */
    private static final Duration BETWEEN_TURNS = Duration.ofMillis(50);

    private static final Duration BETWEEN_FAREWELLS = Duration.ofMillis(15);
    private static final Duration ALL_FAREWELLS = Duration.ofSeconds(4);

    /** When the connection's handshake was queued. */
    static final AttributeKey<Long> SHAKING_HANDS = AttributeKey.valueOf("shaking hands");

    private final int limit;
    private final Duration betweenTurns;
    private final AtomicInteger open = new AtomicInteger();

    private final LongAdder shed = new LongAdder();

    /** A WebSocket shows its token only once, so its rights are remembered here. */
    private final Map<Channel, Admitted> admitted = new ConcurrentHashMap<>();

    /** The rights of each plain connection's latest request, which may run for hours after it was admitted. */
    private final Map<Channel, Grant> requests = new ConcurrentHashMap<>();

    private final Map<EventLoop, OfLoop> byLoop = new ConcurrentHashMap<>();

    private volatile Predicate<Grant> stands = _ -> true;

    private record Admitted(Grant grant, Upgraded socket, boolean isClients) {}

    public Connections(int limit) {
        this(limit, BETWEEN_TURNS);
    }

    public Connections(int limit, Duration betweenTurns) {
        this.betweenTurns = betweenTurns;
        this.limit = limit;
    }

    /** What the process's descriptor limit and heap leave for connections. */
    public static int affordable() {
        long descriptors = ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                ? unix.getMaxFileDescriptorCount()
                : Integer.MAX_VALUE;
        long left = descriptors - Math.min(RESERVED_DESCRIPTORS, descriptors / 2);
        return Math.clamp(Math.min(left, Runtime.getRuntime().maxMemory() / HEAP_BYTES_EACH), 1, Integer.MAX_VALUE);
    }

    public int limit() {
        return limit;
    }

    public int open() {
        return open.get();
    }

    /** How many have been closed for lack of room. */
    public long shed() {
        return shed.sum();
    }

    /** Closes the connections whose tokens have gone, or now have other rights. Their clients dial again, and are judged afresh. */
    public void keepOnly(Set<Grant> grants) {
        stands = grants::contains;
        admitted.forEach(this::closeIfRevoked);
        requests.forEach(this::cutIfRevoked);
    }

    /** Closes clients' WebSockets one after another, so that other nodes do not get their handshakes all at once. It blocks. */
    public void sendClientsAway() throws InterruptedException {
        var clients = new ArrayList<>(admitted.entrySet());
        clients.removeIf(client -> !client.getValue().isClients());
        for (var client : clients) {
            client.getKey().eventLoop().execute(client.getValue().socket()::close);
            TimeUnit.NANOSECONDS.sleep(Math.min(BETWEEN_FAREWELLS.toNanos(), ALL_FAREWELLS.toNanos() / clients.size()));
        }
    }

    /** Tells the other end of each WebSocket that the node is going away. */
    void closeUpgraded() {
        admitted.forEach((channel, one) -> channel.eventLoop().execute(one.socket()::close));
    }

    private void closeIfRevoked(Channel channel, Admitted one) {
        if (!stands.test(one.grant())) {
            channel.eventLoop().execute(one.socket()::close);
        }
    }

    private void cutIfRevoked(Channel channel, Grant grant) {
        if (!stands.test(grant)) {
            cut(channel);
        }
    }

    /** Closing the connection in the usual way would wait for its reader to take what has been written. */
    static void cut(Channel channel) {
        ChannelHandlerContext first = channel.pipeline().firstContext();
        if (first != null) {
            first.close();
        }
    }

    /** The handler for the listening socket. It counts connections as they are accepted, before any loop sees them. */
    ChannelHandler newDoor(Consumer<Channel> equip) {
        return new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object accepted) {
                Channel port = context.channel();
                open.incrementAndGet();
                acceptIfRoom(port);
                ((Channel) accepted).closeFuture().addListener(_ -> {
                    if (open.decrementAndGet() - limit == MOST_OVER_LIMIT - 1) {
                        port.eventLoop().execute(() -> acceptIfRoom(port));
                    }
                });
                equip.accept((Channel) accepted);
                context.fireChannelRead(accepted);
            }
        };
    }

    private void acceptIfRoom(Channel port) {
        port.config().setAutoRead(open.get() - limit < MOST_OVER_LIMIT);
    }

    /** The connections of the event loop that runs this one. */
    OfLoop on(Channel channel) {
        return byLoop.computeIfAbsent(channel.eventLoop(), _ -> new OfLoop());
    }

    static Channel channelOf(HttpConnection connection) {
        return ((ConnectionBase) connection).channel();
    }

    /** One event loop's connections, confined to that loop. */
    final class OfLoop {
        /** Those that may be closed, the one that was used longest ago first. */
        private final SequencedMap<Channel, Candidate> candidates = new LinkedHashMap<>();

        private final TokenBucket turns = new TokenBucket(1, betweenTurns, System::nanoTime);

        private record Candidate(BooleanSupplier idle, BooleanSupplier atWork, Runnable close) {}

        void opened(Channel channel) {
            Attribute<Long> began = channel.attr(SHAKING_HANDS);
            BooleanSupplier atWork = () -> began.get() != null && System.nanoTime() - began.get() < AT_WORK.toNanos();
            candidates.put(channel, new Candidate(() -> true, atWork, channel::close));
            channel.closeFuture().addListener(_ -> {
                candidates.remove(channel);
                requests.remove(channel);
                admitted.remove(channel);
            });
            if (open.get() > limit) {
                shedOneFor(channel);
            }
        }

        /** A peer's connection is never closed, so that a flood of clients cannot make a node look dead. */
        void used(Channel channel, BooleanSupplier answered, boolean byPeer) {
            if (candidates.remove(channel) != null && !byPeer) {
                candidates.put(channel, new Candidate(answered, () -> false, channel::close));
            }
        }

        /** The connection is cut if these rights are taken away before its next request. */
        void granted(Channel channel, Grant grant) {
            if (channel.isOpen()) {
                requests.put(channel, grant);
                cutIfRevoked(channel, grant);
            }
        }

        void upgraded(Channel channel, Upgraded socket, Grant grant) {
            if (!channel.isOpen()) {
                return;
            }
            var one = new Admitted(grant, socket, candidates.containsKey(channel));
            admitted.put(channel, one);
            requests.remove(channel);
            closeIfRevoked(channel, one);
            candidates.replace(
                    channel,
                    new Candidate(socket::isIdle, () -> socket.quietFor().compareTo(AT_WORK) < 0, socket::close));
        }

        private void shedOneFor(Channel newcomer) {
            shed.increment();
            Objects.requireNonNull(candidates.remove(choose(newcomer))).close().run();
        }

        private Channel choose(Channel newcomer) {
            Channel atWork = null;
            for (int left = Math.min(MOST_LOOKED_AT, candidates.size() - 1); left > 0; left--) {
                var first = candidates.pollFirstEntry();
                candidates.put(first.getKey(), first.getValue());
                if (first.getValue().idle().getAsBoolean()) {
                    if (!first.getValue().atWork().getAsBoolean()) {
                        return first.getKey();
                    }
                    atWork = atWork == null ? first.getKey() : atWork;
                }
            }
            return atWork != null && turns.take() ? atWork : newcomer;
        }
    }
}
