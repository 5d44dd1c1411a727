package io.tidewater.core.node;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.core.cluster.BucketWatch;
import io.tidewater.core.cluster.Membership;
import io.tidewater.core.cluster.Standing;
import io.tidewater.core.cluster.Timing;
import io.tidewater.core.layout.Envelope;
import io.tidewater.core.record.LogRecord;
import io.tidewater.core.shard.NodeResources;
import io.tidewater.core.shard.Shard;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/** Watches how this node is doing, and words that as the status that its peers hear. Runs on the loop. */
final class Vitals {
    private final LogRecord.Claim mine;
    private final NodeResources node;
    private final Timing timing;
    private final Membership membership;
    private final Claims claims;
    private final Succession succession;
    private final BucketWatch buckets;
    private final Standing standing;
    private final long startedAtMillis;
    private long beat;
    private boolean draining;
    private long othersPositions;

    /** Peers that write nothing are at ease even when the store takes nobody's writes. */
    private boolean othersWroteMeanwhile;

    Vitals(
            LogRecord.Claim mine,
            NodeResources node,
            Timing timing,
            Membership membership,
            Claims claims,
            Succession succession) {
        this.mine = mine;
        this.node = node;
        this.timing = timing;
        this.membership = membership;
        this.claims = claims;
        this.succession = succession;
        this.buckets = new BucketWatch(node.env(), timing, membership);
        this.standing = new Standing(node.env().loop(), timing, node.env().cores());
        this.startedAtMillis = node.env().loop().wallMillis();
    }

    Standing standing() {
        return standing;
    }

    void beginDraining() {
        draining = true;
    }

    boolean isDraining() {
        return draining;
    }

    void tick(Survey survey) {
        buckets.tick();
        List<Shard> served = claims.served();
        Duration delay = membership.lateness().plus(delayOfMostLogs(served));
        long positions = membership.livePeers().stream()
                .flatMap(peer -> peer.shards().stream())
                .mapToLong(NodeStatus.ShardStatus::position)
                .sum();
        boolean waits = standing.isFull() || delay.compareTo(timing.tick().multipliedBy(2)) > 0;
        othersWroteMeanwhile = waits && (othersWroteMeanwhile || positions > othersPositions);
        othersPositions = positions;
        standing.observe(
                delay,
                served.stream().mapToLong(shard -> shard.load().loadNow()).sum(),
                survey.othersCope()
                        && Collections.max(node.env().store().silences()).compareTo(timing.storeTimeout()) < 0,
                membership.isLagging() || node.pool().isInBurst() || !othersWroteMeanwhile);
    }

    NodeStatus status() {
        boolean storeReachable = node.env().store().unreachableFor().compareTo(timing.storeTimeout()) < 0
                && !buckets.lacksWhatAPeerReaches();
        int failing = claims.served().stream().mapToInt(Shard::failingTablets).sum();
        return new NodeStatus(
                mine.address(),
                mine.run(),
                startedAtMillis,
                ++beat,
                standing.isSteady(),
                standing.hasFailedLately(),
                membership.isLagging() || !succession.recovered().isDone(),
                draining || membership.isIsolated(),
                storeReachable,
                standing.capacity(),
                claims.statuses(),
                node.pool().status(failing),
                node.stalls().found(),
                Envelope.FORMAT_VERSION);
    }

    /** One slow log says something about its shard, and most of them about the node. */
    private static Duration delayOfMostLogs(List<Shard> served) {
        return served.stream()
                .map(shard -> shard.log().waitingForStore())
                .sorted()
                .skip(Math.max(0, served.size() - 1) / 2)
                .findFirst()
                .orElse(Duration.ZERO);
    }
}
