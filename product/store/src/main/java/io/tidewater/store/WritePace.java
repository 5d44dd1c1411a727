package io.tidewater.store;

import io.tidewater.api.time.Scheduler;
import java.time.Duration;
import java.util.Optional;

/**
 * How long one bucket's writes have lately taken: the time spent waiting for them, over the number that succeeded. So a
 * write counts while it is still under way, and one stall among many quick writes counts for little. Thread-safe.
 */
final class WritePace {
    /** What happened this long ago has about a third of its weight left. */
    private static final double MEMORY_NANOS = (double) Duration.ofSeconds(2).toNanos();

    private static final long FORGOTTEN_NANOS = Duration.ofSeconds(10).toNanos();

    /** A sound connection carries this much in about a round trip, so a larger write counts as several. */
    private static final double BYTES_A_WRITE = 2 << 20;

    private final Scheduler clock;
    private int underWay;
    private long countedNanos;
    private double waitedNanos;
    private double writes;
    private double bytes;

    WritePace(Scheduler clock) {
        this.clock = clock;
        this.countedNanos = clock.nanoTime() - FORGOTTEN_NANOS;
    }

    synchronized void begin() {
        count();
        underWay++;
    }

    synchronized void end(boolean stored, long sizeBytes) {
        count();
        underWay--;
        if (stored) {
            writes += 1 + sizeBytes / BYTES_A_WRITE;
            bytes += (double) sizeBytes;
        }
    }

    /** Nothing if there has been no write of late. */
    synchronized Optional<Duration> delay() {
        if (underWay > 0) {
            count();
        }
        return clock.nanoTime() - countedNanos >= FORGOTTEN_NANOS
                ? Optional.empty()
                : Optional.of(Duration.ofNanos((long) (waitedNanos / Math.max(1, writes))));
    }

    /** About what was stored in the last two seconds. */
    synchronized long recentBytes() {
        return (long) (bytes * weightOf(clock.nanoTime() - countedNanos));
    }

    private void count() {
        long now = clock.nanoTime();
        double left = weightOf(now - countedNanos);
        waitedNanos = waitedNanos * left + underWay * MEMORY_NANOS * (1 - left);
        writes *= left;
        bytes *= left;
        countedNanos = now;
    }

    /** Strict, so that a simulated history is the same on every machine. */
    private static double weightOf(long ageNanos) {
        return StrictMath.exp(-ageNanos / MEMORY_NANOS);
    }
}
