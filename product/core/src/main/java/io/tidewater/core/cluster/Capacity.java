package io.tidewater.core.cluster;

import io.tidewater.api.cluster.NodeStatus.ShardStatus;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the load that would keep all of a node's cores busy: its load now, over the share of them that it has been
 * using. Load counts what was stored, so a node that is falling behind has less of it, and must not look less busy.
 */
public final class Capacity {
    private static final long SAMPLE_NANOS = 1_000_000_000;
    private static final int MEMORY_SAMPLES = 15;
    private static final int LEAST_SAMPLES = 5;

    private final LongSupplier busyNanos;
    private long sampledNanos;
    private long lastBusyNanos;
    private List<String> shards = List.of();
    private long load;
    private int samples;
    private double share;

    /** {@code busyNanos} tells how long the average core has been busy. */
    public Capacity(LongSupplier busyNanos, long nowNanos) {
        this.busyNanos = busyNanos;
        this.sampledNanos = nowNanos;
    }

    /**
     * Notes the shards' load, and once a second how busy the node was.
     *
     * @param behind the share of the logs that are behind. Such a node is full, though it may wait for the network with
     *     idle cores
     * @param typical false during a burst or a takeover, which take CPU that is no part of the load
     */
    public void observe(long nowNanos, List<ShardStatus> held, double behind, boolean typical) {
        List<ShardStatus> served = held.stream().filter(ShardStatus::serving).toList();
        List<String> ids = served.stream().map(ShardStatus::id).toList();
        long newLoad = served.stream().mapToLong(ShardStatus::load).sum();
        if (newLoad < Placement.BUSY_NODE) {
            samples = 0;
        } else if (samples > 0 && !ids.equals(shards)) {
            // Or a node that has given a shard away would look as busy as before, and give another.
            share *= (double) newLoad / load;
        }
        shards = ids;
        load = newLoad;
        if (nowNanos - sampledNanos >= SAMPLE_NANOS) {
            sample(nowNanos, behind, typical);
        }
    }

    /** In the unit of a shard's load; absent unless the node has been busy for some seconds. */
    public @Nullable Long estimate() {
        return samples < LEAST_SAMPLES ? null : Math.round(load / share);
    }

    private void sample(long nowNanos, double behind, boolean typical) {
        long busy = busyNanos.getAsLong();
        if (typical && load >= Placement.BUSY_NODE && busy > lastBusyNanos) {
            samples = Math.min(samples + 1, MEMORY_SAMPLES);
            double used = (double) (busy - lastBusyNanos) / (nowNanos - sampledNanos);
            share += (used + (1 - used) * behind - share) / samples;
        }
        sampledNanos = nowNanos;
        lastBusyNanos = busy;
    }
}
