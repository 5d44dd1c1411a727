package io.tidewater.core.shard.publish;

import io.tidewater.api.checkpoint.CheckpointWork;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.core.log.ShardLog;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.state.Tablet;
import io.tidewater.store.Due;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What is wanted of each of a shard's tablets, and by when. The merger, the workers and the publisher all read this one record to decide
 * what to hurry. It is only a hint: the ticket is a checkpoint's whole state (rule R10), so a new owner starts with no demand, and the
 * clients' calls bring it back. Runs on the loop.
 */
public final class Demands {
    private static final Duration HEAD_START = Duration.ofMillis(750);

    private static final class Demand {
        /** The generations through this one are to be merged and published without delay. */
        long generation;

        /** When that was last asked for. A checkpoint is due at once, so this is its place in every queue. */
        @Nullable
        Due deadline;

        /** The calls that wait for the tablet to be published further. */
        final Set<Waiter> waiters = new LinkedHashSet<>();

        /** At a home, while one version is being gathered for a checkpoint: each tablet's generation, as a client sees it. */
        @Nullable
        CompletableFuture<List<Long>> ticket;

        /** When a checkpoint last sealed the tablet here. */
        long sealedNanos = Long.MAX_VALUE;

        @Nullable
        Rhythm rhythm;

        /** What the latest passes took, for receipts to tell. A home has those of the table's other tablets too. */
        final Deque<Done> passes = new ArrayDeque<>(1);
    }

    private record Done(long nanos, CheckpointWork work) {}

    /** A pass for each tablet of the largest table, several times over. */
    private static final int MOST_PASSES_KEPT = 256;

    private record Waiter(BooleanSupplier ready, CompletableFuture<Void> woken) {}

    private final ShardContext context;
    private final Map<Tablet, Demand> byTablet = new WeakHashMap<>();

    /** Those that have waiters, in an order that does not depend on hash codes. */
    private final Set<Demand> awaited = new LinkedHashSet<>();

    public Demands(ShardContext context) {
        this.context = context;
        context.log().onClose(() -> {
            TidewaterException moved = context.log().moved();
            awaited.stream()
                    .flatMap(demand -> demand.waiters.stream())
                    .toList()
                    .forEach(waiter -> waiter.woken().completeExceptionally(moved));
        });
    }

    /** Notes that a checkpoint has begun. It may need nothing of this tablet, and still need the table's next version. */
    public void begin(Tablet tablet) {
        of(tablet).deadline = context.dueNow(tablet.ref().table());
    }

    /** Notes that a checkpoint is sealing the tablet. Earlier passes are forgotten, unless another checkpoint still waits. */
    public void noteSeal(Tablet tablet) {
        Demand demand = of(tablet);
        demand.sealedNanos = context.env().loop().nanoTime();
        if (demand.waiters.isEmpty()) {
            demand.passes.clear();
        }
        long now = context.env().loop().wallMillis();
        long age = context.settings().mergeAge().toMillis();
        demand.rhythm = demand.rhythm == null ? Rhythm.first(now, age) : demand.rhythm.after(now, age);
    }

    /** Null if no checkpoint has sealed the tablet here, or if the next is overdue. */
    public @Nullable Rhythm rhythmOf(Tablet tablet) {
        Demand demand = byTablet.get(tablet);
        Rhythm rhythm = demand == null ? null : demand.rhythm;
        long age = context.settings().mergeAge().toMillis();
        return rhythm == null || rhythm.isOverdue(context.env().loop().wallMillis(), age) ? null : rhythm;
    }

    /** Notes what a pass of the tablet took, or at a home what a pass of any of its table's tablets took. */
    public void noteWork(Tablet tablet, CheckpointWork work) {
        Deque<Done> passes = of(tablet).passes;
        if (passes.size() == MOST_PASSES_KEPT) {
            passes.remove();
        }
        passes.add(new Done(context.env().loop().nanoTime(), work));
    }

    /** What the passes took that have ended since a call arrived, or since the last seal if that was earlier. Null if none has. */
    public @Nullable CheckpointWork workSince(Tablet tablet, long askedNanos) {
        Demand demand = byTablet.get(tablet);
        if (demand == null) {
            return null;
        }
        CheckpointWork all = null;
        for (Done pass : demand.passes) {
            if (pass.nanos >= Math.min(askedNanos, demand.sealedNanos)) {
                all = all == null ? pass.work : all.and(pass.work);
            }
        }
        return all;
    }

