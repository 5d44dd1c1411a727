package io.tidewater.simulator.world;

import io.tidewater.api.time.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** One run of a node's or a client's process. All of its code runs through here, so it can be paused and killed. */
public final class Host implements Scheduler {
    /** What a correct clock reads when a run begins. */
    public static final long FIRST_WALL_MILLIS = 1_800_000_000_000L;

    private final World world;
    private final String name;
    private final RandomGenerator random;
    private final long nanoOrigin;
    private final List<Runnable> backlog = new ArrayList<>();
    private long clockErrorMillis;
    private boolean paused;
    private boolean dead;

    public Host(World world, String name) {
        this.world = world;
        this.name = name;
        this.random = world.dice().split();
        // As with System.nanoTime, only differences mean anything, and a reading may be negative.
        this.nanoOrigin = random.nextLong(-1L << 50, 1L << 50);
    }

    public String name() {
        return name;
    }

    public boolean dead() {
        return dead;
    }

    public boolean paused() {
        return paused;
    }

    public void kill() {
        dead = true;
        backlog.clear();
    }

    public void pause() {
        paused = true;
    }

    /** Runs all that fell due meanwhile, in order and ahead of anything new. */
    public void wake() {
        paused = false;
        List<Runnable> due = List.copyOf(backlog);
        backlog.clear();
        due.forEach(this::run);
    }

    public void setClockError(Duration error) {
        clockErrorMillis = error.toMillis();
    }

    /** A thread pool of this process, whose tasks each take their own time and so finish in any order. */
    public Executor pool(Supplier<Duration> taskTime) {
        return task -> schedule(taskTime.get(), task);
    }

    @Override
    public void execute(Runnable task) {
        world.after(Duration.ZERO, () -> run(task));
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
        var alarm = new Alarm(task);
        world.after(delay, () -> run(alarm));
        return alarm;
    }

    private void run(Runnable task) {
        if (dead) {
            return;
        }
        if (paused) {
            backlog.add(task);
        } else {
            world.actAs(name);
            task.run();
        }
    }

    @Override
    public long nanoTime() {
        return nanoOrigin + world.nowNanos();
    }

    @Override
    public long wallMillis() {
        return FIRST_WALL_MILLIS + world.nowNanos() / 1_000_000 + clockErrorMillis;
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public String toString() {
        return name;
    }

    private static final class Alarm implements Timer, Runnable {
        private Runnable task;

        Alarm(Runnable task) {
            this.task = task;
        }

        @Override
        public void run() {
            task.run();
        }

        @Override
        public void cancel() {
            task = () -> {};
        }
    }
}
