package io.tidewater.core.node;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.time.Scheduler;
import io.tidewater.core.cluster.Directory;
import io.tidewater.core.cluster.Membership;
import io.tidewater.core.cluster.Placement;
import io.tidewater.core.cluster.Timing;
import io.tidewater.core.layout.ShardId;
import io.tidewater.core.shard.Shard;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Carries out this node's part of the {@link Placement}: it hands shards over and splits them, one at a time. */
final class Balancer {
    /** Changes wait up to this many failure timeouts for a burst to end, or for a node that has gone to come back. */
    private static final int PATIENT_TIMEOUTS = 8;

    /** A node that is leaving waits this many failure timeouts for its rows to be packed. */
    private static final int PACKING_TIMEOUTS = 4;

    private final Scheduler loop;
    private final Timing timing;
    private final int shardsPerNode;
    private final Membership membership;
    private final Directory directory;
    private final Claims claims;
    private final StatedLoad stated;
    private int usualNodes;
    private long calmNanos;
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
        this.stated = new StatedLoad(loop);
        this.calmNanos = loop.nanoTime();
        this.nextChangeNanos = loop.nanoTime();
    }

    /** After new loads are stated, nothing moves until those of the farthest nodes can have arrived. */
    void tick(Survey survey) {
        if (stated.tick(claims.served().stream().map(Shard::load).toList())) {
            putOff(timing.farPingInterval(survey.live().size()).plus(timing.tick()));
        }
    }

    private void putOff(Duration wait) {
        nextChangeNanos = loop.nanoTime() + Math.max(nextChangeNanos - loop.nanoTime(), wait.toNanos());
    }

    /** Gives true if there is a change to make that must wait, and should be looked at again at the next tick. */
    boolean rebalance(Survey survey, boolean full) {
        long now = loop.nanoTime();
        int nodes = survey.placement().able().size();
        // A burst needs the rows that are cached here, and what is evened out without a node is undone on its return.
        if (survey.self().pool().triggered() == 0 && nodes >= usualNodes) {
            calmNanos = now;
        } else if (now - calmNanos < timing.failureTimeout().toNanos() * PATIENT_TIMEOUTS) {
            return false;
        }
        usualNodes = nodes;
        if (!claims.isQuiet() || !directory.orphans().isEmpty()) {
            // Long enough for the news of the last change to arrive.
            putOff(timing.tick().multipliedBy(2));
        }
        if (now - nextChangeNanos < 0) {
            return true;
        }
        for (Placement.Move move : survey.placement().moves()) {
            if (move.from().equals(survey.self().address())
                    && membership.reaches(move.to().address())) {
                claims.served(move.shard())
                        .filter(_ -> Placement.isWarmedTo(move.to(), loop.wallMillis()))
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

    private boolean splitOne(Survey survey) {
        Stream<Shard> toPlace = survey.placement().splits(shardsPerNode).stream()
                .filter(split -> split.owner().equals(survey.self().address()))
                .flatMap(
                        split -> claims
                                .served(split.shard())
                                .filter(shard ->
                                        !split.forLoad() || shard.load().isDivisible())
                                .stream());
        Stream<Shard> overflowing = claims.served().stream()
                .filter(shard -> shardsPerNode > 0
                        && shard.load().overflowsLog()
                        && shard.load().isDivisible());
        Optional<Shard> wanted = Stream.concat(toPlace, overflowing)
                .filter(shard -> shard.manifest().shard().canSplit())
                .findFirst();
        wanted.filter(Shard::shortenLog).ifPresent(this::split);
        return wanted.isPresent();
    }

    private void split(Shard shard) {
        List<ShardId> children = shard.manifest().shard().children();
        long upper = shard.load().statedOfUpperHalf();
        directory.expectLoad(children.getFirst(), shard.load().stated() - upper);
        directory.expectLoad(children.getLast(), upper);
        shard.split();
    }

    /** Hands every shard over. Gives true once none is left, or no node is left to take one. */
    boolean evacuate(Survey survey) {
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
        for (Placement.Move move : survey.placement().evacuate(survey.self(), takers, loop.wallMillis())) {
            claims.served(move.shard())
                    .filter(shard -> overdue || shard.shortenLog())
                    .filter(_ -> membership.confirms(move.to().address()))
                    .ifPresent(shard -> claims.handOver(shard, move.to(), false));
        }
        return false;
    }
}
