package io.tidewater.core.merge;

import io.tidewater.api.table.Generation;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Reply.Progress;
import io.tidewater.core.Counters;
import io.tidewater.core.log.ShardLog;
import io.tidewater.core.log.Tenure;
import io.tidewater.core.manifest.Generations;
import io.tidewater.core.manifest.Tablet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps at most one pass going for each of a shard's tablets that has sealed generations, and sends what they commit
 * on to the base table. All that it knows is a hint: a new owner works it out again from the manifest.
 */
public final class Merger {

    private final Tenure tenure;
    private final WorkerPool pool;
    private final Encoder encoder;

    private final Publisher publisher;
    private final Offerer offerer;
    private final Map<Tablet, Work> works = new LinkedHashMap<>();

    public Merger(Tenure tenure, WorkerPool pool, Encoder encoder, Waiters waiters, Publisher publisher) {
        this.tenure = tenure;
        this.pool = pool;
        this.encoder = encoder;

        this.publisher = publisher;
        this.offerer = new Offerer(tenure, waiters);
        tenure.log().onClose(() -> works.values().forEach(pool::remove));
        tenure.manifest().tablets().forEach(this::passOnMerges);
    }

    /** Queues the tablet's sealed generations ahead of background work. A repeat adds nothing. */
    public void trigger(Tablet tablet) {
        tenure.counters().increment(Counters.Count.TRIGGERS);
        queue(tablet, tablet.generations().sealedThrough());
    }

    /**
     * Queues the open generation too, whose seal has been submitted with no rows ahead of it. Its rows are then final,
     * and its merge will follow the seal in the log, so the pass need not wait for that write.
     */
    public void triggerAheadOfSeal(Tablet tablet) {
        if (tablet.generations().openBytes() > 0) {
            queue(tablet, tablet.generations().open());
        }
    }

    /** Queues the tablet's sealed generations as background work. */
    void queue(Tablet tablet) {
        queue(tablet, 0);
    }

    /** How far the tablet has come with the generations through this one, given that they are not all published. */
    public Progress progressOf(Tablet tablet, long generation) {
        Work work = generation > tablet.generations().mergedThrough() ? works.get(tablet) : null;
        String cause = work == null ? publisher.causeOf(tablet) : work.cause;
        if (cause != null) {
            return new Progress(Progress.State.FAILING, 0, cause, null);
        }
        String slowedBy = tenure.env().store().isThrottling() ? "the store is throttling this node's requests" : null;
        return work == null
                ? new Progress(Progress.State.COMMITTING, 0, slowedBy, null)
                : new Progress(work.state, pool.placeOf(work), slowedBy, null);
    }

    /** Why passes and commits are failing. */
    public List<String> causes() {
        return Stream.concat(
                        works.values().stream().map(work -> work.cause).filter(Objects::nonNull), publisher.causes())
                .toList();
    }

    private boolean isPassable(Tablet tablet, long triggeredThrough) {
        return (tablet.generations().hasSealed()
                        || triggeredThrough > tablet.generations().mergedThrough())
                && !tablet.isDropped()
                && tenure.log().isOpen();
    }

    private void queue(Tablet tablet, long triggeredThrough) {
        if (!isPassable(tablet, triggeredThrough)) {
            return;
        }
        Work work = works.get(tablet);
        if (work == null) {
            work = new Work(tablet);
            works.put(tablet, work);
            work.triggeredThrough = triggeredThrough;
            work.enqueue();
        } else if (triggeredThrough > work.triggeredThrough) {
            boolean promoted = !work.isTriggered() && work.state == Progress.State.QUEUED;
            work.triggeredThrough = triggeredThrough;
            if (promoted) {
                work.prefetch();
                pool.enqueue(work, work.lane());
            }
        }
    }

    private void passOnMerges(Tablet tablet) {
        if (tablet.generations().merges().isEmpty()) {
            return;
        }
        if (tablet.isHome()) {
            publisher.publishMerged(tablet);
        } else {
            offerer.offerMerged(tablet);
        }
    }

    /** A tablet's place in the pool, from when it is queued until it has no sealed generation left. */
    private final class Work implements WorkerPool.Job {
        final Tablet tablet;
        Progress.State state = Progress.State.QUEUED;
        long triggeredThrough;
        boolean basePrefetched;
        int failures;

        @Nullable
        String cause;

        Work(Tablet tablet) {
            this.tablet = tablet;
        }

        boolean isTriggered() {
            return triggeredThrough > tablet.generations().mergedThrough();
        }

        WorkerPool.Lane lane() {
            if (!isTriggered()) {
                return WorkerPool.Lane.BACKGROUND;
            }
            return tablet.definition().tablets() > 1 ? WorkerPool.Lane.TRIGGERED_SPREAD : WorkerPool.Lane.TRIGGERED;
        }

        void enqueue() {
            if (!isPassable(tablet, triggeredThrough)) {
                works.remove(tablet);
                return;
            }
            state = Progress.State.QUEUED;
            basePrefetched = false;
            if (isTriggered()) {
                prefetch();
            }
            tenure.counters().increment(Counters.Count.PASSES_QUEUED);
            pool.enqueue(this, lane());
        }

        @Override
        public long bytes() {
            Generations rows = tablet.generations();
            return Math.min(
                    tenure.settings().passBytes(),
                    rows.unmergedBytes() - (triggeredThrough == rows.open() ? 0 : rows.openBytes()));
        }

        @Override
        public long memory() {
            if (tablet.definition().partitionBy().isEmpty()) {
                return bytes();
            }
            long rows = tablet.generations().unmerged().stream()
                    .mapToLong(Generation::rows)
                    .sum();
            return bytes() + tenure.env().lake().memoryToPartition(tablet.definition(), rows, bytes());
        }

        @Override
        public CompletableFuture<?> run(WorkerPool.Worker worker) {
            if (!isPassable(tablet, triggeredThrough)) {
                works.remove(tablet);
                return Futures.done();
            }
            state = Progress.State.RUNNING;
            prefetchBase();
            return new Pass(
                            tenure,
                            encoder,
                            publisher,
                            tablet,
                            Math.max(triggeredThrough, tablet.generations().sealedThrough()),
                            this::isTriggered)
                    .run(worker, () -> {
                        state = Progress.State.COMMITTING;
                        worker.encoded();
                    })
                    .whenComplete((_, failure) -> ended(failure));
        }

        void prefetch() {
            prefetchBase();
            encoder.expect(tablet.generations().unmerged());
        }

        private void prefetchBase() {
            if (tablet.isHome() && !basePrefetched) {
                basePrefetched = true;
                tenure.env().lake().prefetch(tablet.home().base());
            }
        }

        private void ended(@Nullable Throwable failure) {
            if (failure == null) {
                cause = null;
                failures = 0;
                passOnMerges(tablet);
                enqueue();
                return;
            }
            state = Progress.State.FAILING;
            cause = tenure.report("a pass over " + tablet, failure);
            tenure.counters().increment(Counters.Count.PASSES_FAILED);
            // The cause may be that a successor has deleted what this node still believes in (rule R6).
            tenure.log().barrier(ShardLog.Pace.GATHER);
            tenure.retry(failures++, this::enqueue);
        }
    }
}
