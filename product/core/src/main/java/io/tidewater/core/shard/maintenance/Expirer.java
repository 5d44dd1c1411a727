package io.tidewater.core.shard.maintenance;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.filter.Filter;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.Retention;
import io.tidewater.api.table.TableName;
import io.tidewater.api.text.Words;
import io.tidewater.api.time.Futures;
import io.tidewater.api.time.Scheduler;
import io.tidewater.core.port.Removal;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.runtime.Stalls;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.publish.MergePublisher;
import io.tidewater.core.shard.publish.OwnCheckpoints;
import io.tidewater.core.shard.state.Agenda;
import io.tidewater.core.shard.state.Tablet;
import io.tidewater.store.StoreTime;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the {@link Maintainer} remove the rows that have outlived their table's {@link Retention}, whether or not the table is
 * written to. Runs on the loop.
 */
public final class Expirer {
    private static final Logger LOG = LoggerFactory.getLogger(Expirer.class);

    /** A day's files then go whole, and none is rewritten for the rows that it would lose a little sooner. */
    private static final Duration MOST_GRACE = Duration.ofDays(1);

    private static final int GRACES_IN_A_RETENTION = 4;
    private static final int LOOKS_IN_A_GRACE = 4;

    private final ShardContext context;
    private final Maintainer maintainer;
    private final OwnCheckpoints checkpoints;
    private final MergePublisher publisher;
    private final Agenda agenda;
    private final Map<Tablet, Plan> plans = new HashMap<>();
    private final Set<Tablet> running = new HashSet<>();
    private final Map<Tablet, CompletableFuture<Void>> merging = new HashMap<>();
    private final Map<Tablet, Stalls.Work> stalls = new LinkedHashMap<>();
    private boolean lacksTime;

    private record Plan(Retention retention, long dueNanos) {}

    public Expirer(ShardContext context, Maintainer maintainer, OwnCheckpoints checkpoints, MergePublisher publisher) {
        this.publisher = publisher;
        this.context = context;
        this.maintainer = maintainer;
        this.checkpoints = checkpoints;
        this.agenda = context.newAgenda();
    }

    public void start() {
        context.log().onClose(() -> stalls.values().forEach(Stalls.Work::end));
        context.state().tablets().forEach(this::inherit);
        context.chores().repeat(context.settings().sweepInterval(), this::round);
    }

    /** A new owner spreads its first looks, so that a takeover does not read every table's metadata at once. */
    private void inherit(Tablet tablet) {
        Retention retention = retentionOf(tablet);
        if (retention != null) {
            plans.put(
                    tablet,
                    new Plan(
                            retention,
                            loop().nanoTime()
                                    + context.chores()
                                            .spread(intervalOf(retention))
                                            .toNanos()));
        }
    }

    private CompletableFuture<Void> round() {
        long now = loop().wallMillis();
        lacksTime = false;
        agenda.round(now, tablet -> look(tablet, now));
        return lacksTime ? askForTheTime() : Futures.done();
    }

    private long look(Tablet tablet, long nowMillis) {
        Retention retention = retentionOf(tablet);
        if (retention == null) {
            plans.remove(tablet);
            merging.remove(tablet);
            endStall(tablet);
            return Agenda.WHEN_CHANGED;
        }
        Plan plan = plans.get(tablet);
        CompletableFuture<Void> merge = merging.get(tablet);
        boolean merged = merge != null && merge.isDone();
        if (plan == null || !plan.retention.equals(retention) || merged || loop().nanoTime() - plan.dueNanos >= 0) {
            if (running.contains(tablet) || !expire(tablet, retention, nowMillis)) {
                return Agenda.NEXT_ROUND;
            }
            if (merged) {
                merging.remove(tablet);
            }
            // Whoever sets a retention is told that the expired rows go now, and the unmerged ones are among them.
            if ((plan == null || !plan.retention.equals(retention))
                    && tablet.definition().rules().revision() > 0) {
                merging.put(tablet, checkpoints.fromTablet(0, tablet));
            } else if (merge == null && !tablet.generations().merges().isEmpty()) {
                // Rows must not outlive their retention because nobody has asked for a version.
                merging.put(tablet, publisher.publishWaiting(tablet));
            }
            plan = new Plan(retention, loop().nanoTime() + intervalOf(retention).toNanos());
            plans.put(tablet, plan);
        }
        return running.contains(tablet) || merging.containsKey(tablet)
                ? Agenda.NEXT_ROUND
                : nowMillis + TimeUnit.NANOSECONDS.toMillis(plan.dueNanos - loop().nanoTime());
    }

