package io.tidewater.simulator.world;

import io.tidewater.core.runtime.ProcessorTime;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * One process's cores, shared among its threads by weight as a kernel does. A task's code runs at once when its turn comes, which
 * tells what it costs. Its thread then works that off in slices, and only afterwards do its messages and timers leave.
 */
final class Processor {
    private static final long SLICE_NANOS = 1_000_000;

    private final World world;
    private final String name;
    private final double speed;
    private final int cores;
    private final Queue<Strand> runnable = new PriorityQueue<>(
            Comparator.<Strand>comparingLong(strand -> strand.weightedNanos).thenComparingLong(strand -> strand.turn));
    private int idleCores;
    private long turns;
    private long busyNanos;
    private long withheldNanos;
    private double withheldShare;
    private boolean stopped;

    /** Where a thread that wakes joins the others, so that sleeping earns it nothing. */
    private long leastWeightedNanos;

    Processor(World world, String name, Hardware hardware) {
        this.world = world;
        this.name = name;
        this.speed = hardware.speed();
        this.cores = hardware.cores();
        this.idleCores = hardware.cores();
    }

    Executor pool(int threads, Priority priority) {
        var pool = new Pool(priority);
        for (int i = 0; i < threads; i++) {
            pool.asleep.add(new Strand(pool));
        }
        return pool;
    }

    Duration busy() {
        return Duration.ofNanos(busyNanos);
    }

    ProcessorTime time() {
        return new ProcessorTime(
                Duration.ofNanos((busyNanos - withheldNanos) / cores),
                Duration.ofNanos(withheldNanos / cores),
                Duration.ZERO);
    }

    void withhold(double share) {
        withheldShare = share;
    }

    void stop() {
        stopped = true;
    }

    void resume() {
        stopped = false;
        runnable.forEach(_ -> wakeACore());
    }

    private void wakeACore() {
        if (idleCores > 0 && !stopped) {
            idleCores--;
            world.after(Duration.ZERO, () -> runASlice(Cost.WAKING.nanos));
        }
    }

    private void runASlice(long wakingNanos) {
        Strand strand = stopped ? null : runnable.poll();
        if (strand == null) {
            idleCores++;
            return;
        }
        leastWeightedNanos = Math.max(leastWeightedNanos, strand.weightedNanos);
        if (strand.work == null) {
            world.actAs(name);
            strand.work = world.measure(strand.pool.tasks.remove());
            strand.pool.called--;
            strand.owedNanos = (long) ((wakingNanos + strand.work.nanos()) / (speed * (1 - withheldShare)));
        }

        long slice = Math.min(strand.owedNanos, SLICE_NANOS);
        busyNanos += slice;
        withheldNanos += (long) (slice * withheldShare);
        strand.owedNanos -= slice;
        strand.weightedNanos += slice * Priority.NORMAL.weight / strand.pool.priority.weight;
        world.after(Duration.ofNanos(slice), () -> {
            strand.endSlice();
            runASlice(0);
        });
    }

    private final class Pool implements Executor {
        final Priority priority;
        final Queue<Runnable> tasks = new ArrayDeque<>();
        final Deque<Strand> asleep = new ArrayDeque<>();

        /** The threads that will each take a task when they get a core. */
        int called;

        Pool(Priority priority) {
            this.priority = priority;
        }

        @Override
        public void execute(Runnable task) {
            world.whenPaidFor(() -> {
                tasks.add(task);
                callAThread();
            });
        }

        void callAThread() {
            if (tasks.size() > called && !asleep.isEmpty()) {
                called++;
                Strand strand = asleep.pop();
                strand.weightedNanos = Math.max(strand.weightedNanos, leastWeightedNanos);
                strand.queue();
                wakeACore();
            }
        }
    }

    /** A simulated thread. */
    private final class Strand {
        final Pool pool;
        long weightedNanos;
        long turn;
        long owedNanos;
        World.@Nullable Work work;

        Strand(Pool pool) {
            this.pool = pool;
        }

        void queue() {
            turn = turns++;
            runnable.add(this);
        }

        void endSlice() {
            if (owedNanos > 0) {
                queue();
            } else if (work != null) {
                work.release();
                work = null;
                pool.asleep.push(this);
                pool.callAThread();
            }
        }
    }
}
