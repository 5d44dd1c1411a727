package io.tidewater.core.merge;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.core.Settings;
import io.tidewater.core.merge.WorkerPool.Lane;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorkerPoolTest {
    private final Deque<Runnable> loop = new ArrayDeque<>();
    private final List<Job> started = new ArrayList<>();

    @Test
    void aJobThatIsQueuedAgainRunsOnce() {
        WorkerPool pool = pool(Settings.builder().workers(4));
        var job = new Job(0);
        pool.enqueue(job, Lane.BACKGROUND);
        pool.enqueue(job, Lane.TRIGGERED);
        settle();
        assertThat(started).containsExactly(job);
    }

    @Test
    void neitherATableOfSeveralTabletsNorBackgroundWorkWaitsOutABurst() {
        WorkerPool pool = pool(Settings.builder().workers(1));
        IntStream.range(0, 2000).forEach(_ -> pool.enqueue(new Job(1000), Lane.TRIGGERED));
        var spread = new Job(16 << 20);
        var background = new Job(1000);
        var maintenance = new Job(0);
        pool.enqueue(spread, Lane.TRIGGERED_SPREAD);
        pool.enqueue(background, Lane.BACKGROUND);
        pool.enqueue(maintenance, Lane.MAINTENANCE);
        settle();
        for (int i = 0; i < started.size(); i++) {
            started.get(i).done.complete(null);
            settle();
        }
        assertThat(started.subList(0, 5)).contains(spread, background);
        assertThat(started).hasSize(2003).last().isSameAs(maintenance);
    }

    @Test
    void checkpointsStartInTheOrderOfTheirArrivalWhateverTheirSize() {
        WorkerPool pool = pool(Settings.builder().workers(4));
        var jobs = List.of(new Job(1000), new Job(16 << 20), new Job(10), new Job(8 << 20));
        jobs.forEach(job -> pool.enqueue(job, Lane.TRIGGERED));
        settle();
        assertThat(started).isEqualTo(jobs);
    }

    @Test
    void aWorkerMovesOnWhileItsLastPassCommitsUntilTheByteBudgetIsSpent() {
        WorkerPool pool = pool(Settings.builder().workers(1).memoryBytes(400));
        IntStream.range(0, 3).forEach(_ -> pool.enqueue(new Job(100), Lane.TRIGGERED));
        settle();
        for (int i = 0; i < started.size(); i++) {
            started.get(i).worker.encoded();
            settle();
        }
        assertThat(pool.status(0)).isEqualTo(new NodeStatus.PoolStatus(1, 0, 2, 1, 0, 0));
    }

    @Test
    void passesThatMayMakeManyFilesStartTwoAtATimeUntilTheyKnowBetter() {
        WorkerPool pool = pool(Settings.builder().workers(8).memoryBytes(1000));
        IntStream.range(0, 4).forEach(_ -> pool.enqueue(new Job(10, 5000), Lane.TRIGGERED));
        settle();
        assertThat(started).hasSize(2);
        started.get(0).worker.holds(600);
        started.get(1).worker.holds(5);
        settle();
        assertThat(started).hasSize(2);
        started.get(0).done.complete(null);
        settle();
        assertThat(started).hasSize(4);
    }

    @Test
    void withoutOverlapAWorkerIsHeldUntilItsCommit() {
        WorkerPool pool = pool(Settings.builder().workers(1).overlapCommits(false));
        IntStream.range(0, 2).forEach(_ -> pool.enqueue(new Job(100), Lane.TRIGGERED));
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

    @Test
    void aLastingQueueSpillsOntoIdleNodesUpToTheirWorkers() {
        WorkerPool pool = pool(Settings.builder().workers(1));
        IntStream.range(0, 10).forEach(_ -> pool.enqueue(new Job(100), Lane.TRIGGERED));
        settle();
        pool.borrowFrom(Map.of("idle", 2));
        var helpers = new ArrayList<String>();
        for (int i = 0; i < started.size(); i++) {
            helpers.add(started.get(i).worker.moveToHelper());
            settle();
        }
        assertThat(helpers).containsExactly("idle", "idle", null);
        assertThat(pool.runIfIdle(CompletableFuture::new)).isFalse();
    }

    @Test
    void aPassThatItsHelperRefusesWaitsForAWorkerAheadOfTheQueue() {
        WorkerPool pool = pool(Settings.builder().workers(1));
        IntStream.range(0, 10).forEach(_ -> pool.enqueue(new Job(100), Lane.TRIGGERED));
        pool.borrowFrom(Map.of("idle", 1));
        settle();
        assertThat(started.getFirst().worker.moveToHelper()).isEqualTo("idle");
        settle();
        CompletableFuture<Void> back = started.getFirst().worker.moveBack();
        settle();
        assertThat(back).isNotDone();
        started.getLast().worker.encoded();
        settle();
        assertThat(back).isDone();
        assertThat(started).hasSize(2);
        assertThat(pool.status(0).running()).isEqualTo(1);
    }

    @Test
    void aBurstPressesItsLastPassTooButALoneCheckpointIsNotPressed() {
        WorkerPool pool = pool(Settings.builder().workers(64));
        pool.enqueue(new Job(100), Lane.TRIGGERED);
        settle();
        assertThat(started.getLast().worker.isPressed()).isFalse();
        IntStream.range(0, 20).forEach(_ -> pool.enqueue(new Job(100), Lane.TRIGGERED));
        settle();
        assertThat(pool.hasTriggered()).isFalse();
        assertThat(started.getLast().worker.isPressed()).isTrue();
    }

    @Test
    void onlyTriggeredPassesStartWhileTheOthersAreHeld() {
        WorkerPool pool = pool(Settings.builder().workers(64));
        var background = new Job(100);
        var triggered = new Job(100);
        pool.holdUntriggered(true);
        pool.enqueue(background, Lane.BACKGROUND);
        pool.enqueue(triggered, Lane.TRIGGERED);
        settle();
        assertThat(started).containsExactly(triggered);
        pool.holdUntriggered(false);
        settle();
        assertThat(started).containsExactly(triggered, background);
    }

    private WorkerPool pool(Settings.Builder settings) {
        return new WorkerPool(settings.build(), loop::add);
    }

    private void settle() {
        while (!loop.isEmpty()) {
            loop.remove().run();
        }
    }

    private final class Job implements WorkerPool.Job {
        final long bytes;
        final long memory;
        final CompletableFuture<Void> done = new CompletableFuture<>();
        WorkerPool.Worker worker;

        Job(long bytes) {
            this(bytes, bytes);
        }

        Job(long bytes, long memory) {
            this.bytes = bytes;
            this.memory = memory;
        }

        @Override
        public long memory() {
            return memory;
        }

        @Override
        public long bytes() {
            return bytes;
        }

        @Override
        public CompletableFuture<?> run(WorkerPool.Worker worker) {
            this.worker = worker;
            started.add(this);
            return done;
        }
    }
}
