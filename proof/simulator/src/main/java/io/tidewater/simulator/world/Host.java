package io.tidewater.simulator.world;

import io.tidewater.api.time.Scheduler;
import io.tidewater.core.runtime.ProcessorTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One run of a node's or a client's process. All of its code runs through here, so it can be paused and killed. */
public final class Host implements Scheduler {
    /** What a correct clock reads when a run begins. */
    public static final long FIRST_WALL_MILLIS = 1_800_000_000_000L;

    private final World world;
    private final String name;
    private final RandomGenerator random;
    private long nanoOrigin;
    private final List<Runnable> backlog = new ArrayList<>();
    private final @Nullable Hardware hardware;
    private final @Nullable Processor processor;
    private final @Nullable Scheduler loop;
    private final Wire.Pair link;
    private final Wire.Pair storeLink;
    private long clockErrorMillis;
    private long pausedAtNanos;
    private long stoppedNanos;
    private boolean paused;
    private boolean dead;

    public Host(World world, String name) {
        this(world, name, null);
    }

    public Host(World world, String name, @Nullable Hardware hardware) {
        this.world = world;
        this.name = name;
        this.random = world.dice().split();
        // As with System.nanoTime, only differences mean anything, and a reading may be negative.
        this.nanoOrigin = random.nextLong(-1L << 50, 1L << 50);
        this.hardware = hardware;
        this.processor = hardware == null ? null : new Processor(world, name, hardware);
        this.loop = processor == null ? null : new OwnThread(processor.pool(1, Priority.NORMAL));
        long bytesPerSecond = hardware == null ? Wire.UNLIMITED : hardware.bytesPerSecond();
        this.link = new Wire.Pair(world, bytesPerSecond);
        this.storeLink = new Wire.Pair(world, bytesPerSecond);
    }

    public Optional<Hardware> hardware() {
        return Optional.ofNullable(hardware);
    }

    /** To clients and peers. */
    public Wire.Pair link() {
        return link;
    }

    public Wire.Pair storeLink() {
        return storeLink;
    }

    /** How long its cores have worked, all together. */
    public Duration busy() {
        return processor == null ? Duration.ZERO : processor.busy();
    }

    public ProcessorTime processorTime() {
        return (processor == null ? ProcessorTime.NONE : processor.time()).withStopped(Duration.ofNanos(stoppedNanos));
    }

    /** From now on its cores lose this share of the time for which they have work, as a virtual machine's do on a crowded host. */
    public void withhold(double share) {
        if (processor != null) {
            processor.withhold(share);
        }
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
        if (processor != null) {
            processor.stop();
        }
    }

    public void pause() {
        pausedAtNanos = paused ? pausedAtNanos : world.nowNanos();
        paused = true;
        if (processor != null) {
            processor.stop();
        }
    }

    /** Runs all that fell due meanwhile, in order and ahead of anything new. */
    public void wake() {
        stoppedNanos += paused ? world.nowNanos() - pausedAtNanos : 0;
        paused = false;
        if (processor != null && !dead) {
            processor.resume();
        }
        List<Runnable> due = List.copyOf(backlog);
        backlog.clear();
        due.forEach(this::run);
    }

    /** Its monotonic clock did not count this much of a pause, as that of a suspended machine may not. */
    public void miss(Duration slept) {
        nanoOrigin -= slept.toNanos();
    }

    public void setClockError(Duration error) {
        clockErrorMillis = error.toMillis();
    }

    /**
     * A thread pool of this process. With {@link Hardware} its threads compete for the cores. Without, each task takes
     * {@code taskTime} however many there are, and so they finish in any order.
     */
    public Executor pool(int threads, Priority priority, Supplier<Duration> taskTime) {
        return processor == null ? task -> schedule(taskTime.get(), task) : processor.pool(threads, priority);
    }

    /** Another thread with a queue of its own. Without {@link Hardware} nothing queues, so the host itself serves. */
    public Scheduler newThread() {
        return processor == null ? this : new OwnThread(processor.pool(1, Priority.NORMAL));
    }

    @Override
    public void execute(Runnable task) {
        if (loop == null) {
            world.after(Duration.ZERO, () -> run(task));
        } else {
            loop.execute(task);
        }
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
        if (loop != null) {
            return loop.schedule(delay, task);
        }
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

    private final class OwnThread implements Scheduler {
        private final Executor queue;

        OwnThread(Executor queue) {
            this.queue = queue;
        }

        @Override
        public void execute(Runnable task) {
            queue.execute(task);
        }

        @Override
        public Timer schedule(Duration delay, Runnable task) {
            var alarm = new Alarm(task);
            world.after(delay, () -> {
                if (alarm.task != null) {
                    queue.execute(alarm);
                }
            });
            return alarm;
        }

        @Override
        public long nanoTime() {
            return Host.this.nanoTime();
        }

        @Override
        public long wallMillis() {
            return Host.this.wallMillis();
        }

        @Override
        public RandomGenerator random() {
            return random;
        }
    }

    private static final class Alarm implements Timer, Runnable {
        private @Nullable Runnable task;

        Alarm(Runnable task) {
            this.task = task;
        }

        @Override
        public void run() {
            if (task != null) {
                task.run();
            }
        }

        @Override
        public void cancel() {
            task = null;
        }
    }
}
