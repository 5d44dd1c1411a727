package io.tidewater.server.threads;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Keeps a share of one core for work that otherwise runs at a low priority. On full cores the kernel gives such work a few percent,
 * and a thread cannot take its priority back. So once that has lasted longer than a burst, some tasks go to a thread of normal
 * priority. The tasks must not block. Thread-safe.
 */
final class Floor implements Executor {
    private static final int SHARE_DIVISOR = 5;
    private static final long MOST_SAVED_NANOS = Duration.ofMillis(200).toNanos();

    /** Time that tasks have stood without a core is forgotten at half speed, so it takes twice this long to get here. */
    private static final long STARVED_NANOS = Duration.ofSeconds(3).toNanos();

    private final Executor low;
    private final Executor normal;
    private final LongSupplier clock;
    private final LongSupplier threadTime;
    private long lookedNanos;
    private long stoodNanos;
    private long savedNanos;
    private boolean isNormalBusy;

    /** @param threadTime the processor time of the calling thread, in nanoseconds like the clock */
    Floor(Executor low, Executor normal, LongSupplier clock, LongSupplier threadTime) {
        this.low = low;
        this.normal = normal;
        this.clock = clock;
        this.threadTime = threadTime;
        this.lookedNanos = clock.getAsLong();
    }

    @Override
    public void execute(Runnable task) {
        boolean isRaised = takeNormal();
        (isRaised ? normal : low).execute(() -> {
            long began = clock.getAsLong();
            long usedBefore = threadTime.getAsLong();
            task.run();
            long used = threadTime.getAsLong() - usedBefore;
            ended(isRaised, used, clock.getAsLong() - began - used);
        });
    }

    private synchronized boolean takeNormal() {
        passTime();
        boolean takes = !isNormalBusy && stoodNanos > STARVED_NANOS && savedNanos > 0;
        isNormalBusy |= takes;
        return takes;
    }

    private synchronized void ended(boolean wasRaised, long used, long stood) {
        // Before time passes, since the task's own time is part of that.
        stoodNanos += stood;
        passTime();
        if (wasRaised) {
            isNormalBusy = false;
            savedNanos -= used;
        }
    }

    private void passTime() {
        long passed = clock.getAsLong() - lookedNanos;
        lookedNanos += passed;
        stoodNanos = Math.clamp(stoodNanos - passed / 2, 0, 2 * STARVED_NANOS);
        savedNanos = Math.min(MOST_SAVED_NANOS, savedNanos + passed / SHARE_DIVISOR);
    }
}
