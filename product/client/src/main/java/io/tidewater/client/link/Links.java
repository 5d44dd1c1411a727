package io.tidewater.client.link;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.protocol.routing.Admission;
import io.tidewater.protocol.routing.Lanes;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One connection to each node that is used, however late it answers. It has no I/O of its own. Thread-safe. */
public final class Links implements Lanes, AutoCloseable {
    private static final Duration TICK = Duration.ofMillis(250);

    final Scheduler loop;
    Supplier<Duration> batchPatience = () -> Duration.ZERO;

    private final Dialer dialer;
    private final Map<String, Link> byAddress = new LinkedHashMap<>();
    private final List<Watcher> watchers = new CopyOnWriteArrayList<>();
    private final Lineage lineage = new Lineage(this);
    private final HandshakeRefusals refusals = new HandshakeRefusals();
    private volatile Admission admission = lineage;
    private long tickDueNanos;
    private boolean ticking;
    private boolean closed;

    public Links(Dialer dialer, Scheduler loop) {
        this.dialer = dialer;
        this.loop = loop;
    }

    @Override
    public CompletableFuture<List<Reply>> send(String address, List<Call<?>> calls) {
        List<CompletableFuture<Reply>> replies = new ArrayList<>(calls.size());
        for (Call<?> call : calls) {
            CompletableFuture<Reply> reply = Futures.pending();
            replies.add(reply);
            loop.execute(() -> begin(address, call, reply));
        }
        CompletableFuture<List<Reply>> all =
                replies.size() == 1 ? replies.get(0).thenApply(List::of) : Futures.all(replies);
        all.whenComplete((done, thrown) -> {
            if (thrown != null) {
                replies.forEach(reply -> reply.cancel(false));
            }
        });
        return all;
    }

    @Override
    public @Nullable Sent send(String address, Call.Append head, ByteBuffer rows, @Nullable Hint hint, Waiter waiter) {
        Link link = linkFor(address, waiter);
        return link == null ? null : link.send(head, rows, hint, waiter);
    }

    @Override
    public @Nullable Sent ask(String address, Call.Append stream, int bytes, Runnable granted, Waiter waiter) {
        Link link = linkFor(address, waiter);
        return link == null ? null : link.askForRoom(stream, bytes, granted, waiter);
    }

    @Override
    public void holdBatchesFor(Supplier<Duration> patience) {
        batchPatience = patience;
    }

    @Override
    public void watch(Watcher watcher) {
        watchers.add(watcher);
    }

    @Override
    public void admitBy(Admission other) {
        admission = other;
    }

    /** The run of the process that the cluster last named at the address. Call it on the loop. */
    public @Nullable String runAt(String address) {
        return lineage.runAt(address);
    }

    /** The runs of enough members that one of them is likely to be alive. Call it on the loop. */
    public List<String> someRuns() {
        return lineage.members().stream().limit(8).map(lineage::runAt).toList();
    }

    /** Drops every connection. Calls under way fail, with their outcome unknown, and so do later ones. */
    @Override
    public void close() {
        loop.execute(() -> {
            closed = true;
            List.copyOf(byAddress.values()).forEach(link -> link.closed(isClosed()));
        });
    }

    private void begin(String address, Call<?> call, CompletableFuture<Reply> reply) {
        var waiter = new FutureWaiter(reply);
        Link link = linkFor(address, waiter);
        if (link != null) {
            Sent sent = link.send(call, waiter);
            reply.whenComplete((value, thrown) -> {
                if (thrown != null) {
                    loop.execute(sent::cancel);
                }
            });
        }
    }

    record FutureWaiter(CompletableFuture<Reply> future) implements Waiter {
        @Override
        public void answered(Reply reply) {
            future.complete(reply);
        }

        @Override
        public void failed(TidewaterException why) {
            future.completeExceptionally(why);
        }

        @Override
        public boolean isOver() {
            return future.isDone();
        }
    }

    /** Gives nothing if the call has ended, or has been failed here. */
    private @Nullable Link linkFor(String address, Waiter waiter) {
        if (closed) {
            waiter.failed(isClosed());
        } else if (!waiter.isOver()) {
            try {
                tickSoon();
                Link link = byAddress.get(address);
                return link != null ? link : byAddress.computeIfAbsent(address, any -> new Link(this, address, dialer));
            } catch (RuntimeException thrown) {
                waiter.failed(TidewaterException.from(thrown));
            }
        }
        return null;
    }

    /** A node's connections stand, where a client keeps only those that it uses. */
    boolean belongToNode() {
        return !admission.equals(lineage);
    }

    /** A seed is often another name for a node, which should not get a second connection under its own. */
    boolean alias(String address, Link link) {
        return byAddress.putIfAbsent(address, link) == null;
    }

    /** What the calls of a connection that was never admitted are told. */
    TidewaterException judge(String address, TidewaterException cause) {
        if (cause instanceof ConnectionRefused) {
            lineage.refusedAt(address);
        }
        return refusals.judge(address, cause, lineage.members(), loop.nanoTime());
    }

    Admission admission() {
        return admission;
    }

    boolean isAdmitted(String address) {
        Link link = byAddress.get(address);
        return link != null && link.isAdmitted();
    }

    void forget(String address) {
        byAddress.remove(address);
    }

    void tell(Consumer<Watcher> news) {
        watchers.forEach(news);
    }

    void tickSoon() {
        if (!ticking) {
            ticking = true;
            tickDueNanos = loop.nanoTime() + TICK.toNanos();
            loop.schedule(TICK, this::tick);
        }
    }

    private void tick() {
        ticking = false;
        long now = loop.nanoTime();
        // Time for which this process stood still says nothing about the nodes.
        long stoodStill = Math.max(0, now - tickDueNanos);
        boolean anyOpening = false;
        for (Link link : new LinkedHashSet<>(byAddress.values())) {
            anyOpening |= !link.isAdmitted();
            if (link.tick(now, stoodStill)) {
                tickSoon();
            }
        }
        if (byAddress.size() > (anyOpening ? 1 : 2) && !belongToNode()) {
            closeSpares();
        }
    }

    /** A node signs nothing for a connection that has been closed while it waited in the queue. One is left to fall back on. */
    private void closeSpares() {
        if (byAddress.values().stream().noneMatch(Link::isInUse)) {
            return;
        }
        List<Link> oldestFirst = byAddress.values().stream()
                .distinct()
                .sorted((a, b) -> Long.signum(a.usedNanos() - b.usedNanos()))
                .toList();
        long admitted = oldestFirst.stream().filter(Link::isAdmitted).count();
        for (Link link : oldestFirst) {
            if (link.isSpare() && (!link.isAdmitted() || admitted-- > 2)) {
                link.closed(new TidewaterException(ErrorCode.UNAVAILABLE, "the connection was not needed"));
            }
        }
    }

    private static TidewaterException isClosed() {
        return new TidewaterException(ErrorCode.UNAVAILABLE, "the client is closed");
    }
}
