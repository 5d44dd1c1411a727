package io.tidewater.api.time;

import java.util.function.Consumer;

/** A scheduler on one daemon thread of its own, which ends when it is closed. */
public final class ThreadScheduler extends ExecutorScheduler {
    private final TaskLoop loop;

    public ThreadScheduler(String threadName, Consumer<Throwable> onUncaught) {
        this(new TaskLoop(threadName), onUncaught);
    }

    private ThreadScheduler(TaskLoop loop, Consumer<Throwable> onUncaught) {
        super(loop, onUncaught);
        this.loop = loop;
    }

    @Override
    public void close() {
        super.close();
        loop.end();
    }
}
