package io.tidewater.core.node;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.cluster.Route;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Reply;
import io.tidewater.client.routing.Transport;
import io.tidewater.core.Counters;
import io.tidewater.core.claim.Takeover;
import io.tidewater.core.cluster.BucketWatch;
import io.tidewater.core.cluster.Capacity;
import io.tidewater.core.cluster.Directory;
import io.tidewater.core.cluster.Membership;
import io.tidewater.core.cluster.Placement;
import io.tidewater.core.cluster.Strain;
import io.tidewater.core.cluster.Timing;
import io.tidewater.core.cluster.Unevenness;
import io.tidewater.core.layout.ShardId;
import io.tidewater.core.layout.ShardMap;
import io.tidewater.core.record.LogRecord;
import io.tidewater.core.shard.NodeResources;
import io.tidewater.core.shard.Request;
import io.tidewater.core.shard.Shard;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Acts on the placement for one node: takes shards that have no owner, gives some away, and splits. Runs on the loop. */
final class Steward implements Claims.Listener {
    /** A node that keeps failing waits at most this many doublings of the failure timeout to be given shards. */
    private static final int MOST_DOUBLINGS = 5;

    /** A node that is never without queued checkpoints still gives up a shard after this many failure timeouts. */
    private static final int BURST_TIMEOUTS = 8;

    /** Load must be uneven for this many failure timeouts before a shard moves for it, because a stall looks the same. */
    private static final int UNEVEN_TIMEOUTS = 5;

    /**
     * For this many failure timeouts after its start, a node gives a shard only to one that has at least two fewer. After
     * a cold start, loads show only whose writers caught up first, and a move between cold nodes takes seconds.
     */
    private static final int COLD_TIMEOUTS = 40;

    /** A node that had to shed a shard is given none for this many probations. */
    private static final int PROBATIONS_AFTER_SHEDDING = 8;

    private static final int NODES_REVIEWED_AT_ONCE = 32;
    private static final int REHEARSALS = 4;

    /** A shard splits for load once this many more looks have found it divisible than not: five seconds' worth. */
    private static final int VOTES_TO_SPLIT = 50;

    private final LogRecord.Claim mine;
    private final NodeResources node;
    private final Scheduler loop;
    private final Timing timing;
    private final Duration timeout;
    private final ShardMap map;
    private final Membership membership;
    private final BucketWatch buckets;
    private final Directory directory;
    private final Claims claims;
    private final Capacity capacity;
    private final Unevenness unevenness;
    private final Strain strain;
    private final long startedAtMillis;
    private final long warmAtNanos;
    private final CompletableFuture<Void> drained = new CompletableFuture<>();
    private final Map<Placement.Split, Integer> splitVotes = new HashMap<>();
    private List<NodeStatus> live = List.of();
    private Placement placement = new Placement(List.of());
    private long beat;
    private int setbacks;
    private long steadyAtNanos;
    private long nextMoveNanos;
    private long unhurriedNanos;
    private boolean rehearsed;
    private boolean draining;
    private boolean reviewQueued;
    private boolean announceDue;

    Steward(LogRecord.Claim mine, NodeResources node, ShardMap map, Membership membership, Transport peers) {
        this.mine = mine;
        this.node = node;
        this.loop = node.env().loop();
        this.timeout = node.settings().failureTimeout();
        this.timing = new Timing(timeout);
        this.map = map;
        this.membership = membership;
        this.buckets = new BucketWatch(node.env(), timing, membership);
        this.directory = new Directory(map, loop, timing);
        this.claims = new Claims(mine, node, map, membership, peers, this);
        this.capacity = new Capacity(node.env().busyNanos(), loop.nanoTime());
        this.startedAtMillis = loop.wallMillis();
        this.warmAtNanos = loop.nanoTime() + timeout.multipliedBy(COLD_TIMEOUTS).toNanos();
        this.steadyAtNanos = loop.nanoTime() + timeout.toNanos();
        this.nextMoveNanos = loop.nanoTime();
        this.unhurriedNanos = loop.nanoTime();
        this.unevenness = new Unevenness(timeout.multipliedBy(UNEVEN_TIMEOUTS));
        this.strain = new Strain(timeout.multipliedBy(UNEVEN_TIMEOUTS), loop.nanoTime());
    }

    void start(int restarts) {
        setbacks = restarts;
        steadyAtNanos = loop.nanoTime() + (restarts == 0 ? 0 : probation().toNanos());
        tick();
    }

    /** Completes once every shard is handed over, or no node is left to take one. */
    CompletableFuture<Void> drain() {
        draining = true;
        changed();
        return drained;
    }

