package io.tidewater.core.cluster;

import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Measures the load that would keep all of a node's cores busy. It has a long memory, so that noise moves no shard. */
public final class Capacity {
    private static final long SAMPLE_NANOS = 1_000_000_000;
    private static final double MEMORY_SAMPLES = 20;

    /** A shard's load is a mean with a memory of 10 s, so it lags the CPU until it has been steady for a while. */
    private static final double MOST_CHANGE = 0.06;

    private static final int LEAST_SAMPLES = 10;

    private final LongSupplier busyNanos;
    private long sampledNanos;
    private long lastBusyNanos;
    private long lastLoad;
    private int samples;
    private double loads;
    private double shares;

    /** {@code busyNanos} tells how long the average core has been busy. */
    public Capacity(LongSupplier busyNanos, long nowNanos) {
        this.busyNanos = busyNanos;
        this.sampledNanos = nowNanos;
    }

    /** A second is not {@code typical} during a burst or a takeover, which take CPU that is no part of the load. */
    public void observe(long nowNanos, long load, boolean typical) {
        long elapsed = nowNanos - sampledNanos;
        if (elapsed < SAMPLE_NANOS) {
            return;
        }
        long busy = busyNanos.getAsLong();
        boolean steady = Math.abs(load - lastLoad) <= load * MOST_CHANGE;
        if (typical && steady && load >= Placement.BUSY_NODE && busy > lastBusyNanos) {
            loads += (double) load - loads / MEMORY_SAMPLES;
            shares += (double) (busy - lastBusyNanos) / elapsed - shares / MEMORY_SAMPLES;
            samples = Math.min(samples + 1, LEAST_SAMPLES);
        }
        sampledNanos = nowNanos;
        lastBusyNanos = busy;
        lastLoad = load;
    }

    /** In the unit of a shard's load; absent until the node has been busy for a while. */
    public @Nullable Long estimate() {
        return samples < LEAST_SAMPLES ? null : Math.round(loads / shares);
    }
}
