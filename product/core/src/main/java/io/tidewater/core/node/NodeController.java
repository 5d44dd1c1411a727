package io.tidewater.core.node;

import io.tidewater.api.cluster.NodeReport;
import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.cluster.Route;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.connection.PeerWaits;
import io.tidewater.core.connection.RouteFeed;
import io.tidewater.core.control.buckets.StoreAccess;
import io.tidewater.core.control.buckets.StoreWaits;
import io.tidewater.core.control.membership.LevelKeeper;
import io.tidewater.core.control.membership.Membership;
import io.tidewater.core.control.placement.ClusterView;
import io.tidewater.core.control.placement.Cooldown;
import io.tidewater.core.control.placement.Placement;
import io.tidewater.core.control.placement.Placer;
import io.tidewater.core.control.placement.RoutingTable;
import io.tidewater.core.control.placement.Starvation;
import io.tidewater.core.format.ClusterMap;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.ShardMap;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.loss.ShutdownMarks;
import io.tidewater.core.pool.Pools;
import io.tidewater.core.runtime.Timing;
import io.tidewater.core.shard.NodeServices;
import io.tidewater.core.shard.Shard;
import io.tidewater.protocol.routing.Transport;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Keeps one node's view of the cluster fresh, and gives each part that acts on it its turn. Runs on the loop. */
final class NodeController implements Claims.Listener {
    /** A survey looks at every shard, so a larger cluster is surveyed only at a tick, and without news only now and then. */
    private static final int NODES_SURVEYED_AT_ONCE = 32;

    /** Fewer may all be one table's, or of a kind that takes long. */
    private static final int CALLS_TO_JUDGE_BY = 10;

    private static final long LEAST_PATIENCE_MILLIS = 3_000;
    private static final long MOST_PATIENCE_MILLIS = 8_000;

    private final LogRecord.Claim mine;
    private final NodeServices node;
    private final Pools pools;
    private final Scheduler loop;
    private final Timing timing;
    private final ShardMap map;
    private final Membership membership;
    private final Starvation starvation;
    private final LevelKeeper levels;
    private final StoreAccess storeAccess;
    private final StoreWaits storeWaits;
    private final PeerWaits relayed;
    private final RouteFeed feed;
    private final Cooldown cooldown;
    private final Placer placer;
    private final RoutingTable routingTable;
    private final Claims claims;
    private final ShardRouter shardRouter;
    private final Mover mover;
    private final ShutdownMarks shutdownMarks;
    private final long startedAtMillis;
    private final CompletableFuture<Void> drained = Futures.pending();
    private List<NodeReport.PeerWait> peerWaits = List.of();
    private NodeStatus self;
    private ClusterView view;
    private long load;
    private long beat;
    private long reviewDueNanos;
    private long uncrowdedNanos;
    private volatile boolean hadItsShare;
    private boolean draining;
    private boolean surveyIsStale;
    private boolean reviewQueued;
    private boolean announceDue;

    NodeController(
            LogRecord.Claim mine,
            NodeServices node,
            Pools pools,
            ShardMap map,
            Membership membership,
            Starvation starvation,
            LevelKeeper levels,
            Transport peers,
            PeerWaits relayed,
            RouteFeed feed) {
        this.relayed = relayed;
        this.feed = feed;
        this.mine = mine;
        this.node = node;
        this.pools = pools;
        this.loop = node.env().loop();
        this.timing = new Timing(node.settings().failureTimeout());
        this.map = map;
        this.membership = membership;
        this.starvation = starvation;
        this.levels = levels;
        this.storeAccess = new StoreAccess(node.env(), timing, membership, node.stalls());
        this.storeWaits = new StoreWaits(node.env(), timing);
        this.cooldown = new Cooldown(loop, timing);
        this.placer = new Placer(node.env(), timing, node.stalls(), this::mapChanged);
        this.routingTable =
                new RoutingTable(node.env().store().buckets().clusterId().orElse(null), map, loop, timing);
        this.claims = new Claims(mine, node, pools, map, membership, peers, this);
        this.shardRouter = new ShardRouter(mine.address(), loop, timing, map, claims, this::routeOf);
        this.mover = new Mover(loop, timing, map, membership, routingTable, claims, pools.workers());
        this.shutdownMarks = new ShutdownMarks(membership.highWater());
        this.startedAtMillis = loop.wallMillis();
        this.reviewDueNanos = loop.nanoTime();
        this.uncrowdedNanos = loop.nanoTime();
        this.self = status();
        this.view = new ClusterView(placer.map(), List.of(self), List.of());
    }

    void readFormerShards() {
        mover.readFormerShards();
    }

    void start(int restarts) {
        cooldown.restarted(restarts);
        mover.start();
        tick();
    }

