package io.tidewater.core.runtime;

import io.tidewater.api.time.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** A loop whose time a test moves on, by whole milliseconds. */
public final class ManualLoop implements Scheduler {
    public final TreeMap<Long, List<Runnable>> tasks = new TreeMap<>();
    public long millis;
    public int wakeUps;

    public void advance(long by) {
        long until = millis + by;
        while (!tasks.isEmpty() && tasks.firstKey() <= until) {
            millis = tasks.firstKey();
            wakeUps++;
            List.copyOf(tasks.pollFirstEntry().getValue()).forEach(Runnable::run);
        }
        millis = until;
    }

    @Override
    public void execute(Runnable task) {
        schedule(Duration.ZERO, task);
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
        List<Runnable> due = tasks.computeIfAbsent(millis + delay.toMillis(), _ -> new ArrayList<>());
        due.add(task);
        return () -> due.remove(task);
    }

    @Override
    public long nanoTime() {
        return millis * 1_000_000;
    }

    @Override
    public long wallMillis() {
        return millis;
    }

    @Override
    public RandomGenerator random() {
        return new SplittableRandom(0);
    }
}
