package io.tidewater.core.node;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.time.Futures;
import io.tidewater.api.time.Scheduler;
import io.tidewater.core.control.membership.Membership;
import io.tidewater.core.control.placement.ClusterView;
import io.tidewater.core.control.placement.Placement;
import io.tidewater.core.control.placement.RoutingTable;
import io.tidewater.core.format.ClusterMap;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.ShardMap;
import io.tidewater.core.runtime.Timing;
import io.tidewater.core.shard.Shard;
import io.tidewater.core.workers.WorkerPool;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Decides when this node takes, hands over or splits a shard. It takes those that have lost their owner, and otherwise does as the
 * placer's cluster map says. {@link Claims} carries each step out. Runs on the loop.
 */
final class Mover {

    private final CompletableFuture<Void> recovered = Futures.pending();
    private final Scheduler loop;
    private final Timing timing;
    private final ShardMap map;
    private final Membership membership;
    private final RoutingTable routingTable;
    private final Claims claims;
    private final WorkerPool workers;

    /** Shards that have been packed for their move, and need not be again while they wait for their turn. */
    private final Set<Shard> packed = new HashSet<>();

    private List<String> formerShards = List.of();
    private long burstBeganNanos;
    private long burstEndsNanos;
    private int leftToHandOver = Integer.MAX_VALUE;
    private long stopBeganNanos;
    private long progressedNanos;

    Mover(
            Scheduler loop,
            Timing timing,
            ShardMap map,
            Membership membership,
            RoutingTable routingTable,
            Claims claims,
            WorkerPool workers) {
        this.loop = loop;
        this.timing = timing;
        this.map = map;
        this.membership = membership;
        this.routingTable = routingTable;
        this.claims = claims;
        this.workers = workers;
        this.burstEndsNanos = loop.nanoTime();
    }

    /**
     * A node that died with shards takes those back, if nobody has, and leaves the others to their owners for a moment.
     * Otherwise the first node up after a power cut would replay every shard, and then hand most of them on.
     */
    void start() {
        formerShards = membership.heartbeat().formerShards().getNow(List.of());
        formerShards.forEach(map::learn);
        if (formerShards.isEmpty()) {
            recovered.complete(null);
        } else {
            routingTable.awaitOwners(timing.reassembly());
            loop.schedule(timing.recovery(), () -> recovered.complete(null));
        }
    }

    /** Begins to read those shards' logs while the node is still joining and finding out which of its peers live. */
    void readFormerShards() {
        membership
                .heartbeat()
                .formerShards()
                .thenAccept(shards -> shards.forEach(shard -> {
                    map.learn(shard);
                    claims.prepare(ShardId.parse(shard, map.roots()));
                }));
    }

    CompletableFuture<Void> recovered() {
        return recovered;
    }

    /** An owner that hears of a later claim need not wait for its next write to tell its clients. */
    void closeSuperseded(ClusterView view) {
        for (Shard shard : claims.served()) {
            ClusterView.Holder holder = view.holderOf(shard.id().name());
            if (map.isSplit(shard.id())) {
                shard.close("another node has split it, or a loss has undone the split that made it");
            } else if (holder != null && holder.shard().epoch() > shard.epoch()) {
                shard.close(holder.node().address() + " has claimed it");
            }
        }
    }

    /**
     * If the node whose turn it is does not act, the others step in one after another.
     *
     * @param storeIsSlow for this node too. It then leaves a live holder alone, since its reads would only slow the store further
     */
    void takeOrphans(NodeStatus self, ClusterView view, boolean storeIsSlow) {
        int rank = view.takers().indexOf(self);
        for (RoutingTable.Orphan orphan : routingTable.orphans()) {
            String shard = orphan.shard().name();
            boolean myTurn = orphan.taker().equals(self.address())
                    ? !orphan.overdue().isNegative()
                    : rank >= 0 && orphan.overdue().compareTo(timing.stepIn(rank)) > 0;
            if (formerShards.contains(shard) || (myTurn && (!storeIsSlow || view.holderOf(shard) == null))) {
                claims.take(orphan.shard());
            }
        }
        formerShards = List.of();
        if (claims.isQuiet()) {
            recovered.complete(null);
        }
    }

    /** Gives true if the map asks for something that must wait, and should be looked at again at the next tick. */
    boolean followMap(NodeStatus self, ClusterView view) {
        relieveSlowNodes(self, view);
        noteBursts(view);
        boolean inBurst = yieldsToCheckpoints();
        boolean waiting = false;
        for (Shard shard : claims.served()) {
            Optional<NodeStatus> to = view.destinationOf(new ClusterView.Holder(self, shard.status()));
            ClusterMap.Assignment place = view.placeOf(shard.id().name());
            boolean splits = place != null
                    && place.splits()
                    && shard.id().canSplit()
                    && view.placer().isPresent();
            waiting |= to.isPresent() || splits;
            if (to.isPresent() && view.map().drains(self)) {
                claims.shed(shard, to.get(), () -> routingTable.mayHaveShards(to.get()));
            } else if (to.isPresent() && !inBurst) {
                boolean hurried = shard.waitingForStore().compareTo(timing.suspicion()) > 0 || !self.steady();
                handOver(shard, to.get(), hurried, () -> !yieldsToCheckpoints());
            } else if (splits && !inBurst && claims.isQuiet() && shard.shortenLog()) {
                shard.split();
            }
        }
        return waiting;
    }

