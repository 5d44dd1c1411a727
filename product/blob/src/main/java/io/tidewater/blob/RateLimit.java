package io.tidewater.blob;

/** A token bucket that holds one second's worth. */
final class RateLimit {
    private final double perSecond;
    private double tokens;
    private long lastNanos;

    RateLimit(double perSecond, long nowNanos) {
        this.perSecond = perSecond;
        this.tokens = perSecond;
        this.lastNanos = nowNanos;
    }

    synchronized boolean tryTake(int count, long nowNanos) {
        if (nowNanos > lastNanos) {
            tokens = Math.min(perSecond, tokens + (nowNanos - lastNanos) * perSecond / 1e9);
            lastNanos = nowNanos;
        }
        if (tokens < count) {
            return false;
        }
        tokens -= count;
        return true;
    }
}
