package io.tidewater.store;

import io.tidewater.api.time.Scheduler;

/**
 * A running count of the bytes that one direction of the node's link has surely carried for each attempt under way.
 * Attempts share the link, so on a slow one each takes as long as all together. If they timed out before that and started
 * again, none would ever finish.
 */
final class FairShare {
    /** The slowest link that a node is meant to work on. */
    private static final double LEAST_BYTES_PER_NANO = 0.001;

    private final Scheduler scheduler;
    private double bytes;
    private long countedNanos;
    private int attempts;

    FairShare(Scheduler scheduler) {
        this.scheduler = scheduler;
        this.countedNanos = scheduler.nanoTime();
    }

    /** Gives the count at which this attempt's bytes should have got through. */
    double join(long sizeBytes) {
        count();
        attempts++;
        return bytes + sizeBytes;
    }

    int attempts() {
        return attempts;
    }

    void leave() {
        count();
        attempts--;
    }

    /** An attempt was answered, so the link is at least that fast. */
    void carried(double through) {
        count();
        bytes = Math.max(bytes, through);
    }

    boolean hasReached(double through) {
        count();
        return bytes >= through;
    }

    private void count() {
        long now = scheduler.nanoTime();
        bytes += (now - countedNanos) * LEAST_BYTES_PER_NANO / Math.max(1, attempts);
        countedNanos = now;
    }
}
