package io.tidewater.core.workers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.time.Scheduler;
import io.tidewater.core.lease.Workers;
import io.tidewater.core.memory.DecodingMemory;
import io.tidewater.core.memory.NodeMemory;
import io.tidewater.core.port.Lake.Effort;
import io.tidewater.core.runtime.Settings;
import io.tidewater.store.Due;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

public class WorkerPoolTest {
    private static final long MEMORY = 64_000;

    private final Loop loop = new Loop();
    private final Deque<Runnable> core = new ArrayDeque<>();
    private final List<Job> started = new ArrayList<>();
    private int cores = 64;
    private boolean linkIsFull;

    @Test
    void aJobThatIsQueuedAgainRunsOnce() {
        WorkerPool pool = pool(Settings.builder().workers(4));
        var job = new Job(0);
        pool.enqueue(job, now("a").plus(Due.UNHURRIED));
        pool.enqueue(job, now("a"));
        settle();
        assertThat(started).containsExactly(job);
    }

    @Test
    void jobsStartInTheOrderOfTheirDueTimesWhateverTheirSize() {
        WorkerPool pool = pool(Settings.builder().workers(5).memoryBytes(MEMORY));
        var background = new Job(10);
        pool.enqueue(background, now("a").plus(Due.UNHURRIED));
        var jobs = List.of(new Job(1000), new Job(8000), new Job(10), new Job(4000));
        for (Job job : jobs) {
            loop.nanos++;
            pool.enqueue(job, now("a"));
        }
        settle();
        assertThat(started).startsWith(jobs.toArray(Job[]::new)).endsWith(background);
    }

    @Test
    void maintenanceAndBackgroundWorkAreNotStarvedByAQueueThatNeverEmpties() {
        WorkerPool pool = pool(Settings.builder().workers(1));
        var background = new Job(1000);
        var maintenance = new Job(1000, true);
        pool.enqueue(background, now("a").plus(Due.UNHURRIED));
        pool.enqueue(maintenance, now("a").plus(Due.UNHURRIED));
        IntStream.range(0, 10).forEach(_ -> pool.enqueue(new Job(1000), now("a")));
        settle();
        for (int i = 0; i < 70; i++) {
            loop.nanos += Duration.ofMillis(100).toNanos();
            pool.enqueue(new Job(1000), now("a"));
            started.get(i).done.complete(null);
            settle();
        }
        assertThat(started.subList(0, 50)).doesNotContain(background, maintenance);
        assertThat(started).contains(background, maintenance);
    }

    @Test
    void oneNamespacesBurstDoesNotHoldAnothersCheckpoint() {
        WorkerPool pool = pool(Settings.builder().workers(64));
        IntStream.range(0, 2000).forEach(_ -> pool.enqueue(new Job(1000), now("many")));
        loop.nanos++;
        var neighbour = new Job(1000);
        pool.enqueue(neighbour, now("one"));
        loop.nanos++;
        settle();
        assertThat(started).hasSize(64).contains(neighbour);
    }

    @Test
    void aWorkerMovesOnWhileItsLastPassCommitsUntilTheByteBudgetIsSpent() {
        WorkerPool pool = pool(Settings.builder().workers(1).memoryBytes(MEMORY));
        IntStream.range(0, 13).forEach(_ -> pool.enqueue(new Job(2000), now("a")));
        settle();
        for (int i = 0; i < started.size(); i++) {
            started.get(i).worker.encoded();
            settle();
        }
        assertThat(pool.status(0)).isEqualTo(new NodeStatus.PoolStatus(1, 0, 12, 1, 0, 0));
    }

    @Test
    void passesThatHoldMuchMemoryKeepOutOnlyTheirLike() {
        WorkerPool pool = pool(Settings.builder().workers(8).memoryBytes(MEMORY));
        pool.enqueue(new Job(10), now("a"));
        settle();
        started.getFirst().worker.holds(MEMORY);
        var large = new Job(8000);
        var small = new Job(10);
        pool.enqueue(large, now("a"));
        pool.enqueue(small, now("a"));
        settle();
        assertThat(started).contains(small).doesNotContain(large);
        started.getFirst().done.complete(null);
        settle();
        assertThat(started).contains(large);
    }

