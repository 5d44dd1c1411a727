package io.tidewater.api.time;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** A {@link Scheduler} on an executor of one thread, with the machine's clocks. Tasks that come after its end are dropped. */
public class ExecutorScheduler implements Scheduler {
    // Table ids and writer ids are drawn from it, so two processes must never share a sequence.
    private static final RandomGenerator RANDOM = new SecureRandom();

    final ScheduledExecutorService executor;
    private final Consumer<Throwable> onUncaught;

    /** {@code onUncaught} gets whatever a task throws, on the scheduler's thread. Later tasks still run. */
    public ExecutorScheduler(ScheduledExecutorService executor, Consumer<Throwable> onUncaught) {
        this.executor = executor;
        this.onUncaught = onUncaught;
    }

    @Override
    public void execute(Runnable task) {
        try {
            executor.execute(guarded(task));
        } catch (RejectedExecutionException ended) {
            // Whatever the task would have served has ended with the thread.
        }
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
        try {
            var scheduled = executor.schedule(guarded(task), TimeUnit.NANOSECONDS.convert(delay), TimeUnit.NANOSECONDS);
            return () -> scheduled.cancel(false);
        } catch (RejectedExecutionException ended) {
            return () -> {};
        }
    }

    private Runnable guarded(Runnable task) {
        return () -> {
            try {
                task.run();
            } catch (Throwable thrown) {
                onUncaught.accept(thrown);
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
        return RANDOM;
    }
}
