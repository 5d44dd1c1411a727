package io.tidewater.core.shard.merge;

import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Reply.Progress;
import io.tidewater.core.lease.PackReads;
import io.tidewater.core.lease.Workers;
import io.tidewater.core.log.ShardLog;
import io.tidewater.core.pack.GenerationReader;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.publish.Demands;
import io.tidewater.core.shard.publish.MergePublisher;
import io.tidewater.core.shard.state.Tablet;
import io.tidewater.store.Due;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a pass going for each of a shard's tablets that has sealed generations, and sends what they commit on to the base table. A
 * checkpoint's pass does not wait for the one before it to be stored and logged, so a tablet has at most two. All that it knows is a hint: a new owner works it out again from the shard's state.
 */
public final class Merger {
    /** About how fast one pass gets through its rows, uploads included, while a burst shares the cores. */
    private static final long BYTES_A_MILLISECOND = 16 << 10;

    private static final long LONGEST_HEAD_START_MILLIS = 750;

    /**
     * Where a tablet's next merge stands. A tablet that has nothing sealed has no stage.
     *
     * <pre>
     * (none)     -> Queued      a generation is sealed
     * Queued     -> Encoding    a worker takes it
     * Queued     -> PutOff      a worker would, but the log is stuck; and back once it is not
     * Encoding   -> Committing  its files are made
     * Committing -> Queued      the merge is logged, and more is sealed; otherwise to (none)
     * Committing -> Queued      a checkpoint wants more. The pass goes on committing as the earlier one
     * either     -> Failed      and after a pause to Queued
     * </pre>
     */
    private sealed interface Stage {}

    private record Queued() implements Stage {}

    private record PutOff() implements Stage {}

    private record Encoding(Workers.Worker worker) implements Stage {}

    private record Committing(Workers.Worker worker, Pass pass) implements Stage {}

    private record Failed() implements Stage {}

    private final ShardContext context;
    private final Workers pool;
    private final PackReads reader;
    private final Demands demands;
    private final MergePublisher publisher;
    private final Offerer offerer;
    private final Map<Tablet, Work> works = new LinkedHashMap<>();

    public Merger(ShardContext context, Workers pool, PackReads reader, Demands demands, MergePublisher publisher) {
        this.context = context;
        this.pool = pool;
        this.reader = reader;
        this.demands = demands;
        this.publisher = publisher;
        this.offerer = new Offerer(context, demands);
        context.log().onClose(() -> works.values().forEach(pool::remove));
        context.state().tablets().forEach(this::passOnMerges);
    }

    /** Queues the tablet's sealed generations for a checkpoint, which makes them due now. A repeat adds nothing. */
    public void trigger(Tablet tablet) {
        context.counters().increment(Counters.Count.TRIGGERS);
        demand(tablet, tablet.generations().sealedThrough());
    }

    /**
     * Queues the open generation too, whose seal has been submitted with no rows ahead of it. Its rows are then final,
     * and its merge will follow the seal in the log, so the pass need not wait for that write.
     */
    public void triggerAheadOfSeal(Tablet tablet) {
        demands.begin(tablet);
        if (tablet.generations().openBytes() > 0) {
            demand(tablet, tablet.generations().open());
        }
    }

    /** Queues the tablet's sealed generations as background work. */
    void queue(Tablet tablet) {
        start(tablet, slackOf(tablet));
    }

    /**
     * A log whose bucket is lost tries for ever, and passes that waited for it in the pool would keep out every other
     * shard's. So while it is stuck, those that have only their commit left leave the pool, and no others begin.
     */
    void followLog() {
        if (context.logIsStuck()) {
            works.values().forEach(Work::leavePoolIfUploaded);
        } else {
            works.values().stream()
                    .filter(work -> work.stage instanceof PutOff)
                    .toList()
                    .forEach(Work::enqueue);
        }
    }

    /** A tablet that has filled up is due at once, since more is on its way. One that is only old can let a burst pass. */
    private Duration slackOf(Tablet tablet) {
        return tablet.generations().unmergedBytes() >= context.settings().mergeBytes() ? Duration.ZERO : Due.UNHURRIED;
    }

