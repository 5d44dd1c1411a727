package io.tidewater.store;

import io.tidewater.api.time.Scheduler;
import java.time.Duration;

/**
 * When some work should be done, and for whom. It only orders work that has to queue: nothing waits for its time.
 *
 * @param nanos on the node's {@link Scheduler#nanoTime} clock
 * @param namespace empty for the node's own work, which serves all
 */
public record Due(long nanos, String namespace) {
    /** Longer than a burst of checkpoints, so that work that nobody waits for lets a whole one pass. */
    public static final Duration UNHURRIED = Duration.ofSeconds(5);

    /** For the node's own work. */
    public static Due in(Duration delay, Scheduler clock) {
        return new Due(clock.nanoTime() + delay.toNanos(), "");
    }

    public Due plus(Duration delay) {
        return new Due(nanos + delay.toNanos(), namespace);
    }

    public boolean isBefore(Due other) {
        return nanos < other.nanos;
    }
}
