package io.tidewater.core.node;

import io.tidewater.api.time.Futures;
import io.tidewater.api.time.Scheduler;
import io.tidewater.core.control.Directory;
import io.tidewater.core.control.Membership;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.ShardMap;
import io.tidewater.core.runtime.Timing;
import io.tidewater.core.shard.Shard;
import io.tidewater.store.ObjectStore;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Takes the shards that have lost their owner and fall to this node, and lets go of those that it has lost. */
final class Succession {
    /** After every node has died they come back within about this many failure timeouts of each other. */
    private static final int TIMEOUTS_TO_REASSEMBLE = 3;

    private final CompletableFuture<Void> recovered = Futures.pending();
    private final Scheduler loop;
    private final Duration timeout;
    private final ShardMap map;
    private final Membership membership;
    private final Directory directory;
    private final Claims claims;
    private final Rescues rescues;
    private List<String> formerShards = List.of();

    Succession(
            Scheduler loop,
            Duration timeout,
            ShardMap map,
            Membership membership,
            Directory directory,
            Claims claims,
            ObjectStore store) {
        this.loop = loop;
        this.timeout = timeout;
        this.map = map;
        this.membership = membership;
        this.directory = directory;
        this.claims = claims;
        this.rescues = new Rescues(claims, store, loop, new Timing(timeout));
    }

    /**
     * A node that died with shards takes those back, if nobody has, and leaves the others to their owners for a moment.
     * Otherwise the first node up after a power cut would replay every shard, and then hand most of them on.
     */
    void start() {
        formerShards = membership.formerShards();
        formerShards.forEach(map::learn);
        if (formerShards.isEmpty()) {
            recovered.complete(null);
        } else {
            directory.awaitOwners(timeout.multipliedBy(TIMEOUTS_TO_REASSEMBLE));
            loop.schedule(new Timing(timeout).recovery(), () -> recovered.complete(null));
        }
    }

    CompletableFuture<Void> recovered() {
        return recovered;
    }

    /** An owner that hears of a later claim need not wait for its next write to tell its clients. */
    void closeSuperseded() {
        for (Shard shard : claims.served()) {
            ShardId id = shard.id();
            Directory.Holder holder = directory.holderOf(id);
            if (map.isSplit(id)) {
                shard.close("another node has split it, or a loss has undone the split that made it");
            } else if (holder != null && holder.shard().epoch() > shard.epoch()) {
                shard.close(holder.node().address() + " has claimed it");
            }
        }
    }

    void abandonAll(String why) {
        claims.served().forEach(shard -> shard.close(why));
    }

    /** If the node whose turn it is does not act, the others step in one after another, the steady first. */
    void takeOrphans(ClusterView survey) {
        String address = survey.self().address();
        int rank = survey.placement().able().stream()
                .sorted(Comparator.comparing(node -> !node.steady()))
                .toList()
                .indexOf(survey.self());
        for (Directory.Orphan orphan : directory.orphans()) {
            boolean myTurn = orphan.taker().equals(address)
                    ? !orphan.overdue().isNegative()
                    : rank >= 0 && orphan.overdue().compareTo(timeout.multipliedBy(2L + rank)) > 0;
            Directory.Holder holder = directory.holderOf(orphan.shard());
            if (formerShards.contains(orphan.shard().name()) || (myTurn && holder == null)) {
                claims.take(orphan.shard());
            } else if (myTurn && holder != null) {
                rescues.take(orphan.shard(), holder.node().address());
            }
        }
        formerShards = List.of();
        if (claims.isQuiet()) {
            recovered.complete(null);
        }
    }
}