    @Test
    void anUnhurriedJobHurriesOnceACheckpointWaitsForItsMemory() {
        WorkerPool pool = pool(Settings.builder().workers(8).memoryBytes(MEMORY));
        var holder = new Job(MEMORY);
        pool.enqueue(holder, now("a").plus(Due.UNHURRIED));
        settle();
        pool.enqueue(new Job(10), now("b"));
        settle();
        assertThat(holder.worker.due()).isEqualTo(now("a").plus(Due.UNHURRIED));

        pool.enqueue(new Job(8000), now("b"));
        settle();

        assertThat(holder.worker.due()).isEqualTo(now("a"));
    }

    @Test
    void aBucketThatTakesNoFilesLeavesHalfTheMemoryToTheOthers() {
        WorkerPool pool = pool(Settings.builder().workers(64).memoryBytes(MEMORY));
        List<Job> stuck =
                IntStream.range(0, 20).mapToObj(_ -> new Job(2000).to(1)).toList();
        stuck.forEach(job -> pool.enqueue(job, now("a")));
        var sound = new Job(2000).to(0);
        pool.enqueue(sound, now("a"));
        settle();
        assertThat(started).hasSize(7).contains(sound);
        assertThat(pool.status(0).triggered()).isEqualTo(14);

        pool.remove(stuck.getLast());
        for (int i = 0; i < started.size(); i++) {
            started.get(i).done.complete(null);
            settle();
        }
        assertThat(started).filteredOn(stuck::contains).isEqualTo(stuck.subList(0, 19));
    }

    @Test
    void aJobThatFillsTheMemoryWaitsForAnotherBucketsEncodingButNotForItsUploads() {
        WorkerPool pool = pool(Settings.builder().workers(64).memoryBytes(MEMORY));
        IntStream.range(0, 3).forEach(bucket -> pool.enqueue(new Job(MEMORY).to(bucket), now("a")));
        settle();
        assertThat(started).hasSize(1);
        started.getFirst().worker.encoded();
        assertThat(started).hasSize(2);
        started.getLast().worker.encoded();
        assertThat(started).hasSize(2);
    }

    @Test
    void decodedRowsThatWaitForTheStoreMakeWayForOthersOnce() {
        WorkerPool pool = pool(Settings.builder().workers(3).memoryBytes(MEMORY));
        List<Job> jobs = List.of(new Job(10), new Job(10), new Job(10));
        jobs.forEach(job -> pool.enqueue(job, now("a")));
        settle();
        jobs.forEach(Job::decode);
        assertThat(jobs).extracting(job -> job.decoded).containsExactly(true, false, false);

        jobs.get(0).worker.isHeldUpWith(jobs.get(0).lease);
        jobs.get(1).worker.isHeldUpWith(jobs.get(1).lease);
        assertThat(jobs).extracting(job -> job.decoded).containsExactly(true, true, false);

        jobs.get(0).lease.giveBack();
        jobs.get(1).worker.isHeldUpWith(jobs.get(1).lease);
        assertThat(jobs.get(2).decoded).isTrue();
    }

    @Test
    void butNotIfTwoSuchPiecesCouldFillTheHeap() {
        WorkerPool pool = pool(Settings.builder().workers(2).memoryBytes(MEMORY / 2));
        List<Job> jobs = List.of(new Job(10), new Job(10));
        jobs.forEach(job -> pool.enqueue(job, now("a")));
        settle();
        jobs.forEach(Job::decode);

        jobs.getFirst().worker.isHeldUpWith(jobs.getFirst().lease);

        assertThat(jobs).extracting(job -> job.decoded).containsExactly(true, false);
    }

    @Test
    @ExpectedToFail(
            value = "A held-up pass cannot put its decoded rows down",
            withExceptions = MultipleFailuresError.class)
    void anyNumberOfHeldUpJobsLeaveDecodingMemoryForAnother() {
        WorkerPool pool = pool(Settings.builder().workers(3).memoryBytes(MEMORY));
        List<Job> jobs = List.of(new Job(10), new Job(10), new Job(10));
        jobs.forEach(job -> pool.enqueue(job, now("a")));
        settle();
        jobs.forEach(Job::decode);

        jobs.subList(0, 2).forEach(job -> job.worker.isHeldUpWith(job.lease));

        assertSoftly(fault -> fault.assertThat(jobs.getLast().decoded).isTrue());
    }

    @Test
    void jobsThatWaitForDecodingMemoryKeepNoWorkerFromOthers() {
        WorkerPool pool = pool(Settings.builder().workers(2).memoryBytes(MEMORY));
        IntStream.range(0, 2).forEach(_ -> pool.enqueue(new Job(10), now("a")));
        settle();
        started.forEach(Job::decode);
        loop.nanos += Workers.PATIENCE.toNanos();
        IntStream.range(0, 2).forEach(_ -> pool.enqueue(new Job(10), now("a")));
        settle();
        assertThat(started).hasSize(3);
    }

