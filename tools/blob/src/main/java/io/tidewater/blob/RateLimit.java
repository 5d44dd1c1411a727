package io.tidewater.blob;

import java.time.Duration;

/** A token bucket. A request that costs more than it holds is admitted when it is full, and leaves it in debt. */
final class RateLimit {
    private final double perSecond;
    private final double capacity;
    private double tokens;
    private long lastNanos;

    /** @param allowance the bucket holds this long's worth */
    RateLimit(double perSecond, Duration allowance, long nowNanos) {
        this.perSecond = perSecond;
        this.capacity = perSecond * allowance.toMillis() / 1000;
        this.tokens = capacity;
        this.lastNanos = nowNanos;
    }

    synchronized boolean tryTake(int count, long nowNanos) {
        if (nowNanos > lastNanos) {
            tokens = Math.min(capacity, tokens + (nowNanos - lastNanos) * perSecond / 1e9);
            lastNanos = nowNanos;
        }
        if (tokens < Math.min(count, capacity)) {
            return false;
        }
        tokens -= count;
        return true;
    }
}