    /** Completes once every shard is handed over, or no node is left to take one. */
    CompletableFuture<Void> drain() {
        draining = true;
        shutdownMarks.note(claims.statuses());
        announceSoon();
        // A store that is down must not keep the node from stopping.
        return drained.thenCompose(_ -> {
                    shutdownMarks.note(claims.statuses());
                    return loop.cancelAfter(timing.failureTimeout(), shutdownMarks.kept());
                })
                .handle((_, _) -> null);
    }

    RoutingTable routingTable() {
        return routingTable;
    }

    List<Shard> served() {
        return claims.served();
    }

    ShardRouter shardRouter() {
        return shardRouter;
    }

    CompletableFuture<Void> recovered() {
        return mover.recovered();
    }

    /** A node that cannot admit its peers would name only itself, and a client would send it every scan for ever. */
    void answer(Call.GetRoutes call, CompletableFuture<Reply> reply) {
        if (!storeAccess.works() && membership.handshake().cannotJudge()) {
            throw new TidewaterException(
                    ErrorCode.UNAVAILABLE, "this node cannot read the store, so it does not know its peers");
        }
        routingTable.answer(call, reply);
    }

    NodeStatus status() {
        int failing = claims.served().stream().mapToInt(Shard::failingTablets).sum();
        List<NodeStatus.ShardStatus> shards = claims.statuses();
        if (draining) {
            shutdownMarks.note(shards);
        }
        return new NodeStatus(
                mine.address(),
                mine.run(),
                startedAtMillis,
                ++beat,
                !cooldown.areRecent() && !membership.delay().isLagging() && !isDrained(),
                cooldown.areRecent(),
                membership.partition().explainsSilence() || !recovered().isDone(),
                draining || membership.partition().isIsolated(),
                storeAccess.works(),
                Placement.capacityFor(node.env().cores()),
                shards,
                pools.workers().status(failing),
                node.stalls()
                        .found()
                        .after(membership.partition().isolation())
                        .after(membership.heartbeat().twin()),
                node.env().level().newest(),
                report(),
                node.settings().zone());
    }

    private NodeReport report() {
        List<Shard> served = claims.served();
        return new NodeReport(
                placer.map().number(),
                load,
                pools.isFlooded(),
                membership.delay().hasSpareTime(),
                starvation.withheld(),
                peerWaits,
                membership.peers().latelyFoundDead(),
                storeWaits.figures(),
                storeWaits.doubts(),
                storeWaits.uploadMillis(),
                served.stream()
                        .filter(shard -> !shard.isDivisible() || !shard.id().canSplit())
                        .map(shard -> shard.id().name())
                        .toList());
    }

    private ClusterMap.Member member() {
        return new ClusterMap.Member(mine.address(), mine.run());
    }

    private boolean isDrained() {
        return placer.map().aside().contains(member());
    }

    private void coolDown() {
        Long uploadMillis = storeWaits.uploadMillis();
        boolean uploadsAreSlow =
                uploadMillis != null && uploadMillis > timing.suspicion().toMillis();
        cooldown.follow(isDrained(), starvation.wasStarvedLately() || uploadsAreSlow);
    }

    private boolean isPlacer() {
        return member().equals(placer.map().placer());
    }

    Reply.Status clusterStatus() {
        resurvey();
        Optional<Placement> placement = membership.peers().isComplete() && routingTable.allServed()
                ? Optional.of(placementOf(view))
                : Optional.empty();
        hadItsShare = placement.filter(next -> next.hasItsShare(mine.address())).isPresent();
        return new Reply.Status(
                view.live(),
                view.silent(),
                routingTable.routes().routes(),
                placement.filter(Placement::isSettled).isPresent(),
                view.placer().map(NodeStatus::address).orElse(null),
                view.live().stream()
                        .filter(this::isDrained)
                        .map(NodeStatus::address)
                        .toList(),
                node.env().level().current());
    }

    boolean hadItsShare() {
        return hadItsShare;
    }

    CompletableFuture<?> prepare(String shard) {
        return claims.prepare(ShardId.parse(shard, map.roots()));
    }

    void adopt(String shard) {
        if (!drained.isDone()) {
            map.learn(shard);
            claims.take(ShardId.parse(shard, map.roots()));
        }
    }

    void peersChanged() {
        reviewDueNanos = loop.nanoTime();
        if (view.live().size() <= NODES_SURVEYED_AT_ONCE) {
            reviewSoon();
        }
    }

    @Override
    public void changed(ShardId shard) {
        announceSoon();
        shardRouter.release(shard);
    }

    @Override
    public void lost() {
        cooldown.lostClaim();
    }

    @Override
    public long lastLoadOf(ShardId shard) {
        return routingTable.lastLoadOf(shard);
    }

    @Override
    public boolean isDrained(NodeStatus other) {
        return placer.map().drains(other);
    }

    /** Only the placer spreads the news at once, or each map would make every node ping every other. */
    private void mapChanged() {
        coolDown();
        announceDue |= isPlacer();
        peersChanged();
    }

    private Route routeOf(ShardId shard) {
        if (surveyIsStale) {
            resurvey();
        }
        return routingTable.routeOf(shard);
    }

