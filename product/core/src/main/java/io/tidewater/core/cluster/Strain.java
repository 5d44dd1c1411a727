package io.tidewater.core.cluster;

import io.tidewater.api.cluster.NodeStatus;
import java.time.Duration;
import java.util.List;

/**
 * Whether this node cannot keep up while most of its peers can, as when its link to the store is slow. Loads do not show
 * that: they count what was stored, so the further a node falls behind, the lighter it looks.
 */
public final class Strain {
    private final long lastingNanos;
    private boolean strained;
    private long aloneSinceNanos;

    public Strain(Duration lasting, long nowNanos) {
        this.lastingNanos = lasting.toNanos();
        this.aloneSinceNanos = nowNanos;
    }

    /**
     * Takes one look.
     *
     * @param behind the share of this node's logs that are behind
     * @param peers the other nodes that can take shards. One that is strained says that it is not steady
     * @param storeAnswers false while a bucket is silent, which is for {@link BucketWatch} to judge
     */
    public void observe(long nowNanos, double behind, List<NodeStatus> peers, boolean storeAnswers) {
        strained = behind > 0.5;
        if (!strained
                || !storeAnswers
                || 2 * peers.stream().filter(NodeStatus::steady).count() <= peers.size()) {
            aloneSinceNanos = nowNanos;
        }
    }

    /** A node that is strained must be given no shard, whatever its load. */
    public boolean isStrained() {
        return strained;
    }

    public boolean needsRelief(long nowNanos) {
        return nowNanos - aloneSinceNanos > lastingNanos;
    }

    /** What remains gets as long again to catch up. */
    public void relieved(long nowNanos) {
        aloneSinceNanos = nowNanos;
    }
}