    /** A large pass takes longer to encode and to store, so to end with a burst's small ones it must start before them. */
    private Due latestStart(Tablet tablet, Due deadline) {
        long millis = Math.min(LONGEST_HEAD_START_MILLIS, tablet.generations().unmergedBytes() / BYTES_A_MILLISECOND);
        return deadline.plus(
                Duration.ofMillis(-Math.max(millis, Demands.headStartOf(tablet).toMillis())));
    }

    /** How far the tablet has come with the generations through this one, given that they are not all published. */
    public Progress progressOf(Tablet tablet, long generation) {
        Work work = generation > tablet.generations().mergedThrough() ? works.get(tablet) : null;
        if (work != null
                && work.earlier != null
                && generation <= work.earlier.pass().last()) {
            work = null;
        }
        String cause = work == null ? publisher.causeOf(tablet) : work.cause;
        if (cause != null) {
            return new Progress(Progress.State.FAILING, 0, cause, null);
        }
        String slowedBy = context.env().store().isThrottling() ? "the store is throttling this node's requests" : null;
        return work == null
                ? new Progress(Progress.State.COMMITTING, 0, slowedBy, null)
                : new Progress(work.shownState(), pool.placeOf(work), slowedBy, null);
    }

    /** Whether all that is sealed is merged, and waits only because nobody has asked for it. */
    public boolean isResting(Tablet tablet) {
        return !tablet.generations().hasSealed() && !publisher.owesVersion(tablet);
    }

    /** Whether the tablet's last pass failed. */
    boolean isFailing(Tablet tablet) {
        Work work = works.get(tablet);
        return work != null && work.failures > 0;
    }

    /** Why passes and commits are failing. */
    public List<String> causes() {
        return Stream.concat(
                        works.values().stream().map(work -> work.cause).filter(Objects::nonNull), publisher.causes())
                .toList();
    }

    private boolean isPassable(Tablet tablet) {
        return (tablet.generations().hasSealed() || demands.needsMerge(tablet))
                && !tablet.isDropped()
                && context.log().isOpen();
    }

    private void demand(Tablet tablet, long generation) {
        boolean wasBackground = !demands.needsMerge(tablet);
        boolean more = publisher.want(tablet, generation);
        Work work = works.get(tablet);
        if (work == null) {
            start(tablet, Duration.ZERO);
        } else if (more && isPassable(tablet)) {
            work.hurry(wasBackground);
        }
    }

    private void start(Tablet tablet, Duration slack) {
        if (!works.containsKey(tablet) && isPassable(tablet)) {
            var work = new Work(
                    tablet,
                    latestStart(tablet, context.dueNow(tablet.ref().table())).plus(slack));
            works.put(tablet, work);
            work.enqueue();
        }
    }

    private void passOnMerges(Tablet tablet) {
        if (tablet.generations().merges().isEmpty()) {
            return;
        }
        if (tablet.isHome()) {
            publisher.publishIfDue(tablet);
        } else {
            offerer.offerMerged(tablet);
        }
    }

    /** A tablet's place in the pool, from when it is queued until it has no sealed generation left. */
    private final class Work implements Workers.Job {
        final Tablet tablet;
        Stage stage = new Queued();

        /** The pass before the one that {@link #stage} is about, until it ends. */
        @Nullable
        Committing earlier;

        boolean basePrefetched;

        int bucket = ANY_BUCKET;
        int failures;

        @Nullable
        String cause;

        /** Of the earliest of the reasons for its next pass. */
        Due due;

        Work(Tablet tablet, Due due) {
            this.tablet = tablet;
            this.due = due;
        }

        @Override
        public boolean isTriggered() {
            return demands.needsMerge(tablet);
        }

        @Override
        public int bucket() {
            return bucket;
        }

        @Override
        public Workers.Route route() {
            return bucket == ANY_BUCKET ? Workers.Route.ONLY : new Workers.Route(context.bucket(), bucket);
        }

        Progress.State shownState() {
            return switch (stage) {
                case Queued _, PutOff _ -> Progress.State.QUEUED;
                case Encoding(Workers.Worker worker) ->
                    worker.hasBegun() ? Progress.State.RUNNING : Progress.State.QUEUED;
                case Committing _ -> Progress.State.COMMITTING;
                case Failed _ -> Progress.State.FAILING;
            };
        }

        void leavePoolIfUploaded() {
            for (Stage each : Arrays.asList(earlier, stage)) {
                if (each instanceof Committing(Workers.Worker worker, Pass pass) && pass.isUploaded()) {
                    worker.end();
                }
            }
        }

