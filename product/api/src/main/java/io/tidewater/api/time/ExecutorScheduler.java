package io.tidewater.api.time;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A {@link Scheduler} with the machine's clocks, on an executor whose one thread comes from {@link #newThread}. */
public class ExecutorScheduler implements Scheduler, AutoCloseable {
    private final Tasks tasks;
    private final Consumer<Throwable> onUncaught;
    private volatile boolean closed;

    // Table ids and writer ids are drawn from it, so two processes must never share a sequence.
    private final RandomGenerator random = new SecureRandom();

    /** What runs the tasks. Once its thread has ended, it drops them. */
    interface Tasks {
        void execute(Runnable task);

        Timer schedule(long delayNanos, Runnable task);
    }

    static final class LoopThread extends Thread {
        /** What a {@link WatchedFuture}'s step has thrown during the present task. */
        @Nullable
        Error swallowed;

        LoopThread(Runnable task, String name) {
            super(task, name);
        }
    }

    /**
     * {@code onUncaught} gets whatever a task throws, and any {@link Error} that a step of a {@link Futures#pending} future
     * throws, on the scheduler's thread. Later tasks still run.
     */
    public ExecutorScheduler(ScheduledExecutorService executor, Consumer<Throwable> onUncaught) {
        this(tasksOf(executor), onUncaught);
    }

    ExecutorScheduler(Tasks tasks, Consumer<Throwable> onUncaught) {
        this.tasks = tasks;
        this.onUncaught = onUncaught;
    }

    /** A daemon thread on which the errors of futures' steps are noticed. */
    public static Thread newThread(Runnable task, String name) {
        var thread = new LoopThread(task, name);
        thread.setDaemon(true);
        return thread;
    }

    @Override
    public void execute(Runnable task) {
        tasks.execute(guarded(task));
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
        return tasks.schedule(TimeUnit.NANOSECONDS.convert(delay), guarded(task));
    }

    private static Tasks tasksOf(ScheduledExecutorService executor) {
        return new Tasks() {
            @Override
            public void execute(Runnable task) {
                try {
                    executor.execute(task);
                } catch (RejectedExecutionException ended) {
                    // Whatever the task would have served has ended with the thread.
                }
            }

            @Override
            public Timer schedule(long delayNanos, Runnable task) {
                try {
                    var scheduled = executor.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
                    return () -> scheduled.cancel(false);
                } catch (RejectedExecutionException ended) {
                    return () -> {};
                }
            }
        };
    }

    private Runnable guarded(Runnable task) {
        return () -> {
            if (closed) {
                return;
            }
            try {
                task.run();
            } catch (Throwable thrown) {
                onUncaught.accept(thrown);
            }
            if (Thread.currentThread() instanceof LoopThread thread && thread.swallowed != null) {
                Error swallowed = thread.swallowed;
                thread.swallowed = null;
                onUncaught.accept(swallowed);
            }
        };
    }

    @Override
    public long nanoTime() {
        return System.nanoTime();
    }

    @Override
    public long wallMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    /** Drops every task that has not started, and any that is submitted later. The executor stays its owner's. */
    @Override
    public void close() {
        closed = true;
    }
}
