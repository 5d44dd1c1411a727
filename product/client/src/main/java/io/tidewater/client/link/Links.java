package io.tidewater.client.link;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.client.routing.Admission;
import io.tidewater.client.routing.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One connection to each node that is used, however late it answers. It has no I/O of its own. Thread-safe. */
public final class Links implements Transport, AutoCloseable {
    private static final Duration TICK = Duration.ofMillis(250);

    final Scheduler loop;

    /** For each address whose last connection was replaced too soon to carry anything, how long the next may take. */
    final Map<String, Patience> patience = new HashMap<>();

    private final Dialer dialer;
    private final Map<String, Link> byAddress = new LinkedHashMap<>();
    private final List<Watcher> watchers = new CopyOnWriteArrayList<>();
    private final Lineage lineage = new Lineage(this);
    private final Rebuffs rebuffs = new Rebuffs();
    private volatile Admission admission = lineage;
    private long tickDueNanos;
    private boolean ticking;
    private boolean closed;

    /** The time allowed, and the size of the batch that did not get through in less. */
    record Patience(long nanos, int batchBytes) {}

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
            loop.execute(() -> send(address, call, reply));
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

    /** Drops every connection. Calls under way fail, with their outcome unknown, and so do later ones. */
    @Override
    public void close() {
        loop.execute(() -> {
            closed = true;
            List.copyOf(byAddress.values()).forEach(link -> link.closed(isClosed()));
        });
    }

    private void send(String address, Call<?> call, CompletableFuture<Reply> reply) {
        if (closed) {
            reply.completeExceptionally(isClosed());
        } else if (!reply.isDone()) {
            try {
                byAddress
                        .computeIfAbsent(address, any -> new Link(this, address, dialer))
                        .send(call, reply);
                tickSoon();
            } catch (RuntimeException thrown) {
                reply.completeExceptionally(TidewaterException.from(thrown));
            }
        }
    }

    /** A seed is often another name for a node, which should not get a second connection under its own. */
    boolean alias(String address, Link link) {
        return byAddress.putIfAbsent(address, link) == null;
    }

    /** What the calls of a connection that was never admitted are told. */
    TidewaterException judge(String address, TidewaterException cause) {
        return rebuffs.judge(address, cause, lineage.members(), loop.nanoTime());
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
        for (Link link : new LinkedHashSet<>(byAddress.values())) {
            if (link.tick(now, stoodStill)) {
                tickSoon();
            }
        }
    }

    private static TidewaterException isClosed() {
        return new TidewaterException(ErrorCode.UNAVAILABLE, "the client is closed");
    }
}
