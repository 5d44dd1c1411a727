package io.tidewater.core.node;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.time.Scheduler;
import io.tidewater.core.control.Directory;
import io.tidewater.core.control.Membership;
import io.tidewater.core.control.Placement;
import io.tidewater.core.runtime.Timing;
import io.tidewater.core.shard.Shard;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Carries out this node's part of the {@link Placement}: it hands shards over and splits them, one at a time. */
final class Balancer {
    /** A node that is never without queued checkpoints still gives up a shard after this many failure timeouts. */
    private static final int BURST_TIMEOUTS = 8;

    /** A node that is leaving waits this many failure timeouts for its rows to be packed. */
    private static final int PACKING_TIMEOUTS = 4;

    private final Scheduler loop;
    private final Timing timing;
    private final int shardsPerNode;
    private final Membership membership;
    private final Directory directory;
    private final Claims claims;
    private long unhurriedNanos;
    private long nextChangeNanos;
    private @Nullable Long leavingSinceNanos;

    Balancer(
            Scheduler loop,
            Timing timing,
            int shardsPerNode,
            Membership membership,
            Directory directory,
            Claims claims) {
        this.loop = loop;
        this.timing = timing;
        this.shardsPerNode = shardsPerNode;
        this.membership = membership;
        this.directory = directory;
        this.claims = claims;
        this.unhurriedNanos = loop.nanoTime();
        this.nextChangeNanos = loop.nanoTime();
    }

    /** Gives true if there is a change to make that must wait, and should be looked at again at the next tick. */
    boolean rebalance(ClusterView survey, boolean full) {
        long now = loop.nanoTime();
        if (survey.self().pool().triggered() == 0) {
            unhurriedNanos = now;
        } else if (now - unhurriedNanos < timing.failureTimeout().toNanos() * BURST_TIMEOUTS) {
            // The rows that the checkpoints need are cached here.
            return false;
        }
        if (!claims.isQuiet() || !directory.orphans().isEmpty()) {
            // Long enough for the news of the last change to arrive.
            nextChangeNanos = now + timing.tick().multipliedBy(2).toNanos();
        }
        if (now - nextChangeNanos < 0) {
            return true;
        }
        for (Placement.Move move : survey.placement().moves()) {
            if (move.from().equals(survey.self().address())
                    && membership.reaches(move.to().address())) {
                claims.served(move.shard())
                        .filter(shard -> full || shard.shortenLog())
                        .filter(_ ->
                                move.to().shards().stream().allMatch(held -> held.serving() || held.problem() != null))
                        .filter(_ -> membership.confirms(move.to().address()))
                        .ifPresent(shard -> claims.handOver(shard, move.to(), full));
                return true;
            }
        }
        return directory.allServed() && splitOne(survey);
    }

    private boolean splitOne(ClusterView survey) {
        List<Shard> wanted = survey.placement().splits(shardsPerNode).stream()
                .filter(split -> split.owner().equals(survey.self().address()))
                .flatMap(split ->
                        claims.served(split.shard()).filter(shard -> !split.forLoad() || shard.isDivisible()).stream())
                .filter(shard -> shard.id().canSplit())
                .toList();
        wanted.stream().filter(Shard::shortenLog).findFirst().ifPresent(Shard::split);
        return !wanted.isEmpty();
    }

    /** Hands every shard over. Gives true once none is left, or no node is left to take one. */
    boolean evacuate(ClusterView survey) {
        List<NodeStatus> takers = survey.placement().able().stream()
                .filter(peer -> membership.reaches(peer.address()))
                .toList();
        if (takers.isEmpty()
                || !survey.self().storeReachable()
                || (claims.isQuiet() && claims.served().isEmpty())) {
            return true;
        }
        if (leavingSinceNanos == null) {
            leavingSinceNanos = loop.nanoTime();
        }
        boolean overdue =
                loop.nanoTime() - leavingSinceNanos > timing.failureTimeout().toNanos() * PACKING_TIMEOUTS;
        for (Placement.Move move : survey.placement().evacuate(survey.self(), takers)) {
            claims.served(move.shard())
                    .filter(shard -> overdue || shard.shortenLog())
                    .filter(_ -> membership.confirms(move.to().address()))
                    .ifPresent(shard -> claims.handOver(shard, move.to(), false));
        }
        return false;
    }
}
