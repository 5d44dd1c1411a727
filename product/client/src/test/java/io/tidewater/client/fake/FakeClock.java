package io.tidewater.client.fake;

import io.tidewater.api.time.Scheduler;
import java.time.Duration;
import java.util.Comparator;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** A scheduler whose time moves only when a test runs it. */
public final class FakeClock implements Scheduler {
    private record Task(long dueNanos, long order, Runnable body) {}

    private final TreeSet<Task> tasks =
            new TreeSet<>(Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::order));
    private final RandomGenerator random;
    private long nanos;
    private long submitted;

    public FakeClock(long seed) {
        random = new SplittableRandom(seed);
    }

    /** Runs whatever falls due within the time, or until the condition holds. */
    public void runUntil(BooleanSupplier condition, Duration limit) {
        long end = nanos + limit.toNanos();
        while (!condition.getAsBoolean()) {
            if (tasks.isEmpty() || tasks.first().dueNanos() > end) {
                nanos = end;
                return;
            }
            Task task = tasks.pollFirst();
            nanos = task.dueNanos();
            task.body().run();
        }
    }

    public void runFor(Duration time) {
        runUntil(() -> false, time);
    }

    public boolean idle() {
        return tasks.isEmpty();
    }

    @Override
    public void execute(Runnable task) {
        schedule(Duration.ZERO, task);
    }

    @Override
    public Timer schedule(Duration delay, Runnable body) {
        var task = new Task(nanos + Math.max(0, delay.toNanos()), submitted++, body);
        tasks.add(task);
        return () -> tasks.remove(task);
    }

    @Override
    public long nanoTime() {
        return nanos;
    }

    @Override
    public long wallMillis() {
        return nanos / 1_000_000;
    }

    @Override
    public RandomGenerator random() {
        return random;
    }
}
