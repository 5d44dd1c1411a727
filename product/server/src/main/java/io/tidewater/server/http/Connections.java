package io.tidewater.server.http;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import java.lang.management.ManagementFactory;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Keeps connections below a limit, because a node out of descriptors also loses its store, its cache and its peers. At
 * the limit a new connection displaces the one that has been idle longest, or is closed if none is. While the event
 * loops are too far behind to do that, new connections wait in the kernel's queue.
 */
public final class Connections {
    /** For the store's sockets, cached packs, links to peers, and connections that have yet to displace one. */
    private static final int RESERVED_DESCRIPTORS = 4000;

    private static final int MOST_OVER_LIMIT = 64;

    private final int limit;
    private final AtomicInteger open = new AtomicInteger();

    private final LongAdder shed = new LongAdder();

    public Connections(int limit) {
        this.limit = limit;
    }

    /** What the process's descriptor limit leaves for connections. */
    public static int affordable() {
        long descriptors = ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                ? unix.getMaxFileDescriptorCount()
                : Integer.MAX_VALUE;
        return Math.clamp(descriptors - Math.min(RESERVED_DESCRIPTORS, descriptors / 2), 1, Integer.MAX_VALUE);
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

    OfLoop newLoop() {
        return new OfLoop();
    }

    /** One event loop's connections, confined to that loop. */
    final class OfLoop {
        /** Those that may be closed, the one that was used longest ago first. */
        private final SequencedMap<HttpConnection, Candidate> candidates = new LinkedHashMap<>();

        private record Candidate(BooleanSupplier idle, Runnable close) {}

        void opened(HttpConnection connection) {
            candidates.put(connection, new Candidate(() -> true, connection::close));
            connection.closeHandler(_ -> candidates.remove(connection));
            if (open.get() > limit) {
                shedOne();
            }
        }

        /** A peer's connection is never closed, so that a flood of clients cannot make a node look dead. */
        void used(HttpServerRequest request, boolean byPeer) {
            HttpConnection connection = request.connection();
            if (candidates.remove(connection) != null && !byPeer) {
                HttpServerResponse response = request.response();
                candidates.put(connection, new Candidate(response::ended, connection::close));
            }
        }

        void upgraded(HttpConnection connection, Channel channel, Upgraded socket) {
            candidates.replace(connection, new Candidate(socket::hasBeenIdle, socket::close));
            channel.closeFuture().addListener(_ -> candidates.remove(connection));
        }

        /** It ends at the newcomer, if not before. */
        private void shedOne() {
            var first = candidates.pollFirstEntry();
            while (!first.getValue().idle().getAsBoolean()) {
                candidates.put(first.getKey(), first.getValue());
                first = candidates.pollFirstEntry();
            }
            shed.increment();
            first.getValue().close().run();
        }
    }
}
