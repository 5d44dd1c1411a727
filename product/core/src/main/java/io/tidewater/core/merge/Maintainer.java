package io.tidewater.core.merge;

import io.tidewater.api.table.BaseTable;
import io.tidewater.api.time.Futures;
import io.tidewater.core.Counters;
import io.tidewater.core.Settings;
import io.tidewater.core.log.ShardLog;
import io.tidewater.core.log.Tenure;
import io.tidewater.core.manifest.Tablet;
import io.tidewater.core.port.Erasure;
import io.tidewater.core.port.Lake;
import io.tidewater.store.Due;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites base tables' files and manifests, to compact them and to erase rows, through the same commit as a merge. A
 * shard has one round going at a time, so one that stalls holds up no other shard's, and its tables take turns.
 */
public final class Maintainer {
    private final Tenure tenure;
    private final WorkerPool pool;
    private final Publisher publisher;
    private final Waiters waiters;
    private final Erasures erasures;
    private final Expirer expirer;
    private final Map<Tablet, Round> rounds = new HashMap<>();
    private final Queue<Round> waiting = new ArrayDeque<>();
    private @Nullable Round current;
    private boolean lastWasErasing;

    public Maintainer(Tenure tenure, WorkerPool pool, Publisher publisher, Waiters waiters) {
        this.tenure = tenure;
        this.pool = pool;
        this.publisher = publisher;
        this.waiters = waiters;
        this.erasures = new Erasures(tenure.env().loop(), waiters, this::consider);
        this.expirer = new Expirer(tenure, erasures);
        tenure.log().onClose(() -> rounds.values().forEach(pool::remove));
    }

    public Erasures erasures() {
        return erasures;
    }

    /** What a round is taken to hold until it has written its files. */
    static long roundBytes(Settings settings) {
        return settings.memoryBytes() / 8;
    }

    void consider(Tablet tablet) {
        if (wantsRound(tablet) && !rounds.containsKey(tablet)) {
            var round = new Round(tablet);
            rounds.put(tablet, round);
            queue(round);
        }
    }

    private void queue(Round round) {
        waiting.add(round);
        advance();
    }

    private void advance() {
        if (current == null && !waiting.isEmpty() && tenure.log().isOpen()) {
            current = takeNext();
            pool.enqueue(current, tenure.dueNow(current.home.ref().table()).plus(Due.UNHURRIED));
        }
    }

    /** Somebody waits for a delete or an expiry, so those get every other turn, however many tables want compaction. */
    private Round takeNext() {
        Round next = waiting.stream()
                .filter(round -> !lastWasErasing && erasures.current(round.home) != null)
                .findFirst()
                .orElseGet(waiting::element);
        waiting.remove(next);
        lastWasErasing = erasures.current(next.home) != null;
        return next;
    }

    private boolean wantsRound(Tablet tablet) {
        Erasures.Job job = erasures.current(tablet);
        if (!tablet.isHome() || tablet.isDropped() || !tenure.log().isOpen()) {
            return false;
        }
        BaseTable base = tablet.home().base();
        Long purgeAt = base.purgeAtMillis();
        return job != null || base.wantsMaintenance() || (purgeAt != null && purgeAt <= now());
    }

    private long now() {
        return tenure.env().loop().wallMillis();
    }

    private final class Round implements WorkerPool.Job {
        private final Tablet home;
        private int failures;

        Round(Tablet home) {
            this.home = home;
        }

        @Override
        public long bytes() {
            return roundBytes(tenure.settings());
        }

        @Override
        public boolean isMaintenance() {
            return true;
        }

        @Override
        public CompletableFuture<?> run(WorkerPool.Worker worker) {
            Erasures.Job job = erasures.current(home);
            return (wantsRound(home) ? rewrite(worker, job) : Futures.done()).whenComplete((_, failure) -> {
                String cause = failure == null
                        ? null
                        : tenure.report("maintenance of " + home.ref().table(), failure);
                if (failure == null) {
                    rounds.remove(home);
                } else {
                    // The cause may be that a successor has deleted what this node still believes in (rule R6).
                    tenure.log().barrier(ShardLog.Pace.GATHER);
                    tenure.retry(failures++, () -> queue(this));
                }
                current = null;
                advance();
                if (job != null) {
                    job.cause = cause;
                    waiters.changed(home);
                    consider(home);
                }
            });
        }

        private CompletableFuture<Void> rewrite(WorkerPool.Worker worker, Erasures.@Nullable Job job) {
            var task = new Lake.Task(
                    job == null ? null : job.erasure,
                    job == null ? Erasure.Progress.NOT_BEGUN : job.progress,
                    expirer.expiryOf(home),
                    now());
            return tenure.uploads()
                    .withLot(
                            home.definition(),
                            lot -> tenure.resume(tenure.env()
                                            .lake()
                                            .rewrite(
                                                    home.definition(),
                                                    home.home().base(),
                                                    task,
                                                    lot.keyPrefix()))
                                    .thenCompose(outcome -> commit(outcome, lot.number(), worker)
                                            .thenApply(_ -> outcome.progress())))
                    .thenAccept(progress -> {
                        if (job != null) {
                            job.progress = progress;
                        }
                    });
        }

        private CompletableFuture<Void> commit(Lake.Outcome outcome, long upload, WorkerPool.Worker worker) {
            if (!(outcome instanceof Lake.Rewrite rewrite)) {
                return Futures.done();
            }
            worker.holds(rewrite.uploads().stream()
                    .mapToLong(file -> file.bytes().length)
                    .sum());
            worker.encoded();
            return tenure.upload(rewrite.uploads(), worker.due())
                    .thenCompose(_ -> publisher.rewrite(home, rewrite, upload))
                    .thenRun(() -> tenure.counters().increment(Counters.Count.REWRITES));
        }
    }
}