    private void announceSoon() {
        announceDue = true;
        reviewSoon();
    }

    private void reviewSoon() {
        surveyIsStale = true;
        if (!reviewQueued) {
            reviewQueued = true;
            loop.execute(this::review);
        }
    }

    private void tick() {
        loop.schedule(timing.tick(), this::tick);
        membership.tick();
        pools.tick(membership.delay().isQueueing(), membership.delay().isBehind());
        levels.tick();
        storeAccess.tick();
        coolDown();
        measure();
        if (view.live().size() <= NODES_SURVEYED_AT_ONCE || loop.nanoTime() - reviewDueNanos >= 0) {
            review();
        }
        claims.tick();
        noteCrowd();
        claims.standby().tick(view, claims.served());
    }

    /** A burst makes most nodes late for a moment, and a node that freezes then must still be left quickly. */
    private void noteCrowd() {
        long now = loop.nanoTime();
        long behind = view.live().stream().filter(Starvation::isShortOfCores).count();
        if (!Starvation.isShortOfCores(self)
                || isDrained()
                || 2 * behind <= view.live().size()) {
            uncrowdedNanos = now;
        }
        boolean lasts = now - uncrowdedNanos
                > timing.failureTimeout().plus(timing.suspicion()).toNanos();
        // Slow nodes take that much longer to replace a frozen one, so its clients lose little by waiting.
        long millis =
                Math.clamp(membership.delay().allowance().toMillis(), LEAST_PATIENCE_MILLIS, MOST_PATIENCE_MILLIS);
        feed.setPatience(lasts ? Duration.ofMillis(millis) : Duration.ZERO);
    }

    private void measure() {
        starvation.tick(loop.nanoTime());
        if (starvation.isStarved()) {
            membership.delay().isStarvedBy(starvation.withheld().lowPercent());
        }
        long[] writeBytes =
                claims.served().stream().mapToLong(Shard::writeBytes).sorted().toArray();
        storeWaits.tick(
                claims.served().stream()
                        .collect(Collectors.groupingBy(
                                Shard::bucket, Collectors.mapping(Shard::waitingForStore, Collectors.toList()))),
                writeBytes.length == 0 ? 0 : writeBytes[writeBytes.length / 2],
                membership.peers().neighbours());
        storeWaits.measureUploads(
                isDrained() || (isPlacer() && !placer.map().aside().isEmpty()));
        // It fades over ten seconds, since the halves of a shard that has just split begin to count from nothing.
        load = Math.max(
                load - load / 100,
                claims.served().stream().mapToLong(Shard::loadNow).sum());
        relayed.read().forEach((peer, calls) -> {
            if (calls.calls() >= CALLS_TO_JUDGE_BY) {
                membership.latency().relayed(peer, calls.meanNanos(), load);
            } else if (calls.oldestNanos() > 0 && calls.calls() == 0) {
                membership.latency().stillRelaying(peer);
            }
        });
        peerWaits = membership.latency().sampleWaits();
        if (storeWaits.doubts()
                || starvation.isStarved()
                || peerWaits.stream()
                        .anyMatch(wait -> wait.lowMillis() > timing.tick().toMillis())) {
            // In a large cluster their turn for a ping may be seconds away.
            Placer.judgesIn(view)
                    .filter(judge -> !judge.equals(mine.address()))
                    .forEach(membership.pinger()::announceTo);
        }
    }

    private void review() {
        reviewQueued = false;
        resurvey();
        mover.closeSuperseded(view);
        boolean unfinished = true;
        if (draining) {
            if (mover.evacuate(self, view, this::placementOf)) {
                drained.complete(null);
            }
        } else if (membership.partition().isIsolated() && !view.takers().isEmpty()) {
            claims.served().forEach(shard -> shard.close("this node has long been cut from most of the cluster"));
        } else if (membership.peers().isComplete()) {
            placer.review(self, view, () -> placementOf(view));
            mover.takeOrphans(self, view, storeWaits.isSlowEverywhere());
            unfinished = mover.followMap(self, view) || !routingTable.orphans().isEmpty() || isPlacer();
        }
        reviewDueNanos =
                loop.nanoTime() + (unfinished ? 0 : timing.failureTimeout().toNanos());
        if (announceDue) {
            announceDue = false;
            membership.pinger().announce();
        }
    }

    private Placement placementOf(ClusterView some) {
        return new Placement(
                some, map, node.settings(), routingTable.isAtRest(), routingTable.hasShrunkLately(), placer.overdue());
    }

    private void resurvey() {
        surveyIsStale = false;
        self = status();
        view = new ClusterView(
                placer.map(),
                Stream.concat(membership.peers().live().stream(), Stream.of(self))
                        .sorted(Comparator.comparing(NodeStatus::address))
                        .toList(),
                membership.peers().dead());
        routingTable.update(view);
        pools.workers().share(view.live().indexOf(self), view.live().size());
    }
}
