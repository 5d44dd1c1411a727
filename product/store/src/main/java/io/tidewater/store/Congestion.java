package io.tidewater.store;

import java.time.Duration;

/**
 * Tells a file that has stalled alone from one that shares a narrow link, by how the other files that go to one bucket, or come from it, are
 * doing. A second copy rescues the first kind, and only takes bandwidth from the second. Runs on the scheduler.
 * See journal/decisions/store/a-narrow-store.md.
 */
final class Congestion {
    /** A copy of anything smaller costs little, and its fate says little about the link. */
    static final long LEAST_BYTES = 32 << 10;

    /** On a narrow link the bytes keep moving. The kernel is asked about them only after a second. */
    static final Duration STANDSTILL = Duration.ofSeconds(2);

    private static final long LATE_NANOS = Duration.ofMillis(500).toNanos();

    private int underWay;
    private long answersOnTime;
    private boolean lastWasLate;

    void begin() {
        underWay++;
    }

    void end() {
        underWay--;
    }

    /** @param hedgeDelay how long an attempt of that size may take before it is due for a copy */
    void answered(long tookNanos, Duration hedgeDelay) {
        answersOnTime += tookNanos < hedgeDelay.toNanos() ? 1 : 0;
        lastWasLate = tookNanos > Math.max(LATE_NANOS, hedgeDelay.toNanos());
    }

    /** The present moment, for {@link #holdsUpOthers}. */
    long mark() {
        return answersOnTime;
    }

    /** For a file that is overdue: whether more others are waiting, or have just come late, than have come on time since the mark. */
    boolean holdsUpOthers(long mark) {
        return underWay - 1 + (lastWasLate ? 1 : 0) > answersOnTime - mark;
    }
}
