package io.tidewater.server.threads;

import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/**
 * Runs tasks that come close together one after another on one thread. A short task that runs through much code spends
 * nine tenths of its time fetching that code, unless a like one has just run on its core. A lone task starts at once, and
 * no task waits for a long one while a thread is free. Thread-safe.
 */
final class Rounds implements Executor {
    private final Executor threads;
    private final long gapNanos;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isPlanned = new AtomicBoolean();
    private volatile long earliestNanos = System.nanoTime();

    /** @param gap the least time from one round's start to the next's */
    Rounds(Executor threads, Duration gap) {
        this.threads = threads;
        this.gapNanos = gap.toNanos();
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        plan();
    }

    private void plan() {
        if (!isPlanned.getAndSet(true)) {
            threads.execute(this::runRound);
        }
    }

    private void runRound() {
        LockSupport.parkNanos(earliestNanos - System.nanoTime());
        earliestNanos = System.nanoTime() + gapNanos;
        isPlanned.set(false);
        for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
            if (!tasks.isEmpty()) {
                // The next round takes the rest if this task proves long.
                plan();
            }
            task.run();
        }
    }
}