    /** What the passes of a tablet away from the home have taken since it last told the home. */
    public @Nullable CheckpointWork takeWork(Tablet tablet) {
        CheckpointWork all = workSince(tablet, Long.MIN_VALUE);
        if (all != null) {
            of(tablet).passes.clear();
        }
        return all;
    }

    /** Asks for the tablet's generations through this one, and returns whether that is more than was asked for before. */
    boolean raise(Tablet tablet, long generation) {
        if (generation <= Math.max(generationOf(tablet), tablet.generations().retiredThrough())) {
            return false;
        }
        of(tablet).generation = generation;
        begin(tablet);
        return true;
    }

    /** The last generation that anybody has asked for, or 0. */
    public long generationOf(Tablet tablet) {
        Demand demand = byTablet.get(tablet);
        return demand == null ? 0 : demand.generation;
    }

    /** Whether somebody has asked for rows that are not merged yet. */
    public boolean needsMerge(Tablet tablet) {
        return generationOf(tablet) > tablet.generations().mergedThrough();
    }

    /** Whether somebody has asked for rows that are not published yet. */
    boolean needsVersion(Tablet tablet) {
        return generationOf(tablet) > tablet.generations().retiredThrough();
    }

    /** When the tablet was last asked for, or now if it never was. */
    public Due deadlineOf(Tablet tablet) {
        Demand demand = byTablet.get(tablet);
        return demand == null || demand.deadline == null
                ? context.dueNow(tablet.ref().table())
                : demand.deadline;
    }

    /** The uploads that follow a recent checkpoint's merges keep its place, and so do not queue behind a burst a second time. */
    public Due dueOfUploads(Tablet tablet) {
        Due now = context.dueNow(tablet.ref().table());
        Due deadline = deadlineOf(tablet);
        return (now.isBefore(deadline.plus(Due.UNHURRIED)) ? deadline : now)
                .plus(headStartOf(tablet).negated());
    }

    /** A table of several tablets needs two more trips to the store than others, one after another. So its work goes ahead of theirs. */
    public static Duration headStartOf(Tablet tablet) {
        return tablet.definition().tablets() > 1 ? HEAD_START : Duration.ZERO;
    }

    @Nullable
    CompletableFuture<List<Long>> ticketOf(Tablet home) {
        Demand demand = byTablet.get(home);
        return demand == null ? null : demand.ticket;
    }

    void setTicket(Tablet home, @Nullable CompletableFuture<List<Long>> ticket) {
        of(home).ticket = ticket;
    }

    /** Completes once the condition holds or the table is dropped. Completing it sooner, on the loop, ends the wait. */
    public CompletableFuture<Void> until(Tablet tablet, BooleanSupplier condition) {
        if (context.log().isClosed()) {
            return Futures.failed(context.log().moved());
        }
        var waiter = new Waiter(() -> tablet.isDropped() || condition.getAsBoolean(), Futures.pending());
        if (waiter.ready().getAsBoolean()) {
            return Futures.done();
        }
        Demand demand = of(tablet);
        demand.waiters.add(waiter);
        awaited.add(demand);
        waiter.woken().whenComplete((_, _) -> {
            demand.waiters.remove(waiter);
            if (demand.waiters.isEmpty()) {
                awaited.remove(demand);
            }
        });
        return waiter.woken();
    }

    /** Wakes the tablet's waiters whose conditions now hold. */
    public void changed(Tablet tablet) {
        Demand demand = byTablet.get(tablet);
        if (demand != null && !demand.waiters.isEmpty()) {
            demand.waiters.stream()
                    .filter(waiter -> waiter.ready().getAsBoolean())
                    .toList()
                    .forEach(waiter -> waiter.woken().complete(null));
        }
    }

    /** A record that a call is waiting for is written at once, and does not wait for the log's next beat. */
    public ShardLog.Pace paceFor(Tablet tablet) {
        return awaited.contains(byTablet.get(tablet)) ? ShardLog.Pace.NOW : ShardLog.Pace.GATHER;
    }

    private Demand of(Tablet tablet) {
        return byTablet.computeIfAbsent(tablet, _ -> new Demand());
    }
}
