package io.tidewater.core.node;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.cluster.Route;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.client.routing.Transport;
import io.tidewater.core.control.BucketWatch;
import io.tidewater.core.control.Directory;
import io.tidewater.core.control.Handicaps;
import io.tidewater.core.control.LevelKeeper;
import io.tidewater.core.control.Membership;
import io.tidewater.core.control.Standing;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.ShardMap;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.pool.Pools;
import io.tidewater.core.runtime.Timing;
import io.tidewater.core.shard.NodeServices;
import io.tidewater.core.shard.Shard;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Keeps one node's view of the cluster fresh, and gives each part that acts on it its turn. Runs on the loop. */
final class NodeController implements Claims.Listener {
    /** A survey looks at every shard, so a larger cluster is surveyed only at a tick, and without news only now and then. */
    private static final int NODES_SURVEYED_AT_ONCE = 32;

    private final LogRecord.Claim mine;
    private final NodeServices node;
    private final Pools pools;
    private final Scheduler loop;
    private final Timing timing;
    private final ShardMap map;
    private final Membership membership;
    private final LevelKeeper levels;
    private final BucketWatch buckets;
    private final Handicaps handicaps;
    private final Standing standing;
    private final Directory directory;
    private final Claims claims;
    private final ShardRouter shardRouter;
    private final Succession succession;
    private final Balancer balancer;
    private final ShutdownMarks shutdownMarks;
    private final long startedAtMillis;
    private final CompletableFuture<Void> drained = Futures.pending();
    private ClusterView survey;
    private long beat;
    private long reviewDueNanos;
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
            LevelKeeper levels,
            Transport peers) {
        this.mine = mine;
        this.node = node;
        this.pools = pools;
        this.loop = node.env().loop();
        this.timing = new Timing(node.settings().failureTimeout());
        this.map = map;
        this.membership = membership;
        this.levels = levels;
        this.buckets = new BucketWatch(node.env(), timing, membership, node.stalls());
        this.handicaps = new Handicaps(node.env(), timing, membership);
        this.standing = new Standing(loop, timing, node.env().cores());
        this.directory = new Directory(node.env().store().buckets().clusterId().orElse(null), map, loop, timing);
        this.claims = new Claims(mine, node, pools, map, membership, peers, this);
        this.shardRouter = new ShardRouter(mine.address(), loop, timing, map, claims, this::routeOf);
        this.succession = new Succession(
                loop,
                timing.failureTimeout(),
                map,
                membership,
                directory,
                claims,
                node.env().store());
        this.balancer = new Balancer(loop, timing, node.settings().shardsPerNode(), membership, directory, claims);
        this.shutdownMarks = new ShutdownMarks(membership.highWater());
        this.startedAtMillis = loop.wallMillis();
        this.reviewDueNanos = loop.nanoTime();
        this.survey = ClusterView.of(status(), membership, map, directory);
    }

    void start(int restarts) {
        standing.restarted(restarts);
        succession.start();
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

    Directory directory() {
        return directory;
    }

    ShardRouter shardRouter() {
        return shardRouter;
    }

    CompletableFuture<Void> recovered() {
        return succession.recovered();
    }

    /** A node that cannot admit its peers would name only itself, and a client would send it every scan for ever. */
    void answer(Call.GetRoutes call, CompletableFuture<Reply> reply) {
        if (!reachesStore() && membership.handshake().cannotJudge()) {
            throw new TidewaterException(
                    ErrorCode.UNAVAILABLE, "this node cannot read the store, so it does not know its peers");
        }
        directory.answer(call, reply);
    }

    private boolean reachesStore() {
        return node.env().store().unreachableFor().compareTo(timing.storeTimeout()) < 0
                && !buckets.lacksWhatAPeerReaches();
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
                standing.isSteady(),
                standing.hasFailedLately(),
                membership.explainsSilence() || !recovered().isDone(),
                draining || membership.isIsolated(),
                reachesStore() && !handicaps.givesWay(),
                standing.capacity(),
                shards,
                pools.workers().status(failing),
                node.stalls().found().after(membership.isolation()).after(membership.twin()),
                node.env().level().newest());
    }

    Reply.Status clusterStatus() {
        resurvey();
        boolean settled = membership.isComplete()
                && directory.allServed()
                && survey.isSettled(node.settings().shardsPerNode());
        return new Reply.Status(
                survey.live(), survey.silent(), directory.routes().routes(), settled);
    }

    void adopt(String shard) {
        if (!drained.isDone()) {
            map.learn(shard);
            claims.take(ShardId.parse(shard, map.roots()));
        }
    }

    void peersChanged() {
        reviewDueNanos = loop.nanoTime();
        if (survey.live().size() <= NODES_SURVEYED_AT_ONCE) {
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
        standing.lostClaim();
    }

    @Override
    public long lastLoadOf(ShardId shard) {
        return directory.lastLoadOf(shard);
    }

    private Route routeOf(ShardId shard) {
        if (surveyIsStale) {
            resurvey();
        }
        return directory.routeOf(shard);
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
        levels.tick();
        buckets.tick();
        List<Shard> served = claims.served();
        boolean wasRelieved = standing.isRelieved();
        standing.observe(
                membership.lateness().plus(delayOfMostLogs(served)),
                served.stream().mapToLong(shard -> shard.loadNow()).sum(),
                survey.othersCope()
                        && Collections.max(node.env().store().silences()).compareTo(timing.storeTimeout()) < 0);
        if (standing.isRelieved() && !wasRelieved) {
            handicaps.wasRelieved();
        }
        doubtSlowLogs(served);
        handicaps.tick(survey.self());
        standing.rest(handicaps.doubtsLink(), survey.mostOthersAreSteady());
        if (survey.live().size() <= NODES_SURVEYED_AT_ONCE || loop.nanoTime() - reviewDueNanos >= 0) {
            review();
        }
        claims.tick();
        claims.standby().tick(survey.heirs(), directory, claims.served());
    }

    /** Where others are pressed too, a slow log may only have met the load that they would meet. */
    private void doubtSlowLogs(List<Shard> served) {
        for (Shard shard : served) {
            if (shard.waitingForStore().compareTo(timing.suspicion()) > 0 && survey.othersCope()) {
                handicaps.logIsSlow(Keys.logOf(shard.id()));
            }
        }
    }

    /** One slow log says something about its shard, and most of them about the node. */
    private static Duration delayOfMostLogs(List<Shard> served) {
        return served.stream()
                .map(shard -> shard.waitingForStore())
                .sorted()
                .skip(Math.max(0, served.size() - 1) / 2)
                .findFirst()
                .orElse(Duration.ZERO);
    }

    private void review() {
        reviewQueued = false;
        resurvey();
        succession.closeSuperseded();
        boolean unfinished = true;
        if (draining) {
            if (balancer.evacuate(survey)) {
                drained.complete(null);
            }
        } else if (membership.isIsolated() && !survey.placement().able().isEmpty()) {
            succession.abandonAll("this node has long been cut from most of the cluster");
        } else if (membership.isComplete()) {
            succession.takeOrphans(survey);
            unfinished = balancer.rebalance(survey, standing.isFull());
        }
        reviewDueNanos =
                loop.nanoTime() + (unfinished ? 0 : timing.failureTimeout().toNanos());
        if (announceDue) {
            announceDue = false;
            membership.announce();
        }
    }

    private void resurvey() {
        surveyIsStale = false;
        survey = ClusterView.of(status(), membership, map, directory);
        directory.update(survey.live(), survey.heirs());
        pools.workers()
                .share(survey.live().indexOf(survey.self()), survey.live().size());
    }
}
