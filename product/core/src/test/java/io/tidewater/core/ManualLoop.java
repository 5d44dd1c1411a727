package io.tidewater.core;

import io.tidewater.api.time.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.random.RandomGenerator;

/** Runs nothing by itself. A timer moves the clock on when a test runs it. */
public final class ManualLoop implements Scheduler {
    public final Deque<Runnable> tasks = new ArrayDeque<>();
    public long nanos;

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
        tasks.add(() -> {
            nanos += delay.toNanos();
            task.run();
        });
        return () -> {};
    }
}
