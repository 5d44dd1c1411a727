package io.tidewater.protocol.routing;

import java.time.Duration;
import java.util.function.LongSupplier;

/** Allows something a few times at once, and from then on once in each period. For one thread. */
public final class TokenBucket {
    private final int most;
    private final long periodNanos;
    private final LongSupplier nanoTime;
    private long fullAtNanos;

    public TokenBucket(int most, Duration period, LongSupplier nanoTime) {
        this.most = most;
        this.periodNanos = period.toNanos();
        this.nanoTime = nanoTime;
        this.fullAtNanos = nanoTime.getAsLong();
    }

    /** Returns whether there was one to take. */
    public boolean take() {
        boolean left = hasAny();
        if (left) {
            fullAtNanos = (isFull() ? nanoTime.getAsLong() : fullAtNanos) + periodNanos;
        }
        return left;
    }

    void giveBack() {
        fullAtNanos -= periodNanos;
    }

    boolean hasAny() {
        return fullAtNanos - nanoTime.getAsLong() <= (most - 1) * periodNanos;
    }

    boolean isFull() {
        return fullAtNanos - nanoTime.getAsLong() <= 0;
    }
}
