package io.tidewater.protocol.routing;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The one layer of retries. It learns who owns what, and keeps trying until an answer is final or the
 * call is cancelled.
 *
 * <p>Any thread may call it, and futures complete on the scheduler. It has no threads, clocks or randomness of its own,
 * so clients, nodes and the simulator all run the same rules.
 */
public final class Router implements Caller, AutoCloseable {
    private final Scheduler scheduler;
    private final RouterOptions options;
    private final Nodes nodes;
    private final Dispatcher dispatcher;
    private final Queue<Pending> inbox = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean flushDue = new AtomicBoolean();
    private final AtomicBoolean lingering = new AtomicBoolean();

    private boolean closed;
    private Scheduler.@Nullable Timer connectTimer;

    /** Runs from when another cluster's node answers, until one of this client's own does. */
    private Scheduler.@Nullable Timer strangerTimer;

    /** {@code seeds} are the base URLs of any of the cluster's nodes. Nothing is sent until the first call. */
    public Router(List<String> seeds, Transport transport, Scheduler scheduler) {
        this(seeds, transport, scheduler, RouterOptions.defaults());
    }

    public Router(List<String> seeds, Transport transport, Scheduler scheduler, RouterOptions options) {
        this.scheduler = scheduler;
        this.options = options;
        this.nodes = new Nodes(
                seeds,
                options.zone(),
                options.relayed() ? new TokenBucket(3, Duration.ofSeconds(20), scheduler::nanoTime) : null);
        this.dispatcher = new Dispatcher(transport, scheduler, nodes, options.relayed());
        transport.watch(new Transport.Watcher() {
            @Override
            public void changed(String address, Transport.Health health) {
                scheduler.execute(() -> {
                    if (health == Transport.Health.UP && strangerTimer != null) {
                        strangerTimer.cancel();
                        strangerTimer = null;
                    }
                    dispatcher.changed(address, health);
                });
            }

            @Override
            public void metStranger(String address) {
                scheduler.execute(() -> doubt(address));
            }

            @Override
            public void learned(@Nullable String greeter, Reply.Routes routes) {
                scheduler.execute(() -> dispatcher.learned(greeter, routes));
            }
        });
    }

    /** The owner by the routes that nodes have already sent, if they name one. Call it on the scheduler. */
    public @Nullable String knownOwnerOf(long position) {
        return dispatcher.knownOwnerOf(position);
    }

    /** An address for a plain request, and the nodes that may serve it there. */
    public record Way(String address, List<String> servers) {}

    /** Where to send a plain request that is best served by this node, which may be out of reach. Call it on the scheduler. */
    public CompletableFuture<Way> wayTo(String node) {
        return dispatcher.shortcuts.wayTo(node);
    }

    /** Takes in routes that were learned in some other way. */
    public void learn(Reply.Routes routes) {
        scheduler.execute(() -> dispatcher.learned(null, routes));
    }

    @Override
    public <R extends Reply> CompletableFuture<R> call(Call.Routed<R> call) {
        return call(call, cause -> {});
    }

    @Override
    public <R extends Reply> CompletableFuture<R> call(Call.Routed<R> call, Consumer<TidewaterException> onRetry) {
        return submit(call, onRetry);
    }

    private <R extends Reply> CompletableFuture<R> submit(Call<R> call, Consumer<TidewaterException> onRetry) {
        var pending = new Pending(call, onRetry);
        pending.result.whenComplete((reply, thrown) -> {
            if (thrown != null) {
                scheduler.execute(() -> dispatcher.withdraw(pending));
            }
        });
        inbox.add(pending);
        if (call instanceof Call.Append && !options.appendLinger().isZero()) {
            if (lingering.compareAndSet(false, true)) {
                scheduler.schedule(options.appendLinger(), () -> flush(lingering));
            }
        } else if (flushDue.compareAndSet(false, true)) {
            scheduler.execute(() -> flush(flushDue));
        }
        return typed(pending.result);
    }

    /** Sends a call that any node can answer, such as {@link Call.GetStatus}, to one node after another. */
    public <R extends Reply> CompletableFuture<R> ask(Call<R> call) {
        return submit(call, cause -> {});
    }

    /** Fails every unanswered call, leaving its outcome unknown, and every later one. */
    @Override
    public void close() {
        scheduler.execute(() -> {
            closed = true;
            admit();
        });
    }

    private void flush(AtomicBoolean due) {
        due.set(false);
        if (!inbox.isEmpty() && admit()) {
            drainInbox().forEach(dispatcher::add);
        }
    }

    private List<Pending> drainInbox() {
        List<Pending> calls = new ArrayList<>();
        for (Pending pending = inbox.poll(); pending != null; pending = inbox.poll()) {

            calls.add(pending);
        }
        return calls;
    }

    /** Returns whether new work may start, and starts the clock if no node has answered yet. */
    private boolean admit() {
        if (closed) {
            failAll(new TidewaterException(ErrorCode.UNAVAILABLE, "the client was closed before an answer came"));
            return false;
        }
        Duration timeout = options.connectTimeout();
        if (timeout != null && connectTimer == null && !nodes.everAnswered()) {
            connectTimer = scheduler.schedule(timeout, () -> connectTimedOut(timeout));
        }
        return true;
    }

    private void connectTimedOut(Duration timeout) {
        connectTimer = null;
        if (!nodes.everAnswered()) {
            String seconds = BigDecimal.valueOf(timeout.toMillis(), 3)
                    .stripTrailingZeros()
                    .toPlainString();
            String cause = nodes.lastFault().isEmpty() ? "" : " (" + nodes.lastFault() + ")";
            failAll(new TidewaterException(
                    ErrorCode.UNAVAILABLE,
                    "no node answered in " + seconds + " s at " + String.join(", ", nodes.seeds()) + cause));
        }
    }

    /** A cluster that is down is waited for, but one whose address has passed to another is unlikely to return. */
    private void doubt(String address) {
        Duration timeout = options.connectTimeout();
        if (timeout != null && strangerTimer == null && !nodes.hasConnection()) {
            strangerTimer = scheduler.schedule(timeout, () -> {
                strangerTimer = null;
                failAll(new TidewaterException(
                        ErrorCode.UNAVAILABLE,
                        address + " belongs to another cluster than the one that this client has been using, and no"
                                + " node of that one answers: make a new client to use the new cluster"));
            });
        }
    }

    private void failAll(TidewaterException cause) {
        if (connectTimer != null) {
            connectTimer.cancel();
        }
        dispatcher.failAll(cause);
        drainInbox().forEach(pending -> pending.result.completeExceptionally(cause));
    }

    /** Replies are checked against their call's type before they complete a future. */
    @SuppressWarnings("unchecked")
    private static <R extends Reply> CompletableFuture<R> typed(CompletableFuture<Reply> result) {
        return (CompletableFuture<R>) result;
    }
}