    /** Either clock may be ahead, so a row goes only once both say that it is due. It returns false if the store's is not known. */
    private boolean expire(Tablet home, Retention retention, long ownMillis) {
        Optional<StoreTime> storeTime = storeTime();
        if (storeTime.isEmpty()) {
            lacksTime = true;
            return false;
        }
        if (home.home().base().snapshotId() == null) {
            return true;
        }
        long now = Math.min(ownMillis, storeTime.get().earliestMillis());
        Schema schema = home.definition().schema();
        String expired = retention.expiredAt(now, schema);
        String overdue = retention.expiredAt(now - graceOf(retention).toMillis(), schema);
        // Later rows wait for the next look, so a backfill cannot keep the job going. A pointer of format 1 or 2 has no
        // sequence.
        long sequence = home.home().base().timeline().sequence();
        var removal = Removal.of(
                Filter.parse(expired, schema),
                Filter.parse(overdue, schema),
                sequence == 0 ? Long.MAX_VALUE : sequence);
        running.add(home);
        maintainer
                .remove(home, removal, () -> retention.equals(retentionOf(home)))
                .whenComplete((rows, failure) -> {
                    running.remove(home);
                    ended(home, failure);
                    if (failure == null && rows > 0) {
                        context.counters().add(Counters.Count.EXPIRED_ROWS, rows);
                        LOG.info(
                                "the retention of {} removed {} from before {}",
                                home,
                                Words.counted(rows, "row"),
                                Instant.ofEpochMilli(now - retention.keepMillis()));
                    }
                });
        return true;
    }

    /** Nobody waits for the outcome, so damage that keeps rows from going shows as a stall. */
    private void ended(Tablet home, @Nullable Throwable failure) {
        ErrorCode code =
                failure == null ? null : TidewaterException.from(failure).code();
        if (code == ErrorCode.SCHEMA_CONFLICT) {
            // The column has been renamed, so the next round starts again under its new name.
            plans.remove(home);
        }
        if (code == ErrorCode.CORRUPT
                && retentionOf(home) != null
                && context.log().isOpen()) {
            TableName table = home.ref().table();
            stalls.computeIfAbsent(home, _ -> context.stalls().begin("expiring rows of " + table, table))
                    .blame(context.failures().report("the retention of " + table, Objects.requireNonNull(failure)));
        } else {
            endStall(home);
        }
    }

    private void endStall(Tablet home) {
        Optional.ofNullable(stalls.remove(home)).ifPresent(Stalls.Work::end);
    }

    /** The answer to a listing has it. */
    private CompletableFuture<Void> askForTheTime() {
        return context.resume(
                        context.env().store().list(context.state().folder().log(), "", 1))
                .thenRun(() -> {
                    if (storeTime().isEmpty()) {
                        throw new TidewaterException(
                                ErrorCode.UNAVAILABLE, "no row expires, since the store's answers do not say the time");
                    }
                });
    }

    private Optional<StoreTime> storeTime() {
        return context.env().store().storeTime(context.state().folder().log());
    }

    private Scheduler loop() {
        return context.env().loop();
    }

    private static @Nullable Retention retentionOf(Tablet tablet) {
        return tablet.isHome() && !tablet.isDropped()
                ? tablet.definition().rules().retention()
                : null;
    }

    /** How long an expired row may stay in a file that also has live ones. */
    private static Duration graceOf(Retention retention) {
        return Duration.ofMillis(Math.min(retention.keepMillis() / GRACES_IN_A_RETENTION, MOST_GRACE.toMillis()));
    }

    private static Duration intervalOf(Retention retention) {
        return graceOf(retention).dividedBy(LOOKS_IN_A_GRACE);
    }
}
