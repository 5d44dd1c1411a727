package io.tidewater.store;

import java.time.Duration;
import java.util.Arrays;

/** Learns how long requests of one purpose and size take, and says when one is slow enough to send again. */
final class Hedging {
    private static final int SAMPLES = 512;
    private static final int SAMPLES_PER_ESTIMATE = 64;
    private static final int SAMPLES_PER_EARLY_ESTIMATE = 16;
    /** Below this, a hedge would be chasing the scheduling noise of our own machine. */
    private static final long SHORTEST_DELAY_NANOS = Duration.ofMillis(20).toNanos();
    /** When everything slows down at once, hedges cannot help: at most one request in ten earns one. */
    private static final double CREDIT_PER_REQUEST = 0.1;

    private static final double MOST_CREDIT = 20;

    /** A large body is more often slow for lack of bandwidth than stalled, and a second copy would halve what it has. */
    private static final double CREDIT_FOR_LARGE = 2;

    /** With only that, chance would often leave a busy log's stalled write without a hedge. So more can be earned, up to this. */
    private static final double MOST_SAVED_BYTES = 16 << 20;

    private static final long LARGE_BYTES = 1 << 20;

    private final double quantile;
    private final double mostCredit;
    private final long[] recentNanos = new long[SAMPLES];
    private long observed;
    private Duration delay;
    private double credit;

    Hedging(double quantile, long sizeBytes) {
        this.quantile = quantile;
        this.mostCredit = Math.clamp(MOST_SAVED_BYTES / Math.max(1, sizeBytes), CREDIT_FOR_LARGE, MOST_CREDIT);
        this.credit = sizeBytes < LARGE_BYTES ? MOST_CREDIT : CREDIT_FOR_LARGE;
        // Until there are samples: several usual round trips, and the transfer at 20 MB/s.
        this.delay = Duration.ofMillis(200 + sizeBytes / 20_000);
    }

    Duration delay() {
        return delay;
    }

    /**
     * Takes the time from first send to answer. A hedge that won shortens that time but leaves it above the delay, so
     * the quantile is still the unhedged one.
     */
    void observe(long nanos) {
        credit = Math.min(mostCredit, credit + CREDIT_PER_REQUEST);
        recentNanos[(int) (observed++ % SAMPLES)] = nanos;
        if (observed % (observed < SAMPLES ? SAMPLES_PER_EARLY_ESTIMATE : SAMPLES_PER_ESTIMATE) == 0) {
            long[] sorted = Arrays.copyOf(recentNanos, (int) Math.min(observed, SAMPLES));
            Arrays.sort(sorted);
            long slow = sorted[(int) (quantile * (sorted.length - 1))];
            delay = Duration.ofNanos(Math.max(SHORTEST_DELAY_NANOS, Math.max(slow, 2 * sorted[sorted.length / 2])));
        }
    }

    boolean trySpend() {
        if (credit < 1) {
            return false;
        }
        credit--;
        return true;
    }
}