    private void noteBursts(ClusterView view) {
        long now = loop.nanoTime();
        boolean checkpointsWait = workers.isInBurst()
                || view.live().stream()
                        .map(NodeStatus::pool)
                        .anyMatch(pool ->
                                pool.triggered() > 0 || pool.running() + pool.committing() > 2 * pool.workers());
        if (now - burstEndsNanos >= 0) {
            burstBeganNanos = now;
        }
        if (checkpointsWait) {
            // An heir's queue is empty for a moment, until the dead node's clients have come to it.
            burstEndsNanos = now + 2 * timing.failureTimeout().toNanos();
        }
    }

    /**
     * Whether moves for balance must wait, because checkpoints are waiting somewhere in the cluster. A move would stop some of
     * them, and take cores from the rest. A cluster that always has checkpoints waiting is still balanced, after a delay.
     */
    private boolean yieldsToCheckpoints() {
        long now = loop.nanoTime();
        return now - burstEndsNanos < 0
                && now - burstBeganNanos < timing.overdue().toNanos();
    }

    /** A slow node may be slow to read the map too, so its shards are claimed without waiting for it. */
    private void relieveSlowNodes(NodeStatus self, ClusterView view) {
        view.live().stream()
                .filter(view.map()::drains)
                .flatMap(slow -> slow.shards().stream())
                .flatMap(shard -> Stream.ofNullable(view.holderOf(shard.id())))
                .filter(holder ->
                        view.destinationOf(holder).filter(self::equals).isPresent())
                .forEach(holder -> claims.takeOnceRead(
                        ShardId.parse(holder.shard().id(), map.roots()), () -> routingTable.mayHaveShards(self)));
    }

    /**
     * Hands every shard over. It works out the placement itself, among the nodes that it reaches, so that it can stop without a
     * placer. Gives true once no shard is left, or no node is left to take one.
     */
    boolean evacuate(NodeStatus self, ClusterView view, Function<ClusterView, Placement> placement) {
        var reached = new ClusterView(
                view.map(),
                view.live().stream()
                        .filter(node -> node.equals(self) || membership.peers().reaches(node.address()))
                        .toList(),
                view.silent());
        if (reached.takers().isEmpty()
                || !self.storeReachable()
                || (claims.isQuiet() && claims.served().isEmpty())) {
            return true;
        }
        if (leftToHandOver == Integer.MAX_VALUE) {
            stopBeganNanos = loop.nanoTime();
        }
        if (claims.served().size() < leftToHandOver || finishesBurst()) {
            leftToHandOver = claims.served().size();
            progressedNanos = loop.nanoTime();
        }
        if (finishesBurst()) {
            return false;
        }
        boolean overdue = loop.nanoTime() - progressedNanos > timing.isolation().toNanos();
        placement
                .apply(reached)
                .moves()
                .forEach((name, to) -> claims.served(name).ifPresent(shard -> {
                    if (!overdue) {
                        handOver(shard, to, false, () -> !finishesBurst());
                    } else if (membership.pinger().confirms(to.address())) {
                        // This process is about to end, whether or not the successor is ready.
                        claims.handOverNow(shard, to);
                    }
                }));
        return false;
    }

    /**
     * Whether a stopping node first works off a burst of checkpoints, which its successors would have to begin again. It waits only
     * in the first seconds of its stop, so most of its time to drain is left.
     */
    private boolean finishesBurst() {
        return workers.isInBurst()
                && loop.nanoTime() - stopBeganNanos < timing.isolation().toNanos();
    }

    /**
     * Hands the shard over once the successor has read its log.
     *
     * @param hurried whether to begin without first packing the log, which a node in trouble may never get done
     * @param stillWanted asked again at the last moment
     */
    private void handOver(Shard shard, NodeStatus to, boolean hurried, BooleanSupplier stillWanted) {
        if (!hurried && !packed.contains(shard) && shard.shortenLog()) {
            packed.add(shard);
            loop.schedule(timing.discovery(), () -> packed.remove(shard));
        }
        if ((hurried || packed.contains(shard)) && membership.pinger().confirms(to.address())) {
            claims.handOver(
                    shard,
                    to,
                    () -> stillWanted.getAsBoolean()
                            && membership.peers().reaches(to.address())
                            && routingTable.mayHaveShards(to));
        }
    }
}