    @Test
    void jobsThatFillTheMemoryAndWaitForOneBucketLetOneAtATimePassElsewhere() {
        WorkerPool pool = pool(Settings.builder().workers(64).memoryBytes(MEMORY));
        IntStream.range(0, 4)
                .forEach(log -> pool.enqueue(new Job(5000).from(log).to(3), now("a")));
        settle();
        assertThat(started).hasSize(3);
        List<Job> sound = List.of(new Job(5000).to(0), new Job(5000).to(1));
        sound.forEach(job -> pool.enqueue(job, now("a")));
        settle();
        assertThat(started).hasSize(3);

        loop.pass(Workers.PATIENCE);
        settle();
        assertThat(started).hasSize(4).endsWith(sound.getFirst());
        sound.getFirst().done.complete(null);
        settle();
        assertThat(started).hasSize(5).endsWith(sound.getLast());
    }

    @Test
    void aHugeJobsSlicesLetALaterSmallOnePassAndStillAllRun() {
        WorkerPool pool = pool(Settings.builder());
        var ran = new ArrayList<String>();
        Executor huge = pool.slices(now("a"));
        IntStream.range(0, 100)
                .forEach(_ -> huge.execute(() -> {
                    ran.add("huge");
                    loop.nanos += Duration.ofMillis(50).toNanos();
                }));
        IntStream.range(0, 20).forEach(_ -> core.remove().run());
        pool.slices(now("a")).execute(() -> ran.add("small"));
        while (!core.isEmpty()) {
            core.remove().run();
        }
        assertThat(ran).hasSize(101);
        assertThat(ran.indexOf("small")).isBetween(20, 26);
    }

    @Test
    void aBurstLastsWhileItsPassesCommitButAFewCheckpointsAreNone() {
        WorkerPool pool = pool(Settings.builder().workers(4));
        IntStream.range(0, 4).forEach(_ -> pool.enqueue(new Job(100), now("a")));
        settle();
        assertThat(pool.isInBurst()).isFalse();
        pool.enqueue(new Job(100), now("a"));
        started.getFirst().worker.encoded();
        assertThat(pool.status(0).triggered()).isZero();
        assertThat(pool.isInBurst()).isTrue();
        started.getFirst().done.complete(null);
        assertThat(pool.isInBurst()).isFalse();
    }

    @Test
    void checkpointsCopyOnlyWhileTheyQueue() {
        WorkerPool pool = pool(Settings.builder().workers(2));
        pool.enqueue(new Job(100), now("a"));
        pool.enqueue(new Job(100, true), now("a").plus(Due.UNHURRIED));
        settle();
        Workers.Worker checkpoint = started.getFirst().worker;
        assertThat(checkpoint.effort()).isEqualTo(Effort.COMPRESS);

        var others = List.of(new Job(100), new Job(100));
        others.forEach(job -> pool.enqueue(job, now("a")));
        assertThat(checkpoint.effort()).isEqualTo(Effort.COPY);
        assertThat(started.getLast().worker.effort()).as("nobody waits for it").isEqualTo(Effort.COMPRESS);

        others.forEach(pool::remove);
        assertThat(checkpoint.effort()).as("in a gap of the burst").isEqualTo(Effort.COPY);
        loop.pass(Duration.ofSeconds(1));
        assertThat(checkpoint.effort()).isEqualTo(Effort.COMPRESS);
    }

    @Test
    void checkpointsCompressWhileTheLinkIsFull() {
        WorkerPool pool = pool(Settings.builder().workers(1));
        IntStream.range(0, 9).forEach(_ -> pool.enqueue(new Job(100), now("a")));
        settle();
        Workers.Worker worker = started.getFirst().worker;
        assertThat(worker.effort()).isEqualTo(Effort.COPY);
        linkIsFull = true;
        assertThat(worker.effort()).isEqualTo(Effort.COMPRESS);
    }

    @Test
    void withMorePlacesThanCoresOnlyMemoryBoundsCheckpointsAndTheyShowAsQueuedUntilACoreTakesThem() {
        cores = 2;
        WorkerPool pool = pool(Settings.builder().workers(3).memoryBytes(MEMORY));
        IntStream.range(0, 300).forEach(_ -> pool.enqueue(new Job(100), now("a")));
        settle();
        assertThat(started).hasSize(240);
        started.forEach(job -> job.worker.execute(() -> {}));
        assertThat(pool.status(0).running()).as("those that found a place").isEqualTo(3);
        IntStream.range(0, 4).forEach(_ -> core.remove().run());

        assertThat(pool.status(0)).isEqualTo(new NodeStatus.PoolStatus(3, 4, 0, 296, 0, 0));
        assertThat(started).filteredOn(job -> job.worker.hasBegun()).isEqualTo(started.subList(0, 4));
        assertThat(pool.placeOf(started.get(104))).isEqualTo(100);
    }

