package io.tidewater.core.shard.ingest;

import io.tidewater.api.time.Scheduler;

/**
 * What writers ask of a shard, counted as appends arrive, whether or not they are stored. Runs on the loop, and costs an
 * append a few additions.
 */
public final class OfferedLoad {
    /** An append costs a node as much as this many more bytes would. */
    private static final int APPEND_COST_BYTES = 6000;

    private static final double NOW_SECONDS = 5;

    /** Long enough that writers who catch up after a stall do not look like a new load. */
    private static final double RECENT_SECONDS = 30;

    /** A peak is remembered for minutes, so that a load that comes and goes moves shards once and not each time. */
    private static final double PEAK_SECONDS = 300;

    /** A tablet that has seven eighths of the bytes leads the others together by three quarters. */
    private static final double INDIVISIBLE_LEAD = 0.75;

    private final Scheduler loop;
    private long agedNanos;
    private double recentBytes;
    private double nowBytes;
    private double nowRows;
    private double peak;
    private long countedCost;

    // A weighted Boyer-Moore vote, which finds a dominant tablet without a counter for each.
    private long leader;
    private double lead;

    public OfferedLoad(Scheduler loop) {
        this.loop = loop;
        this.agedNanos = loop.nanoTime();
    }

    /** Starts from what the last owner said, so that a new one does not draw more shards to itself by seeming idle. */
    public void inherit(long load) {
        peak = Math.max(peak, (double) load);
    }

    /** Counts an append to the tablet at this position of the hash space. */
    public void offered(long position, int bytes) {
        long counted = Math.min(countedCost, costOf(bytes));
        countedCost -= counted;
        long cost = costOf(bytes) - counted;
        recentBytes += (double) cost;
        nowBytes += (double) cost;
        lead += (double) (position == leader ? cost : -cost);
        if (lead < 0) {
            leader = position;
            lead = -lead;
        }
    }

    /** An append that was counted while it waited at the port is about to arrive. */
    void countedAlready(int bytes) {
        countedCost += costOf(bytes);
    }

    private static long costOf(int bytes) {
        return (long) bytes + APPEND_COST_BYTES;
    }

    public void stored(int rows) {
        nowRows += rows;
    }

    /** In bytes a second: the recent rate, or a fading earlier one that was higher. */
    public long load() {
        age();
        return (long) peak;
    }

    /** The rate of the last few seconds. */
    public long loadNow() {
        age();
        return (long) (nowBytes / NOW_SECONDS);
    }

    public long rowsPerSecond() {
        age();
        return (long) (nowRows / NOW_SECONDS);
    }

    /** Whether a split could spread the load: it is still there, and is not nearly all one tablet's. */
    public boolean isDivisible() {
        age();
        return recentBytes / RECENT_SECONDS > peak / 2 && lead < recentBytes * INDIVISIBLE_LEAD;
    }

    private void age() {
        double seconds = (loop.nanoTime() - agedNanos) / 1e9;
        agedNanos = loop.nanoTime();
        double kept = StrictMath.exp(-seconds / RECENT_SECONDS);
        recentBytes *= kept;
        double keptNow = StrictMath.exp(-seconds / NOW_SECONDS);
        nowBytes *= keptNow;
        nowRows *= keptNow;
        lead *= kept;
        peak = Math.max(recentBytes / RECENT_SECONDS, peak * StrictMath.exp(-seconds / PEAK_SECONDS));
    }
}
