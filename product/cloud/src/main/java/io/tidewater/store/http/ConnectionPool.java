package io.tidewater.store.http;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpMethod;
import io.tidewater.api.bytes.Body;
import io.tidewater.store.http.Connection.Exchange;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * One loop's connections to one host, spread over its addresses. The queues in front bound those that carry a request, and
 * this bounds those that are being made, which outlive a request that is abandoned.
 */
final class ConnectionPool {
    private static final long SWEEP_MILLIS = 250;

    /** Below the 5 s after which S3 closes an idle connection, perhaps just as a request sets out on it. */
    private static final long IDLE_NANOS = Duration.ofSeconds(4).toNanos();

    private static final long SILENCE_NANOS = Duration.ofSeconds(60).toNanos();

    /** The default merge age: a pool that has had no request for so long has no burst to expect. */
    private static final long WARM_NANOS = Duration.ofMinutes(10).toNanos();

    /** A store that is slow to take connections is made slower by each further one. */
    static final int MOST_OPENING = 64;

    /** The loser of a hedged request is mostly answered within this, and then its connection need not be made again. */
    private static final long GRACE_MILLIS = 250;

    private static final int MOST_OPENED_A_SWEEP = 4;
    private static final int MOST_ADDRESSES_TRIED = 8;

    private final EventLoop loop;
    private final Origin origin;
    private final Addresses addresses;
    private final SendBacklog.Follower backlog;
    private final IntSupplier warm;
    private final Set<Connection> open = new HashSet<>();

    /** The most recently used first, so that those beyond the need grow old. */
    private final ArrayDeque<Connection> idle = new ArrayDeque<>();

    /** Where each request under way went, so that its hedge goes elsewhere. */
    private final Map<String, InetAddress> underWay = new HashMap<>();

    /** These take the next connection that is free, or the next turn to make one. */
    private final ArrayDeque<Exchange> waiting = new ArrayDeque<>();

    private final RequestHead touch;
    private int opening;
    private volatile long usedNanos = System.nanoTime() - WARM_NANOS;

    /** @param warm how many connections to keep ready, whether they are used or not */
    ConnectionPool(EventLoop loop, Origin origin, SendBacklog.Follower backlog, IntSupplier warm) {
        this.loop = loop;
        this.origin = origin;
        this.addresses = origin.addresses();
        this.backlog = backlog;
        this.warm = warm;
        this.touch = new RequestHead(HttpMethod.HEAD, "/", Map.of("host", origin.authority()));
        loop.scheduleWithFixedDelay(this::sweep, SWEEP_MILLIS, SWEEP_MILLIS, TimeUnit.MILLISECONDS);
    }

    EventLoop loop() {
        return loop;
    }

    /** Keeps the pool warm, as a request does. From any thread. */
    void expectRequests() {
        usedNanos = System.nanoTime();
    }

    /** Only on the loop. */
    void send(Exchange exchange) {
        expectRequests();
        InetAddress rival = underWay.get(exchange.request().target());
        InetAddress avoided = rival != null && addresses.hasOtherThan(rival) ? rival : null;
        for (var each = idle.iterator(); each.hasNext(); ) {
            Connection connection = each.next();
            if (!connection.address().equals(avoided) && addresses.isUsable(connection.address())) {
                each.remove();
                carry(connection, exchange);
                return;
            }
        }
        if (opening < MOST_OPENING) {
            connect(exchange, avoided, 1);
        } else {
            waiting.add(exchange);
        }
    }

    private void free(Connection connection) {
        idle.addFirst(connection);
        sendWaitingSoon();
    }

    /** Not at once, since a connection is in the middle of ending its last exchange. */
    private void sendWaitingSoon() {
        if (!waiting.isEmpty() && !loop.isShuttingDown()) {
            loop.execute(this::sendWaiting);
        }
    }

    private void sendWaiting() {
        for (int left = waiting.size(); left > 0 && (opening < MOST_OPENING || !idle.isEmpty()); left--) {
            Exchange next = waiting.remove();
            if (!next.answer().isDone()) {
                send(next);
            }
        }
    }

    private void endOpening() {
        opening--;
        sendWaitingSoon();
    }

