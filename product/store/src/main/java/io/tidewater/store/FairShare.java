package io.tidewater.store;

import io.tidewater.api.time.Scheduler;

/**
 * A running count of the bytes that one direction of the node's link has surely carried for each attempt under way.
 * Attempts share the link, so on a slow one each takes as long as all together. If they timed out before that and started
 * again, none would ever finish. This serves where no progress can be seen, as behind a proxy that takes a whole body at once.
 */
final class FairShare {
    /** What the link is taken to carry until a transfer shows otherwise: 1 MB a second. */
    private static final double USUAL_BYTES_PER_NANO = 0.001;

    private static final double LEAST_BYTES_PER_NANO = USUAL_BYTES_PER_NANO / 16;
    private static final int STEP = 4;

    /** The fate of anything smaller says little about the link's speed. */
    private static final long TELLING_BYTES = 256 << 10;

    private final Scheduler scheduler;
    private double bytesPerNano = USUAL_BYTES_PER_NANO;
    private long slowedNanos;
    private double bytes;
    private long countedNanos;
    private int attempts;

    FairShare(Scheduler scheduler) {
        this.scheduler = scheduler;
        this.countedNanos = scheduler.nanoTime();
        this.slowedNanos = countedNanos;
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
    void carried(double through, long sizeBytes) {
        count();
        if (sizeBytes >= TELLING_BYTES && through - bytes > sizeBytes - (double) sizeBytes / STEP) {
            bytesPerNano = Math.min(USUAL_BYTES_PER_NANO, bytesPerNano * STEP);
        }
        bytes = Math.max(bytes, through);
    }

    /**
     * An attempt ran out of time while the store answered others. Those that were under way together count once.
     *
     * @return whether the next is given longer
     */
    boolean fellShort(long sentNanos, long sizeBytes) {
        count();
        if (sizeBytes < TELLING_BYTES || sentNanos - slowedNanos < 0 || bytesPerNano <= LEAST_BYTES_PER_NANO) {
            return false;
        }
        bytesPerNano /= STEP;
        slowedNanos = countedNanos;
        return true;
    }

    /** Whether attempts of this size have timed out for lack of bandwidth, of which a second copy would take half. */
    boolean isSlowFor(long sizeBytes) {
        return sizeBytes >= TELLING_BYTES && bytesPerNano < USUAL_BYTES_PER_NANO;
    }

    boolean hasReached(double through) {
        count();
        return bytes >= through;
    }

    private void count() {
        long now = scheduler.nanoTime();
        bytes += (now - countedNanos) * bytesPerNano / Math.max(1, attempts);
        countedNanos = now;
    }
}
