package io.tidewater.core.shard;

import io.tidewater.api.time.Scheduler;
import io.tidewater.core.layout.ShardId;
import java.time.Duration;

/**
 * What writers ask of a shard, counted as appends arrive, whether or not they are stored. Runs on the loop, and costs an
 * append a few additions.
 */
public final class OfferedLoad {
    /** Long enough that writers who catch up after a stall do not look like a new load. */
    public static final Duration PERIOD = Duration.ofSeconds(30);

    /** An append costs a node as much as this many more bytes would. */
    private static final int APPEND_COST_BYTES = 6000;

    /** One log carries about this many bytes a second, with one write at a time. */
    private static final long LOG_BYTES_A_SECOND = 60_000_000;

    private static final double NOW_SECONDS = 5;

    /** A tablet that has three quarters of the bytes leads the others together by a half. */
    private static final double INDIVISIBLE_LEAD = 0.5;

    private final Scheduler loop;
    private final long middle;
    private final long cameNanos;
    private long stated;
    private boolean dominated;
    private long periodStartNanos;
    private long periodBytes;
    private long agedNanos;
    private double recentBytes;
    private double recentUpperBytes;
    private double recentLogBytes;
    private double nowBytes;
    private double nowRows;
    private long countedCost;

    // A weighted Boyer-Moore vote, which finds a dominant tablet without a counter for each.
    private long leader;
    private double lead;

    OfferedLoad(Scheduler loop, ShardId shard) {
        this.loop = loop;
        this.middle = shard.children().getLast().start();
        this.cameNanos = loop.nanoTime();
        this.agedNanos = loop.nanoTime();
        this.periodStartNanos = loop.nanoTime();
    }

    /** In bytes a second: the figure that the status gives, and the placement goes by. */
    public long stated() {
        return stated;
    }

    public void state(long load) {
        stated = load;
        dominated = false;
    }

    /** Begins a new period, and gives the rate of the last. The time before the shard came here counts as stated. */
    public long endPeriod() {
        double seconds = (loop.nanoTime() - periodStartNanos) / 1e9;
        double elsewhere = Math.max(0, PERIOD.toSeconds() - seconds);
        long rate = (long) (((double) periodBytes + (double) stated * elsewhere) / (seconds + elsewhere));
        periodStartNanos = loop.nanoTime();
        periodBytes = 0;
        return rate;
    }

    /** Counts an append to the tablet at this position of the hash space. */
    void offered(long position, int bytes) {
        long counted = Math.min(countedCost, costOf(bytes));
        countedCost -= counted;
        long cost = costOf(bytes) - counted;
        periodBytes += cost;
        recentBytes += (double) cost;
        recentUpperBytes += (double) (position < middle ? 0 : cost);
        recentLogBytes += bytes < LargeBatches.LEAST_BYTES && counted == 0 ? bytes : 0;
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

    void stored(int rows) {
        nowRows += rows;
    }

    /** The rate of the last few seconds. */
    public long loadNow() {
        age();
        return (long) (nowBytes / NOW_SECONDS);
    }

    long rowsPerSecond() {
        age();
        return (long) (nowRows / NOW_SECONDS);
    }

    /**
     * Whether a split could spread the load: it has been watched for a while, is still there, and is not mostly one
     * tablet's. That verdict stands until a new load is stated, or chance would sooner or later overturn it.
     */
    public boolean isDivisible() {
        age();
        if (loop.nanoTime() - cameNanos < PERIOD.toNanos() / 3 || recentBytes / PERIOD.toSeconds() <= stated / 5.0) {
            return false;
        }
        dominated |= lead >= recentBytes * INDIVISIBLE_LEAD;
        return !dominated;
    }

    /** Whether a lasting load brings more than one log can carry. Large batches go past the log. */
    public boolean overflowsLog() {
        age();
        return Math.min((double) stated, recentLogBytes / PERIOD.toSeconds()) > LOG_BYTES_A_SECOND;
    }

    /** The part of the stated load that a split would give to the upper child. */
    public long statedOfUpperHalf() {
        return (long) (stated * (recentBytes > 0 ? recentUpperBytes / recentBytes : 0.5));
    }

    private void age() {
        double seconds = (loop.nanoTime() - agedNanos) / 1e9;
        agedNanos = loop.nanoTime();
        double kept = StrictMath.exp(-seconds / PERIOD.toSeconds());
        recentBytes *= kept;
        recentUpperBytes *= kept;
        recentLogBytes *= kept;
        lead *= kept;
        double keptNow = StrictMath.exp(-seconds / NOW_SECONDS);
        nowBytes *= keptNow;
        nowRows *= keptNow;
    }
}