    private void carry(Connection connection, Exchange exchange) {
        if (exchange.answer().isDone()) {
            free(connection);
            return;
        }
        String target = exchange.request().target();
        underWay.put(target, connection.address());
        count(1);
        connection.send(exchange, origin.encode(exchange.request()));
        backlog.follow(connection.channel(), exchange.body().size(), () -> connection.carries(exchange));
        exchange.answer()
                .whenComplete((answer, _) -> onLoop(() -> {
                    underWay.remove(target, connection.address());
                    count(-1);
                    if (answer != null) {
                        addresses.answered(connection.address());
                    } else if (connection.carries(exchange)) {
                        addresses.abandoned(connection.address());
                        abandon(connection, exchange);
                    }
                }));
    }

    private void count(int requests) {
        if (loop instanceof BulkLoop bulk) {
            bulk.count(requests);
        }
    }

    private void abandon(Connection connection, Exchange exchange) {
        Runnable close = () -> {
            if (connection.carries(exchange)) {
                connection.close();
            }
        };
        if (connection.onlyAwaitsAnswer()) {
            loop.schedule(close, GRACE_MILLIS, TimeUnit.MILLISECONDS);
        } else {
            close.run();
        }
    }

    /** Nothing has been sent while a connection is being made, so another address can be tried at once. */
    private void connect(Exchange exchange, @Nullable InetAddress avoided, int attempt) {
        opening++;
        addresses
                .next(avoided)
                .whenComplete((address, unknown) -> onLoop(() -> {
                    if (unknown != null) {
                        endOpening();
                        exchange.answer().completeExceptionally(unknown);
                        return;
                    }
                    origin.connect(loop, address).whenComplete((channel, failure) -> {
                        endOpening();
                        if (failure == null) {
                            carry(adopt(channel, address), exchange);
                            return;
                        }
                        addresses.setAside(address);
                        boolean hopeless = failure instanceof SSLException || attempt == MOST_ADDRESSES_TRIED;
                        if (hopeless || exchange.answer().isDone() || !addresses.hasOtherThan(address)) {
                            exchange.answer().completeExceptionally(failure);
                        } else {
                            connect(exchange, address, attempt + 1);
                        }
                    });
                }));
    }

    private Connection adopt(Channel channel, InetAddress address) {
        var connection = new Connection(channel, address, this::free);
        channel.pipeline().addLast(connection.newDecoder(), connection);
        open.add(connection);
        channel.closeFuture().addListener(_ -> {
            open.remove(connection);
            idle.removeLastOccurrence(connection);
        });
        return connection;
    }

    private void sweep() {
        int wanted = System.nanoTime() - usedNanos < WARM_NANOS ? warm.getAsInt() : 0;
        if (!open.isEmpty()) {
            addresses.refresh();
        }
        waiting.removeIf(exchange -> exchange.answer().isDone());
        for (Connection connection : List.copyOf(open)) {
            connection.askKernel();
            if (connection.quietNanos() > SILENCE_NANOS) {
                connection.close();
            }
        }
        while (!idle.isEmpty() && idle.getLast().quietNanos() > IDLE_NANOS) {
            Connection oldest = idle.removeLast();
            if (open.size() <= wanted && addresses.isUsable(oldest.address())) {
                carry(oldest, touch());
            } else {
                open.remove(oldest);
                oldest.close();
            }
        }
        for (int i = Math.min(MOST_OPENED_A_SWEEP, wanted - open.size() - opening); i > 0; i--) {
            connect(touch(), null, MOST_ADDRESSES_TRIED);
        }
    }

    /** Unsigned, so the store refuses it without looking at any object. It also collects a new connection's TLS ticket. */
    private Exchange touch() {
        var answer = new CompletableFuture<Answer>();
        loop.schedule(() -> answer.cancel(false), IDLE_NANOS, TimeUnit.NANOSECONDS);
        return new Exchange(touch, Body.EMPTY, null, answer, new Meter());
    }

    private void onLoop(Runnable task) {
        if (loop.inEventLoop()) {
            task.run();
        } else if (!loop.isShuttingDown()) {
            loop.execute(task);
        }
    }
}
