package io.tidewater.core.workers;

import io.tidewater.core.runtime.Environment;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * Where packs and passes compute. They yield to appends, so a flood, which gets only the memory that they free, gets only the time
 * that other tables leave. Once most tables wait, they run at the appends' own priority, on other threads, since a thread
 * cannot raise its priority again. Thread-safe.
 */
public final class PriorityExecutor implements Executor {
    private final Environment env;
    private final BooleanSupplier memoryIsWanted;
    private final Queue<Runnable> queued = new ArrayDeque<>();
    private int running;

    public PriorityExecutor(Environment env, BooleanSupplier memoryIsWanted) {
        this.env = env;
        this.memoryIsWanted = memoryIsWanted;
    }

    @Override
    public void execute(Runnable slice) {
        if (!memoryIsWanted.getAsBoolean()) {
            env.workers().execute(slice);
            return;
        }
        synchronized (this) {
            queued.add(slice);
        }
        startNext();
    }

    /** One for each core at most, so that a log object still finds a thread free. */
    private void startNext() {
        Runnable slice;
        synchronized (this) {
            if (running >= env.cores() || queued.isEmpty()) {
                return;
            }
            running++;
            slice = queued.remove();
        }
        env.background().execute(() -> {
            slice.run();
            synchronized (this) {
                running--;
            }
            startNext();
        });
    }
}
