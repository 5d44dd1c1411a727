package io.tidewater.core.shard.merge;

import io.tidewater.api.time.Futures;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.log.ShardLog;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.maintenance.Maintainer;
import io.tidewater.core.shard.publish.Demands;
import io.tidewater.core.shard.publish.Periods;
import io.tidewater.core.shard.publish.Publisher;
import io.tidewater.core.shard.state.Agenda;
import io.tidewater.core.shard.state.Generations;
import io.tidewater.core.shard.state.Tablet;
import io.tidewater.core.shard.state.TabletQueue;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Starts the work that nobody asked for: passes by size and by age, and maintenance. */
public final class MergeTrigger {
    private static final Duration LONGEST_INTERVAL = Duration.ofSeconds(1);

    private final ShardContext context;
    private final BooleanSupplier catchingUp;
    private final Merger merger;
    private final Demands demands;
    private final Maintainer maintainer;
    private final Set<Tablet> sealing = new HashSet<>();
    private final Periods periods;
    private final long takenAtMillis;
    private final Agenda agenda;
    private final TabletQueue byOldestRow = new TabletQueue();

    public MergeTrigger(
            ShardContext context,
            Maintainer maintainer,
            Merger merger,
            Demands demands,
            Publisher publisher,
            BooleanSupplier catchingUp) {
        this.context = context;
        this.catchingUp = catchingUp;
        this.merger = merger;
        this.demands = demands;
        this.periods = Periods.ofMerges(context.settings());
        this.takenAtMillis = context.env().loop().wallMillis();
        this.agenda = context.newAgenda();
        this.maintainer = maintainer;
        // A table can have dozens of commits between two rounds, or under owners that last for none.
        publisher.onUpkeep(maintainer::consider);
        context.chores()
                .repeat(
                        Collections.min(
                                List.of(LONGEST_INTERVAL, context.settings().mergeAge())),
                        this::round);
    }

    /** Called after each append, because a hot tablet would overshoot its size between rounds. */
    public void checkSize(Tablet tablet) {
        if (tablet.generations().openBytes() >= context.settings().mergeBytes()) {
            seal(tablet);
        }
    }

    /** For a tablet that is refused rows because of those it has, which might otherwise wait for the merge age. */
    public void mergeEarly(Tablet tablet) {
        if (tablet.generations().openBytes() > 0 && !tablet.generations().hasSealed()) {
            seal(tablet);
        }
    }

    public boolean cannotMerge(Tablet tablet) {
        return merger.isFailing(tablet);
    }

    public long oldestUnmergedMillis() {
        return Math.max(0, context.env().loop().wallMillis() - byOldestRow.earliestMillis());
    }

    private CompletableFuture<Void> round() {
        long now = context.env().loop().wallMillis();
        agenda.round(now, tablet -> lookAt(tablet, now));
        merger.followLog();
        maintainer.followLog();
        return Futures.done();
    }

    private long lookAt(Tablet tablet, long now) {
        Generations rows = tablet.generations();
        byOldestRow.put(tablet, rows.oldestMillis());
        if (rows.hasSealed()) {
            merger.queue(tablet);
        } else if (rows.openBytes() > 0 && endOfPeriod(tablet, rows.oldestMillis()) != endOfPeriod(tablet, now)) {
            if (catchingUp.getAsBoolean() && mayWait(rows.oldestMillis(), now)) {
                return Agenda.NEXT_ROUND;
            }
            seal(tablet);
        }
        checkSize(tablet);
        if (!catchingUp.getAsBoolean()) {
            maintainer.consider(tablet);
        }
        if (rows.hasSealed()) {
            return Agenda.NEXT_ROUND;
        }
        return Math.min(
                maintainer.nextLookAt(tablet, now),
                rows.openBytes() > 0 ? endOfPeriod(tablet, now) : Agenda.WHEN_CHANGED);
    }

    private long endOfPeriod(Tablet tablet, long millis) {
        return periods.endOf(tablet, demands.rhythmOf(tablet), millis);
    }

    /**
     * Whether a merge by age can wait while the node catches up. It can if the rows will still be merged within the merge age, or
     * if they passed that age while the shard had no owner.
     */
    private boolean mayWait(long oldestMillis, long now) {
        long age = context.settings().mergeAge().toMillis();
        return now - oldestMillis < (periods.lengthMillis() + age) / 2 || takenAtMillis - oldestMillis > age;
    }

    private void seal(Tablet tablet) {
        if (sealing.add(tablet)) {
            context.log()
                    .commit(new LogRecord.Seal(tablet.ref()), ShardLog.Pace.GATHER)
                    .whenComplete((_, _) -> {
                        sealing.remove(tablet);
                        merger.queue(tablet);
                    });
        }
    }
}
