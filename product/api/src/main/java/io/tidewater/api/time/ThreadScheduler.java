package io.tidewater.api.time;

import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.function.Consumer;

/** A scheduler on one daemon thread of its own, which ends when it is closed. */
public final class ThreadScheduler extends ExecutorScheduler {
    public ThreadScheduler(String threadName, Consumer<Throwable> onUncaught) {
        super(oneThread(threadName), onUncaught);
    }

    private static ScheduledExecutorService oneThread(String name) {
        var executor = new ScheduledThreadPoolExecutor(1, task -> newThread(task, name));
        executor.setRemoveOnCancelPolicy(true);
        return executor;
    }

    @Override
    public void close() {
        super.close();
        executor.shutdownNow();
    }
}
