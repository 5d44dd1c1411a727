package io.tidewater.core.shard.maintenance;

import io.tidewater.api.time.Futures;
import io.tidewater.core.lease.Workers;
import io.tidewater.core.port.Lake.Joining;
import io.tidewater.core.port.Lake.Upkeep;
import io.tidewater.core.port.Removal;
import io.tidewater.core.port.TableChange;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.runtime.Stalls;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.publish.Publisher;
import io.tidewater.core.shard.publish.SchemaRewrites;
import io.tidewater.core.shard.state.Agenda;
import io.tidewater.core.shard.state.Tablet;
import io.tidewater.store.Due;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Compacts base tables' files and manifests, removes rows, and purges old snapshots. In each bucket a shard has one round going at
 * a time that a caller waits for, and one other. So one that stalls holds up no other shard's or bucket's, and upkeep no delete.
 */
public final class Maintainer {
    /** A renewal that nobody has asked for lets other rounds pass for this long, and one that readers await passes them. */
    private static final Duration LEAD = Duration.ofMinutes(10);

    private final ShardContext context;
    private final Workers pool;
    private final Publisher publisher;
    private final Map<Tablet, Round> rounds = new HashMap<>();

    private final SchemaRewrites schemaRewrites;
    private final Remover remover;
    private final Compactions compactions;

    private final Map<Lane, Line> lines = new HashMap<>();

    private long queued;

    private record Lane(int bucket, Workers.Kind kind) {}

    private static final class Line {
        final TreeSet<Round> waiting = new TreeSet<>(
                Comparator.comparingLong((Round round) -> round.turnNanos).thenComparingLong(round -> round.serial));
        boolean hasOneInThePool;
    }

    public Maintainer(ShardContext context, Workers pool, Publisher publisher) {
        this.context = context;
        this.pool = pool;
        this.publisher = publisher;
        this.schemaRewrites = publisher.schemaRewrites();
        this.compactions = new Compactions(context);
        this.remover = new Remover(context, pool, publisher);
        context.log().onClose(() -> rounds.values().forEach(pool::remove));
        context.log().onClose(() -> rounds.values().forEach(Round::endStall));
    }

    /** Removes these rows in rounds, and gives their number. The future is cancelled once that is no longer {@code wanted}. */
    public CompletableFuture<Long> remove(Tablet home, Removal removal, BooleanSupplier wanted) {
        return run(home, RemovalJob.stepwise(() -> removal, wanted, null));
    }

    public CompletableFuture<Long> run(Tablet home, RemovalJob job) {
        if (!context.log().isOpen()) {
            return Futures.failed(context.log().moved());
        }
        remover.add(home, job, () -> consider(home));
        consider(home);
        return job.outcome();
    }

    /** Joins the small files of each of the table's partitions, and completes once that is published or the table is dropped. */
    public CompletableFuture<Void> compact(Tablet home) {
        if (!context.log().isOpen()) {
            return Futures.failed(context.log().moved());
        }
        CompletableFuture<Void> done = compactions.ask(home);
        consider(home);
        return done;
    }

    public void consider(Tablet tablet) {
        if (tablet.isDropped()) {
            compactions.end(tablet, null);
        }
        remover.endThoseOfDropped(tablet);
        if (!wantsMaintenance(tablet)) {
            return;
        }
        Round round = rounds.get(tablet);
        if (round == null) {
            round = new Round(tablet);
            rounds.put(tablet, round);
            queue(round);
        } else if (kindOf(tablet) != round.kind && round.queuedInPool) {
            pool.remove(round);
            round.queuedInPool = false;
            Line left = lineOf(round);
            left.hasOneInThePool = false;
            queue(round);
            advance(left);
        } else if ((kindOf(tablet) != round.kind || leadOf(tablet) > round.leadNanos)
                && lineOf(round).waiting.remove(round)) {
            queue(round);
        }
    }

    /** As {@code Merger.followLog} does for passes. A removal that came while the log was stuck has had no round, and an idle table would get none. */
    public void followLog() {
        if (context.logIsStuck()) {
            rounds.values().forEach(Round::leavePoolIfUploaded);
        } else {
            remover.homesWithJobs().forEach(this::consider);
        }
    }

    private void queue(Round round) {
        round.bucket = context.bucketForFilesOf(round.home);
        round.kind = kindOf(round.home);
        round.leadNanos = leadOf(round.home);
        round.turnNanos = context.env().loop().nanoTime() - round.leadNanos;
        round.serial = queued++;
        Line line = lineOf(round);
        line.waiting.add(round);
        advance(line);
    }

    private Line lineOf(Round round) {
        return lines.computeIfAbsent(new Lane(round.bucket, round.kind), _ -> new Line());
    }

    /** Whatever its place in the line, in the pool a round that no caller waits for comes after every checkpoint. */
    private void advance(Line line) {
        if (!line.hasOneInThePool && !line.waiting.isEmpty() && context.log().isOpen()) {
            Round first = line.waiting.removeFirst();
            line.hasOneInThePool = true;
            first.queuedInPool = true;
            Due now = context.dueNow(first.home.ref().table());
            pool.enqueue(first, first.kind == Workers.Kind.REMOVAL ? now : now.plus(Due.UNHURRIED));
        }
    }

    private Workers.Kind kindOf(Tablet home) {
        return remover.hasCallerOn(home) ? Workers.Kind.REMOVAL : Workers.Kind.MAINTENANCE;
    }