        /** Queues the next pass at once, if a checkpoint needs rows that the one which is committing does not have. */
        private void overlap() {
            if (earlier == null
                    && stage instanceof Committing committing
                    && demands.generationOf(tablet) > committing.pass().last()
                    && context.settings().overlapCommits()
                    && isPassable(tablet)) {
                earlier = committing;
                due = latestStart(tablet, demands.deadlineOf(tablet));
                enqueue();
            }
        }

        /** The last generation that its next pass may take. */
        private long through() {
            return Math.max(demands.generationOf(tablet), tablet.generations().sealedThrough());
        }

        /** The tablet's demand has risen. */
        void hurry(boolean wasBackground) {
            Due demanded = latestStart(tablet, demands.deadlineOf(tablet));
            due = demanded.isBefore(due) ? demanded : due;
            switch (stage) {
                case Queued _
                when wasBackground -> {
                    prefetch();
                    pool.enqueue(this, due);
                }
                case Encoding(Workers.Worker worker) -> worker.hasten(due);
                case Committing committing -> committing.worker().hasten(due);
                case Queued _, PutOff _, Failed _ -> {}
            }
            overlap();
        }

        void enqueue() {

            stage = new Queued();
            if (!isPassable(tablet)) {
                works.remove(tablet);
                return;
            }
            basePrefetched = false;
            bucket = context.bucketForFilesOf(tablet);
            if (isTriggered()) {
                prefetch();
            }
            context.counters().increment(Counters.Count.PASSES_QUEUED);
            pool.enqueue(this, due);
        }

        @Override
        public long bytes() {
            return Math.min(
                    Math.min(
                            context.settings().passBytes(),
                            PassFiles.PIECES_AT_ONCE * PassChunk.mostBytes(context.settings())),
                    tablet.generations().bytesThrough(through())
                            - (earlier == null
                                    ? 0
                                    : tablet.generations()
                                            .bytesThrough(earlier.pass().last())));
        }

        @Override
        public CompletableFuture<?> run(Workers.Worker worker) {
            if (!isPassable(tablet)) {
                works.remove(tablet);
                return Futures.done();
            }
            if (context.logIsStuck()) {
                stage = new PutOff();
                return Futures.done();
            }
            stage = new Encoding(worker);
            prefetchBase();
            var pass = new Pass(
                    context, reader, publisher, demands, tablet, through(), earlier == null ? null : earlier.pass());
            return pass.run(worker, () -> {
                        stage = new Committing(worker, pass);
                        worker.encoded();
                        overlap();
                    })
                    .whenComplete((_, failure) -> {
                        if (earlier != null && earlier.pass().equals(pass)) {
                            earlierEnded(failure);
                        } else {
                            ended(failure);
                        }
                    });
        }

        void prefetch() {
            prefetchBase();
            reader.begin(GenerationReader.rangesOf(tablet.generations().unmergedWithoutRows()));
        }

        private void prefetchBase() {
            if (tablet.isHome() && !basePrefetched) {
                basePrefetched = true;
                context.env().lake().prefetch(tablet.home().base());
            }
        }

        /** A later pass that has begun fails with this one. One that has not will take its rows too. */
        private void earlierEnded(@Nullable Throwable failure) {
            earlier = null;
            if (failure == null) {
                passOnMerges(tablet);
                overlap();
            } else {
                noteFailure(failure);
            }
        }

        private void noteFailure(Throwable failure) {
            cause = context.failures().report("a pass over " + tablet, failure);
            context.counters().increment(Counters.Count.PASSES_FAILED);
            // The cause may be that a successor has deleted what this node still believes in (rule R6).
            context.log().barrier(ShardLog.Pace.GATHER);
        }

        private void ended(@Nullable Throwable failure) {

            due = failure == null && isTriggered()
                    ? latestStart(tablet, demands.deadlineOf(tablet))
                    : context.dueNow(tablet.ref().table()).plus(slackOf(tablet));
            if (failure == null) {
                cause = null;
                failures = 0;
                passOnMerges(tablet);
                enqueue();
                return;
            }
            stage = new Failed();
            noteFailure(failure);
            context.chores().retry(failures++, this::enqueue);
        }
    }
}
