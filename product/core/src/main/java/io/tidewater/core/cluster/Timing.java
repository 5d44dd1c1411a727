package io.tidewater.core.cluster;

import java.time.Duration;

/** The intervals of failure detection, all in proportion to the one setting. They choose when to act (rule R7). */
public record Timing(Duration failureTimeout) {
    /** How often a node looks round, and in a small cluster pings each peer. */
    public Duration tick() {
        return failureTimeout.dividedBy(12);
    }

    /** In a large cluster pings are spread out, so that a node sends a few hundred a second at most. */
    Duration pingInterval(int peers) {
        return tick().multipliedBy(1 + peers / 16);
    }

    /** How much later than in a small cluster a node may notice that a peer has gone quiet. */
    Duration pingLag(int peers) {
        return pingInterval(peers).minus(tick());
    }

    /** With pings unanswered this long, both sides turn to heartbeats. */
    Duration suspicion() {
        return failureTimeout.dividedBy(3);
    }

    /** How long a peer may show no sign of life. The last sign may be a lag old, and it may notice a cut a lag late. */
    Duration silence(int peers) {
        return failureTimeout.plus(pingLag(peers).multipliedBy(2));
    }

    /** While any peer may be relying on it. Every node may be beating this fast at once. */
    Duration quickHeartbeat(int peers) {
        return failureTimeout.dividedBy(6).plus(pingLag(peers).dividedBy(2));
    }

    /** Every node may be reading the same heartbeats, and together they must stay under about 2,000 reads a second. */
    Duration heartbeatReadSpacing(int peers, int watched) {
        return failureTimeout.multipliedBy((long) peers * watched).dividedBy(2400);
    }

    /** Otherwise: three nodes then cost under two cents an hour. */
    Duration slowHeartbeat() {
        return failureTimeout.multipliedBy(5).dividedBy(2);
    }

    Duration discovery() {
        return failureTimeout.multipliedBy(8);
    }

    /** A peer that has never been reached may not know of this node, and so may be beating slowly. */
    Duration strangerTimeout() {
        return slowHeartbeat().plus(failureTimeout.multipliedBy(2));
    }

    /** How long the store may fail a node before others are asked to take its shards. */
    public Duration storeTimeout() {
        return failureTimeout.multipliedBy(5).dividedBy(2);
    }

    /** How long one log write may take before new appends are told to wait, rather than left to queue behind it. */
    public Duration logStall() {
        return storeTimeout().multipliedBy(2);
    }

    /** How long a node may be cut from most peers before it leaves its shards to them. */
    Duration isolation() {
        return failureTimeout.multipliedBy(4);
    }

    /** When a dead node's heartbeat is deleted, and a restart no longer counts as flapping. */
    public Duration oblivion() {
        return failureTimeout.multipliedBy(250);
    }
}
