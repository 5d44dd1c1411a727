package io.tidewater.core.workers;

import io.tidewater.api.time.Scheduler;
import io.tidewater.store.Due;
import io.tidewater.store.DueQueue;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * Shares the cores among jobs that compute in slices. A free thread takes the next slice of the job that is due first,
 * without a turn on the loop. Thread-safe.
 */
final class TimeSlices {
    private static final double TURN_NANOS = Duration.ofMillis(50).toNanos();

    /** About what a small table's pass takes. */
    private static final long FIRST_GUESS_NANOS = Duration.ofMillis(1).toNanos();

    /** Time that a job takes beyond this puts it off by as much, so that later, smaller jobs pass a huge one. */
    private static final long ORDINARY_NANOS = Duration.ofMillis(250).toNanos();

    private final Executor threads;
    private final Scheduler clock;
    private final DueQueue<Series> queue = new DueQueue<>();

    TimeSlices(Executor threads, Scheduler clock) {
        this.threads = threads;
        this.clock = clock;
    }

    /** One job's slices, which start in order, and on several cores if those are free. */
    final class Series implements Executor {
        private final Queue<Runnable> slices = new ArrayDeque<>();
        private Due due;
        private long spentNanos;
        private long lastNanos = FIRST_GUESS_NANOS;

        private volatile boolean hasBegun;
        private volatile long begunNanos = clock.nanoTime();
        private int unfinished;
        private long idleSinceNanos = clock.nanoTime();

        Series(Due due) {
            this.due = due;
        }

        boolean hasBegun() {
            return hasBegun;
        }

        long begunNanos() {
            return begunNanos;
        }

        /** About how many jobs are ahead of its next slice. */
        int place() {
            synchronized (TimeSlices.this) {
                return queue.placeOf(this);
            }
        }

        /** How long it has had no slice queued or running. */
        long idleNanos() {
            synchronized (TimeSlices.this) {
                return unfinished > 0 ? 0 : clock.nanoTime() - idleSinceNanos;
            }
        }

        @Override
        public void execute(Runnable slice) {
            synchronized (TimeSlices.this) {
                slices.add(slice);
                unfinished++;
                requeue();
            }
            threads.execute(TimeSlices.this::runNext);
        }

        void moveTo(Due sooner) {
            synchronized (TimeSlices.this) {
                due = sooner;
                requeue();
            }
        }

        private void requeue() {
            if (!slices.isEmpty()) {
                queue.add(
                        this,
                        due.plus(Duration.ofNanos(Math.max(0, spentNanos - ORDINARY_NANOS))),
                        lastNanos / TURN_NANOS);
            }
        }
    }

    synchronized boolean hasQueue() {
        return !queue.isEmpty();
    }

    private void runNext() {
        long start = clock.nanoTime();
        Series job;
        Runnable slice;
        synchronized (this) {
            job = queue.take(start);
            slice = job.slices.remove();
            if (!job.hasBegun) {
                job.begunNanos = start;
                job.hasBegun = true;
            }
            job.requeue();
        }
        slice.run();
        synchronized (this) {
            job.unfinished--;
            job.idleSinceNanos = clock.nanoTime();
            job.lastNanos = job.idleSinceNanos - start;
            job.spentNanos += job.lastNanos;
            job.requeue();
        }
    }
}
