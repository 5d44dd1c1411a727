package io.tidewater.core.node;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.core.control.Membership;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.log.Takeover;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Judges the claim that a takeover finds on its shard, by what is known of the claimant. */
record ClaimPolicy(LogRecord.Claim mine, ShardId shard, Membership membership, Duration timeout)
        implements Takeover.Judge {
    @Override
    public Takeover.Verdict judge(LogRecord.@Nullable Claim claim, Duration waited) {
        if (claim == null
                || claim.equals(UpgradeFences.NOBODYS)
                || claim.address().equals(mine.address())
                || membership.isDead(claim.address())) {
            return Takeover.Verdict.DISPLACE;
        }
        NodeStatus claimant = membership.livePeers().stream()
                .filter(peer -> peer.address().equals(claim.address()))
                .findFirst()
                .orElse(null);
        if (claimant == null) {
            return Takeover.Verdict.UNSURE;
        }
        if (!claimant.run().equals(claim.run()) || !claimant.storeReachable()) {
            return Takeover.Verdict.DISPLACE;
        }
        if (claimant.shards().stream().anyMatch(held -> held.id().equals(shard.name()))) {
            return Takeover.Verdict.YIELD;
        }
        // The claim may be newer than the claimant's last status.
        return waited.compareTo(timeout) > 0 ? Takeover.Verdict.DISPLACE : Takeover.Verdict.UNSURE;
    }
}