    Directory directory() {
        return directory;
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
                loop.nanoTime() - steadyAtNanos >= 0 && !strain.isStrained(),
                draining || membership.isIsolated(),
                storeReachable,
                capacity.estimate(),
                claims.statuses(),
                node.pool().status(failing),
                node.stalls().found());
    }

    Reply.Status clusterStatus() {
        survey();
        boolean settled = membership.isComplete()
                && directory.allServed()
                && live.stream().allMatch(peer -> peer.steady() && !peer.draining())
                && placement.moves().isEmpty()
                && placement.splits(node.settings().shardsPerNode()).stream().allMatch(Placement.Split::forLoad);
        return new Reply.Status(live, membership.deadPeers(), directory.routes().routes(), settled);
    }

    void adopt(String shard) {
        if (!drained.isDone()) {
            map.learn(shard);
            claims.take(ShardId.parse(shard, map.roots()));
        }
    }

    @Override
    public void reroute(Request request) {
        if (!request.reply().isDone()
                && !claims.accept(map.shardAt(request.call().position()), request)) {
            sendBack(request);
        }
    }

    @Override
    public void sendBack(Request request) {
        ShardId shard = map.shardAt(request.call().position());
        if (reviewQueued) {
            survey();
        }
        Route route = directory.routeOf(shard);
        boolean elsewhere = route.address() != null && !mine.address().equals(route.address());
        request.reply()
                .complete(new Reply.Failure(
                        ErrorCode.MOVED,
                        "shard " + shard + (elsewhere ? " is at " + route.address() : " has no owner yet"),
                        elsewhere ? 0 : timing.tick().toMillis(),
                        elsewhere ? route : null));
    }

    @Override
    public void changed() {
        announceDue = true;
        reviewSoon();
    }

    @Override
    public void heard(NodeStatus peer) {
        membership.heard(peer);
    }

    @Override
    public void lost() {
        node.counters().increment(Counters.Count.CLAIMS_LOST);
        setBack(1);
    }

    /** A node that cannot hold on to its shards counts as flapping, once for all the shards of one spell. */
    private void setBack(int probations) {
        long now = loop.nanoTime();
        long steadyFor = now - steadyAtNanos;
        if (steadyFor >= 0) {
            setbacks = steadyFor > timing.oblivion().toNanos() ? 1 : setbacks + 1;
        }
        steadyAtNanos = now + Math.max(-steadyFor, probation().toNanos() * probations);
    }

    @Override
    public Takeover.Verdict judge(ShardId shard, LogRecord.@Nullable Claim claim, Duration waited) {
        if (claim == null || claim.address().equals(mine.address()) || membership.isDead(claim.address())) {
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

    /** A review looks at every shard, so in a large cluster, where some peer always has news, it waits for the tick. */
    void peersChanged() {
        if (live.size() <= NODES_REVIEWED_AT_ONCE) {
            reviewSoon();
        }
    }

    private void reviewSoon() {
        if (!reviewQueued) {
            reviewQueued = true;
            loop.execute(this::review);
        }
    }

    private void tick() {
        loop.schedule(timing.tick(), this::tick);
        membership.tick();
        buckets.tick();
        capacity.observe(
                loop.nanoTime(),
                claims.statuses(),
                node.backlog().shareBehind(),
                claims.isQuiet() && !node.pool().hasTriggered());
        strain.observe(
                loop.nanoTime(),
                node.backlog().shareBehind(),
                placement.able().stream()
                        .filter(peer -> !peer.address().equals(mine.address()))
                        .toList(),
                Collections.max(node.env().store().silences()).compareTo(timing.storeTimeout()) < 0);
        review();
        claims.tick(placement, directory);
    }

    private void review() {
        reviewQueued = false;
        survey();
        closeSuperseded();
        borrowWorkers();
        if (draining) {
            evacuate();
        } else if (membership.isIsolated() && !placement.able().isEmpty()) {
            claims.served().forEach(shard -> shard.log().close());
        } else if (membership.isComplete()) {
            takeOrphans();
            rehearse();
            rebalance();
        }
        if (announceDue) {
            announceDue = false;
            membership.announce();
        }
    }

    private void survey() {
        var nodes = new ArrayList<>(membership.livePeers());
        NodeStatus self = status();
        nodes.add(self);
        nodes.sort(Comparator.comparing(NodeStatus::address));
        live = nodes;
        placement = new Placement(live);
        directory.update(live, placement);
        node.pool().share(live.indexOf(self), live.size());
    }

    /** Only once the queue has lasted: as a burst begins, every peer's last status still says that it is idle. */
    private void borrowWorkers() {
        if (!node.pool().hasTriggered()) {
            unhurriedNanos = loop.nanoTime();
        }
        var idle = new LinkedHashMap<String, Integer>();
        if (loop.nanoTime() - unhurriedNanos > timing.tick().multipliedBy(2).toNanos()) {
            placement.able().stream()
                    .filter(peer -> peer.steady() && peer.pool().triggered() == 0 && membership.reaches(peer.address()))
                    .forEach(peer -> idle.put(peer.address(), peer.pool().workers()));
        }
        node.pool().borrowFrom(idle);
    }

    /** An owner that hears of a later claim need not wait for its next write to tell its clients. */
    private void closeSuperseded() {
        for (Shard shard : claims.served()) {
            ShardId id = shard.manifest().shard();
            Directory.Holder holder = directory.holderOf(id);
            if (map.isSplit(id)
                    || (holder != null
                            && holder.shard().epoch() > shard.manifest().epoch())) {
                shard.log().close();
            }
        }
    }

    /** If the node whose turn it is does not act, the others step in one after another. */
    private void takeOrphans() {
        int rank = placement.able().stream().map(NodeStatus::address).toList().indexOf(mine.address());
        for (Directory.Orphan orphan : directory.orphans()) {
            boolean myTurn = orphan.taker().equals(mine.address())
                    ? !orphan.overdue().isNegative()
                    : rank >= 0 && orphan.overdue().compareTo(timeout.multipliedBy(2L + rank)) > 0;
            if (myTurn) {
                claims.take(orphan.shard());
            }
        }
    }

    /** A node that joins a busy cluster has a few seconds before it is given shards. */
    private void rehearse() {
        if (!rehearsed && placement.isBusy() && claims.statuses().isEmpty()) {
            claims.rehearse(map.shards().stream().limit(REHEARSALS).toList());
        }
        rehearsed = true;
    }

    /** One change at a time, and not during a burst of checkpoints, whose rows are cached here. */
    private void rebalance() {
        long now = loop.nanoTime();
        List<Placement.Move> moves = placement.moves(this::canMoveNow);
        unevenness.observe(placement, moves, now);
        if (node.pool().hasTriggered()
                && now - unhurriedNanos < timeout.multipliedBy(BURST_TIMEOUTS).toNanos()) {
            return;
        }
        if (strain.needsRelief(now)) {
            shedOne();
        }
        if (!claims.isQuiet() || !directory.orphans().isEmpty()) {
            nextMoveNanos = now + timing.tick().multipliedBy(2).toNanos();
        }
        if (now - nextMoveNanos < 0) {
            return;
        }
        for (Placement.Move move : moves) {
            if (move.from().equals(mine.address())
                    && (unevenness.hasLasted(move) || !move.forLoad())
                    && (now - warmAtNanos >= 0
                            || claims.served().size() > move.to().shards().size() + 1)
                    && move.to().shards().stream().allMatch(NodeStatus.ShardStatus::serving)
                    && membership.reaches(move.to().address())) {
                if (canMoveNow(move.shard())) {
                    handOver(move);
                }
                return;
            }
        }
        if (directory.allServed()) {
            splitOne();
        }
    }

    /** The heaviest shard that is behind goes to the lightest node, however long its log is. */
    private void shedOne() {
        List<NodeStatus> takers = placement.able().stream()
                .filter(peer -> peer.steady() && membership.reaches(peer.address()))
                .filter(peer -> peer.shards().stream().allMatch(NodeStatus.ShardStatus::serving))
                .toList();
        Optional<Shard> heaviest = claims.served().stream()
                .filter(shard -> shard.log().isBehind())
                .max(Comparator.comparingLong(shard -> shard.status().load()));
        if (!takers.isEmpty() && heaviest.isPresent()) {
            strain.relieved(loop.nanoTime());
            setBack(PROBATIONS_AFTER_SHEDDING);
            claims.shed(heaviest.get(), placement.lightest(takers).address());
        }
    }

    private boolean canMoveNow(String shard) {
        return claims.served(shard).filter(Shard::logIsShort).isPresent();
    }

    /** A split is for ever, and just after a pack the log is too short to show the load, so one look is not enough. */
    private void splitOne() {
        List<Placement.Split> wanted = placement.splits(node.settings().shardsPerNode()).stream()
                .filter(split -> split.owner().equals(mine.address()))
                .toList();
        splitVotes.keySet().retainAll(wanted);
        for (Placement.Split split : wanted) {
            Shard shard = claims.served(split.shard()).orElse(null);
            if (shard == null || !shard.manifest().shard().canSplit()) {
                continue;
            }
            int votes = Math.max(
                    0, splitVotes.getOrDefault(split, 0) + (shard.load().isDivisible() ? 1 : -1));
            splitVotes.put(split, votes);
            if ((!split.forLoad() || votes >= VOTES_TO_SPLIT) && shard.logIsShort()) {
                shard.split();
                return;
            }
        }
    }

    private void evacuate() {
        List<NodeStatus> takers = placement.able().stream()
                .filter(peer -> membership.reaches(peer.address()))
                .toList();
        NodeStatus self = status();
        if (takers.isEmpty()
                || !self.storeReachable()
                || (claims.isQuiet() && claims.served().isEmpty())) {
            drained.complete(null);
        } else {
            placement.evacuate(self, takers).forEach(this::handOver);
        }
    }

    private void handOver(Placement.Move move) {
        claims.served(move.shard())
                .ifPresent(shard -> shard.log()
                        .end(new LogRecord.Claim(move.to().address(), move.to().run())));
    }

    private Duration probation() {
        return timeout.multipliedBy(1L << Math.min(setbacks, MOST_DOUBLINGS));
    }
}
