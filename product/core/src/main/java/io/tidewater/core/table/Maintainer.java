package io.tidewater.core.table;

import io.tidewater.api.time.Futures;
import io.tidewater.core.lease.Workers;
import io.tidewater.core.port.TableChange;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.runtime.Stalls;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.state.Tablet;
import io.tidewater.store.Due;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Compacts base tables' files and manifests, through the same commit as a merge. A shard has one round going at a time in
 * each bucket, so one that stalls holds up no other shard's, and no other bucket's.
 */
public final class Maintainer {
    private final ShardContext context;
    private final Workers pool;
    private final Publisher publisher;
    private final Map<Tablet, Round> rounds = new HashMap<>();

    /** For each bucket. The first in a line is the one in the pool. */
    private final Map<Integer, Queue<Round>> lines = new HashMap<>();

    public Maintainer(ShardContext context, Workers pool, Publisher publisher) {
        this.context = context;
        this.pool = pool;
        this.publisher = publisher;
        context.log().onClose(() -> rounds.values().forEach(pool::remove));
        context.log().onClose(() -> rounds.values().forEach(Round::endStall));
    }

    public void consider(Tablet tablet) {
        if (wantsMaintenance(tablet) && !rounds.containsKey(tablet)) {
            var round = new Round(tablet);
            rounds.put(tablet, round);
            queue(round);
        }
    }

    /** As {@code Merger.followLog} does for passes. */
    public void followLog() {
        if (context.logIsStuck()) {
            rounds.values().forEach(Round::leavePoolIfUploaded);
        }
    }

    private void queue(Round round) {
        round.bucket = context.bucketForFilesOf(round.home);
        Queue<Round> line = lines.computeIfAbsent(round.bucket, _ -> new ArrayDeque<>());
        line.add(round);
        if (line.size() == 1) {
            advance(line);
        }
    }

    private void advance(Queue<Round> line) {
        Round first = line.peek();
        if (first != null && context.log().isOpen()) {
            pool.enqueue(first, context.dueNow(first.home.ref().table()).plus(Due.UNHURRIED));
        }
    }

    private boolean wantsMaintenance(Tablet tablet) {
        return tablet.isHome()
                && !tablet.isDropped()
                && context.env()
                        .lake()
                        .wantsMaintenance(tablet.definition(), tablet.home().base())
                && context.log().isOpen()
                && !context.logIsStuck();
    }

    private final class Round implements Workers.Job {
        private final Tablet home;
        private int bucket;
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
        public boolean isMaintenance() {
            return true;
        }

        @Override
        public CompletableFuture<?> run(Workers.Worker worker) {
            return (wantsMaintenance(home) ? rewrite(worker) : Futures.done()).whenComplete((_, failure) -> {
                committing = null;
                if (failure == null) {
                    rounds.remove(home);
                    endStall();
                } else if (context.log().isOpen()) {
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
                Queue<Round> line = Objects.requireNonNull(lines.get(bucket));
                line.remove();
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

        private CompletableFuture<Void> rewrite(Workers.Worker worker) {
            Due due = worker.due();
            return context.uploads()
                    .withLot(
                            home.definition(),
                            lot -> context.resume(context.env()
                                            .lake()
                                            .rewrite(
                                                    home.definition(),
                                                    home.home().base(),
                                                    lot.keyPrefix(),
                                                    context.commitTimeMillis(),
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
                                                            List.of(lot.number()));
                                                });
                                    }))
                    .thenRun(() -> context.counters().increment(Counters.Count.REWRITES));
        }
    }
}
