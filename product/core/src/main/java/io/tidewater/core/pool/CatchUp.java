package io.tidewater.core.pool;

import io.tidewater.core.runtime.Timing;
import java.util.function.LongSupplier;

/**
 * Says whether a node is catching up: it has taken a shard, and has not yet worked off what the shard's writers had waiting.
 * Work that nobody waits for is held back meanwhile. The state draws on an allowance of time, which refills while the state is
 * off. So such work gets half of the time even if shards never stop moving. Runs on the loop, but any thread may ask {@link #isOn}.
 */
public final class CatchUp {
    private final LongSupplier nanoTime;
    private final long calmNanos;
    private final long longestNanos;
    private long leftNanos;
    private long tickedNanos;
    private long behindNanos;
    private volatile boolean on;

    CatchUp(LongSupplier nanoTime, Timing timing) {
        this.nanoTime = nanoTime;
        // A node that is working off a backlog has short lulls too.
        this.calmNanos = timing.failureTimeout().multipliedBy(2).toNanos();
        this.longestNanos = timing.failureTimeout().multipliedBy(25).toNanos();
        this.leftNanos = longestNanos;
        this.tickedNanos = nanoTime.getAsLong();
    }

    /** The node is about to serve a shard that it has taken. */
    public void tookShard() {
        tick(true);
        on = leftNanos > 0;
    }

    /** Told often whether the node is behind: calls queue in it, its writers wait, or another shard is changing hands. */
    public void tick(boolean behind) {
        long now = nanoTime.getAsLong();
        leftNanos = Math.min(longestNanos, leftNanos + (on ? tickedNanos - now : now - tickedNanos));
        tickedNanos = now;
        behindNanos = behind ? now : behindNanos;
        on = on && leftNanos > 0 && now - behindNanos <= calmNanos;
    }

    public boolean isOn() {
        return on;
    }
}
