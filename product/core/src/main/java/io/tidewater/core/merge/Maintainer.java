package io.tidewater.core.merge;

import io.tidewater.api.time.Futures;
import io.tidewater.core.Counters;
import io.tidewater.core.log.Tenure;
import io.tidewater.core.manifest.Tablet;
import io.tidewater.store.Urgency;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Compacts base tables' files and manifests, one round at a time for each, through the same commit as a merge. */
final class Maintainer {
    private final Tenure tenure;
    private final WorkerPool pool;
    private final Publisher publisher;
    private final Map<Tablet, Round> rounds = new LinkedHashMap<>();

    Maintainer(Tenure tenure, WorkerPool pool, Publisher publisher) {
        this.tenure = tenure;
        this.pool = pool;
        this.publisher = publisher;
        tenure.log().onClose(() -> rounds.values().forEach(pool::remove));
    }

    void consider(Tablet tablet) {
        if (wantsMaintenance(tablet) && !rounds.containsKey(tablet)) {
            var round = new Round(tablet);
            rounds.put(tablet, round);
            pool.enqueue(round, WorkerPool.Lane.MAINTENANCE);
        }
    }

    private boolean wantsMaintenance(Tablet tablet) {
        return tablet.isHome()
                && !tablet.isDropped()
                && tablet.home().base().wantsMaintenance()
                && tenure.log().isOpen();
    }

    private final class Round implements WorkerPool.Job {
        private final Tablet home;
        private int failures;

        Round(Tablet home) {
            this.home = home;
        }

        /** The pool bounds maintenance by count, so that it never holds back a pass. */
        @Override
        public long bytes() {
            return 0;
        }

        @Override
        public CompletableFuture<?> run(WorkerPool.Worker worker) {
            return (wantsMaintenance(home) ? rewrite(worker::encoded) : Futures.done()).whenComplete((_, failure) -> {
                if (failure == null) {
                    rounds.remove(home);
                } else {
                    tenure.report("maintenance of " + home.ref().table(), failure);
                    tenure.retry(failures++, () -> pool.enqueue(this, WorkerPool.Lane.MAINTENANCE));
                }
            });
        }

        private CompletableFuture<Void> rewrite(Runnable encoded) {
            return tenure.uploads()
                    .withLot(
                            home.definition(),
                            lot -> tenure.resume(tenure.env()
                                            .lake()
                                            .rewrite(
                                                    home.definition(),
                                                    home.home().base(),
                                                    lot.keyPrefix()))
                                    .thenCompose(rewrite -> {
                                        encoded.run();
                                        return tenure.upload(rewrite.uploads(), Urgency.LATER)
                                                .thenCompose(_ -> publisher.rewrite(home, rewrite, lot.number()));
                                    }))
                    .thenRun(() -> tenure.counters().increment(Counters.Count.REWRITES));
        }
    }
}
