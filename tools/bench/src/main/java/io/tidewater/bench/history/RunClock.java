package io.tidewater.bench.history;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.locks.LockSupport;

/**
 * Microseconds since time 0. {@link System#nanoTime} reads one monotonic clock for the whole machine, so processes that
 * share an origin agree on the order of events exactly.
 */
public record RunClock(long originNanos) {
    public static RunClock startingIn(Duration delay) {
        return new RunClock(System.nanoTime() + delay.toNanos());
    }

    /** The wall clock is read once, so a later step in it changes nothing. */
    public static RunClock startingAt(Instant start) {
        return startingIn(Duration.between(Instant.now(), start));
    }

    public long micros() {
        return Math.floorDiv(System.nanoTime() - originNanos, 1000);
    }

    public Duration until(long micros) {
        return Duration.ofNanos(Math.max(0, micros - micros()) * 1000);
    }

    public void sleepUntil(long micros) throws InterruptedException {
        for (long left = micros - micros(); left > 0; left = micros - micros()) {
            LockSupport.parkNanos(left * 1000);
            if (Thread.interrupted()) {
                throw new InterruptedException();
            }
        }
    }
}