    @Test
    void backgroundPassesStillNeedAPlaceAndThoseWithoutOneKeepNoCheckpointOut() {
        cores = 2;
        WorkerPool pool = pool(Settings.builder().workers(3));
        IntStream.range(0, 10).forEach(_ -> pool.enqueue(new Job(100).inBackground(), now("a")));
        settle();
        assertThat(started).hasSize(3);
        loop.nanos++;
        var checkpoint = new Job(100);
        pool.enqueue(checkpoint, now("a"));
        settle();
        assertThat(started).hasSize(4).endsWith(checkpoint);
    }

    @Test
    void withoutOverlapAWorkerIsHeldUntilItsCommit() {
        WorkerPool pool = pool(Settings.builder().workers(1).overlapCommits(false));
        IntStream.range(0, 2).forEach(_ -> pool.enqueue(new Job(100), now("a")));
        settle();
        started.getFirst().worker.encoded();
        settle();
        assertThat(started).hasSize(1);
    }

    @Test
    void theNodesSharesAddUpToThePool() {
        WorkerPool pool = pool(Settings.builder().workers(64));
        assertThat(IntStream.range(0, 3).map(rank -> {
                    pool.share(rank, 3);
                    return pool.status(0).workers();
                }))
                .containsExactly(22, 21, 21);
    }

    private WorkerPool pool(Settings.Builder settings) {
        return new WorkerPool(
                settings.build(), NodeMemory.ample(settings.build()), loop, core::add, cores, () -> linkIsFull);
    }

    private Due now(String namespace) {
        return new Due(loop.nanos, namespace);
    }

    private void settle() {
        while (!loop.tasks.isEmpty()) {
            loop.tasks.remove().run();
        }
    }

    public static final class Loop implements Scheduler {
        final Deque<Runnable> tasks = new ArrayDeque<>();
        final List<Runnable> timers = new ArrayList<>();
        long nanos;

        /** Every timer is taken to be due by then. */
        void pass(Duration time) {
            nanos += time.toNanos();
            tasks.addAll(timers);
            timers.clear();
        }

        @Override
        public void execute(Runnable task) {
            tasks.add(task);
        }

        @Override
        public long nanoTime() {
            return nanos;
        }

        @Override
        public long wallMillis() {
            throw new UnsupportedOperationException();
        }

        @Override
        public RandomGenerator random() {
            throw new UnsupportedOperationException();
        }

        @Override
        public Timer schedule(Duration delay, Runnable task) {
            timers.add(task);
            return () -> timers.remove(task);
        }
    }

    private final class Job implements Workers.Job {
        final long bytes;
        final boolean maintenance;
        final CompletableFuture<Void> done = new CompletableFuture<>();
        Workers.Worker worker;
        DecodingMemory.Lease lease;
        int bucket = ANY_BUCKET;
        int source = ANY_BUCKET;
        boolean decoded;
        boolean background;

        Job(long bytes) {
            this(bytes, false);
        }

        Job(long bytes, boolean maintenance) {
            this.bytes = bytes;
            this.maintenance = maintenance;
        }

        Job inBackground() {
            background = true;
            return this;
        }

        Job to(int number) {
            bucket = number;
            return this;
        }

        Job from(int number) {
            source = number;
            return this;
        }

        @Override
        public Workers.Route route() {
            return new Workers.Route(source == ANY_BUCKET ? bucket : source, bucket);
        }

        void decode() {
            lease = worker.leaseDecodingMemory();
            var _ = lease.take(MEMORY / 3, () -> decoded = true, Runnable::run);
        }

        @Override
        public int bucket() {
            return bucket;
        }

        @Override
        public long bytes() {
            return bytes;
        }

        @Override
        public boolean isTriggered() {
            return !maintenance && !background;
        }

        @Override
        public Workers.Kind kind() {
            return maintenance ? Workers.Kind.MAINTENANCE : Workers.Kind.PASS;
        }

        @Override
        public CompletableFuture<?> run(Workers.Worker worker) {
            this.worker = worker;
            started.add(this);
            return done;
        }
    }
}