    private long leadOf(Tablet home) {
        if (remover.isAwaited(home) || compactions.isAsked(home)) {
            return LEAD.toNanos();
        }
        if (schemaRewrites.upkeepOf(home) != Upkeep.RENEWAL) {
            return 0;
        }
        return switch (schemaRewrites.phaseOf(home)) {
            case AWAITED -> LEAD.toNanos();
            case OVERDUE -> 0;
            case PUT_OFF, UNASKED -> -LEAD.toNanos();
        };
    }

    /** For an {@link Agenda}: when the table may next want a round, if its version stays as it is. */
    public long nextLookAt(Tablet tablet, long nowMillis) {
        if (!tablet.isHome() || tablet.isDropped()) {
            return Agenda.WHEN_CHANGED;
        }
        if (schemaRewrites.upkeepOf(tablet) != Upkeep.NONE
                || remover.hasJobsOn(tablet)
                || compactions.isAsked(tablet)) {
            return Agenda.NEXT_ROUND;
        }
        Long purgeAt = tablet.home().base().purgeAtMillis();
        // A purge goes by the store's clock, and an agenda by the node's.
        return purgeAt == null ? Agenda.WHEN_CHANGED : nowMillis + purgeAt - context.commitTimeMillis();
    }

    private boolean wantsUpkeep(Tablet home) {
        Long purgeAt = home.home().base().purgeAtMillis();
        return (schemaRewrites.upkeepOf(home) != Upkeep.NONE
                        && schemaRewrites.phaseOf(home) != SchemaRewrites.Phase.PUT_OFF)
                || compactions.isAsked(home)
                || (purgeAt != null && purgeAt <= context.commitTimeMillis());
    }

    private boolean wantsMaintenance(Tablet tablet) {
        return tablet.isHome()
                && !tablet.isDropped()
                && (wantsUpkeep(tablet) || remover.hasJobsOn(tablet))
                && !remover.holds(tablet)
                && context.log().isOpen()
                && !context.logIsStuck();
    }

    private final class Round implements Workers.Job {
        private final Tablet home;
        private int bucket;
        private Workers.Kind kind = Workers.Kind.MAINTENANCE;
        private boolean queuedInPool;
        private long leadNanos;
        private long turnNanos;
        private long serial;
        private int failures;
        private Workers.@Nullable Worker committing;

        /** From the first failure on. A round that is only long, or queued, holds up nobody. */
        private Stalls.@Nullable Work stall;

        Round(Tablet home) {
            this.home = home;
        }

        @Override
        public long bytes() {
            return Workers.maintenanceBytes(context.settings());
        }

        @Override
        public int bucket() {
            return bucket;
        }

        @Override
        public Workers.Kind kind() {
            return kind;
        }

        @Override
        public CompletableFuture<?> run(Workers.Worker worker) {
            queuedInPool = false;
            return (wantsMaintenance(home) ? work(worker) : Futures.done()).whenComplete((_, failure) -> {
                committing = null;
                if (failure == null) {
                    rounds.remove(home);
                    endStall();
                } else if (context.log().isOpen()) {
                    compactions.end(home, failure);
                    stall = stall == null
                            ? context.stalls()
                                    .begin(
                                            "maintaining " + home.ref().table(),
                                            home.ref().table())
                            : stall;
                    stall.blame(context.failures()
                            .report("maintenance of " + home.ref().table(), failure));
                    context.chores().retry(failures++, () -> queue(this));
                }
                Line line = lineOf(this);
                line.hasOneInThePool = false;
                if (failure == null && (leadOf(home) > 0 || remover.hasJobsOn(home))) {
                    consider(home);
                }
                advance(line);
            });
        }

        void leavePoolIfUploaded() {
            if (committing != null) {
                committing.end();
            }
        }

        void endStall() {
            if (stall != null) {
                stall.end();
            }
        }

        private CompletableFuture<Void> work(Workers.Worker worker) {
            boolean wantsUpkeep = wantsUpkeep(home);
            RemovalJob job = remover.take(home, wantsUpkeep);
            if (job != null) {
                return remover.run(home, job, worker, () -> committing = worker);
            }
            return wantsUpkeep ? rewrite(worker) : Futures.done();
        }

        private CompletableFuture<Void> rewrite(Workers.Worker worker) {
            Due due = worker.due();
            Joining joining = compactions.nextFor(home, schemaRewrites.upkeepOf(home) == Upkeep.SETTLING);
            long sequence = home.home().base().timeline().sequence();
            return context.uploads()
                    .withUploadId(
                            home.definition(),
                            uploadId -> context.resume(context.env()
                                            .lake()
                                            .rewrite(
                                                    home.definition(),
                                                    home.home().base(),
                                                    joining,
                                                    uploadId.keyPrefix(),
                                                    context.commitTimeMillis(),
                                                    Math.min(
                                                            context.commitTimeMillis(),
                                                            context.env().loop().wallMillis()),
                                                    objects -> context.upload(objects, due)))
                                    .thenCompose(rewrite -> {
                                        worker.holds(rewrite.uploads().stream()
                                                .mapToLong(file -> file.bytes().length)
                                                .sum());
                                        worker.encoded();
                                        return context.upload(rewrite.uploads(), worker.due())
                                                .thenCompose(_ -> {
                                                    committing = worker;
                                                    return publisher.publish(
                                                            home,
                                                            new TableChange.Replace(rewrite),
                                                            List.of(uploadId.number()));
                                                })
                                                .thenRun(() -> compactions.published(
                                                        home,
                                                        joining,
                                                        rewrite.more(),
                                                        home.home()
                                                                        .base()
                                                                        .timeline()
                                                                        .sequence()
                                                                == sequence));
                                    }))
                    .thenRun(() -> context.counters().increment(Counters.Count.REWRITES));
        }
    }
}
