package io.tidewater.api.time;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A {@link Scheduler} on one daemon thread of its own, with the machine's clocks. */
public final class ThreadScheduler implements Scheduler, AutoCloseable {
    private final ScheduledThreadPoolExecutor executor;
    private final Consumer<Throwable> onUncaught;

    // Table ids and writer ids are drawn from it, so two processes must never share a sequence.
    private final RandomGenerator random = new SecureRandom();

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
    public ThreadScheduler(String threadName, Consumer<Throwable> onUncaught) {
        this.onUncaught = onUncaught;
        this.executor = new ScheduledThreadPoolExecutor(
                1,
                task -> {
                    var thread = new LoopThread(task, threadName);
                    thread.setDaemon(true);
                    return thread;
                },
                new ThreadPoolExecutor.DiscardPolicy());
        executor.setRemoveOnCancelPolicy(true);
    }

    @Override
    public void execute(Runnable task) {
        executor.execute(guarded(task));
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
        var scheduled = executor.schedule(guarded(task), TimeUnit.NANOSECONDS.convert(delay), TimeUnit.NANOSECONDS);
        return () -> scheduled.cancel(false);
    }

    private Runnable guarded(Runnable task) {
        return () -> {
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

    /** Drops every task that has not started, and any that is submitted later. */
    @Override
    public void close() {
        executor.shutdownNow();
    }
}
