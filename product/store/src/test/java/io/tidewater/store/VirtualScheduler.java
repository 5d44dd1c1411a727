package io.tidewater.store;

import io.tidewater.api.time.Scheduler;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** Time that passes only when a test says so. */
final class VirtualScheduler implements Scheduler {
    private record Task(long dueNanos, long order, CompletableFuture<Void> cancelled, Runnable work) {}

    private final PriorityQueue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::order));
    private final RandomGenerator random;
    private long nowNanos;
    private long scheduled;

    VirtualScheduler(long seed) {
        random = new Random(seed);
    }

    void advance(Duration time) {
        await(sleep(time));
    }

    <T> T await(CompletableFuture<T> future) {
        while (!future.isDone()) {
            Task task = tasks.remove();
            if (!task.cancelled().isDone()) {
                nowNanos = task.dueNanos();
                task.work().run();
            }
        }
        return future.join();
    }

    Duration elapsed() {
        return Duration.ofNanos(nowNanos);
    }

    @Override
    public Timer schedule(Duration delay, Runnable work) {
        var task = new Task(nowNanos + delay.toNanos(), scheduled++, new CompletableFuture<>(), work);
        tasks.add(task);
        return () -> task.cancelled().complete(null);
    }

    @Override
    public void execute(Runnable work) {
        schedule(Duration.ZERO, work);
    }

    @Override
    public long nanoTime() {
        return nowNanos;
    }

    @Override
    public long wallMillis() {
        return elapsed().toMillis();
    }

    @Override
    public RandomGenerator random() {
        return random;
    }
}
