package io.tidewater.api.time;

import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.function.Consumer;

/** A {@link Scheduler} on one daemon thread of its own. */
public final class ThreadScheduler extends ExecutorScheduler implements AutoCloseable {
    public ThreadScheduler(String threadName, Consumer<Throwable> onUncaught) {
        super(oneThread(threadName), onUncaught);
    }

    private static ScheduledThreadPoolExecutor oneThread(String name) {
        var executor = new ScheduledThreadPoolExecutor(1, task -> {
            var thread = new Thread(task, name);
            thread.setDaemon(true);
            return thread;
        });
        executor.setRemoveOnCancelPolicy(true);
        return executor;
    }

    /** Drops every task that has not started, and any that is submitted later. */
    @Override
    public void close() {
        executor.shutdownNow();
    }
}
