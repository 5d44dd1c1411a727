package io.tidewater.core.node;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.cluster.NodeStatus.ShardStatus;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.control.membership.Membership;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.ShardMap;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.snapshot.Snapshot;
import io.tidewater.core.log.PhaseClock;
import io.tidewater.core.log.Replay;
import io.tidewater.core.log.ReplayMemory;
import io.tidewater.core.log.Takeover;
import io.tidewater.core.memory.MemoryUse;
import io.tidewater.core.pool.Pools;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.runtime.Stalls;
import io.tidewater.core.runtime.TakeoverPhase;
import io.tidewater.core.shard.NodeServices;
import io.tidewater.core.shard.Shard;
import io.tidewater.core.shard.state.ShardState;
import io.tidewater.protocol.routing.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the state of each shard that this node is taking, serving or handing over, and changes it as below. Runs on the loop.
 *
 * <pre>
 * (absent) -> Taking    it is this node's turn, it was handed the shard, or it has split the parent
 * Taking   -> Serving   the claim is real
 * Taking   -> Refused   the shard cannot be read; from there to Serving, or if the cause may be this node's to (absent)
 * Taking   -> (absent)  the shard has a live owner, has split, or does not exist
 * Serving  -> Leaving   it is being handed over
 * Serving  -> (absent)  it has split, or was lost
 * Leaving  -> (absent)  the successor has been told
 * </pre>
 */
final class Claims {
    private static final Logger LOG = LoggerFactory.getLogger(Claims.class);

    /** Beyond this many shards a node gathers for longer, so that its log writes do not grow with them. */
    private static final int SHARDS_AT_FULL_PACE = 6;

    private static final long TIMEOUTS_TO_PREPARE = 3;
    private static final int MOST_ROUNDS_TO_PREPARE = 4;

    private static final Duration SLOW_WRITE = Duration.ofMillis(400);

    /** Where a shard stands on this node. */
    sealed interface State {}

    record Taking() implements State {}

    /** It stays here, so that its calls and the status name the cause, and other nodes do not churn. */
    record Refused(TidewaterException cause) implements State {}

    /** Its log is open, except while it writes a split. */
    record Serving(Shard shard) implements State {}

    record Leaving(Shard shard, String successor) implements State {}

    /** What the rest of the node needs to know, and to say. */
    interface Listener {
        /** The shard has a new state, or none. */
        void changed(ShardId shard);

        /** Another node took a shard without asking. */
        void lost();

        long lastLoadOf(ShardId shard);

        boolean isDrained(NodeStatus node);
    }

    private interface Start {
        CompletableFuture<Takeover.Outcome<ShardState>> run(Takeover<ShardState> takeover);
    }

    private final LogRecord.Claim mine;
    private final NodeServices node;
    private final Pools pools;
    private final Scheduler loop;
    private final Duration timeout;
    private final ShardMap map;
    private final Membership membership;
    private final ReplayMemory replayMemory;
    private final Replay<ShardState> replay;
    private final Standby standby;
    private final Transport peers;
    private final Listener listener;
    private final TreeMap<ShardId, State> states = new TreeMap<>(Comparator.comparing(ShardId::name));
    private final Map<ShardId, Stalls.Work> changing = new HashMap<>();

    /** The replays of shards that are about to come. */
    private final Map<ShardId, CompletableFuture<Replay.Result<ShardState>>> prepared = new HashMap<>();

    /** The shards that are to be taken from a slow node, as soon as their logs are read. */
    private final Set<ShardId> toRelieve = new HashSet<>();

    /** The successors of shards that are about to go. Each reads one log at a time, since it may have just started. */
    private final Map<ShardId, String> awaited = new HashMap<>();

    /** Rule R4: a claim is served under at most once. */
    private final Map<ShardId, Long> servedEpochs = new HashMap<>();

    Claims(
            LogRecord.Claim mine,
            NodeServices node,
            Pools pools,
            ShardMap map,
            Membership membership,
            Transport peers,
            Listener listener) {
        this.mine = mine;
        this.node = node;
        this.pools = pools;
        this.loop = node.env().loop();
        this.timeout = node.settings().failureTimeout();
        this.map = map;
        this.membership = membership;
        this.replayMemory = new ReplayMemory(loop, pools.memoryFor(MemoryUse.REPLAYS));
        this.replay = Shard.replay(node.env(), node.settings(), map.roots(), replayMemory);
        this.standby = new Standby(
                mine.address(), node, map, membership, replay, pools.memoryFor(MemoryUse.STANDBY), this::isHurried);
        this.peers = peers;
        this.listener = listener;
    }

    void tick() {
        replayMemory.served(pools.packableBytes());
        pools.catchUp()
                .tick(isHurried() || pools.isFlooded() || membership.delay().isLagging());
    }

    Standby standby() {
        return standby;
    }

    @Nullable
    State stateOf(ShardId shard) {
        return states.get(shard);
    }

    /** Whether the node's own shards need the cores and the bandwidth that a standby would take. */
    private boolean isHurried() {
        return pools.workers().isInBurst()
                || !isQuiet()
                || served().stream().anyMatch(shard -> shard.waitingForStore().compareTo(SLOW_WRITE) > 0);
    }

    /** Whether no shard is changing hands here. */
    boolean isQuiet() {
        return served().size()
                == states.values().stream()
                        .filter(state -> !(state instanceof Refused))
                        .count();
    }

    List<Shard> served() {
        var served = new ArrayList<Shard>();
        for (State state : states.values()) {
            if (state instanceof Serving(Shard shard) && shard.isOpen()) {
                served.add(shard);
            }
        }
        return served;
    }

    Optional<Shard> served(String name) {
        return served().stream().filter(shard -> shard.id().name().equals(name)).findFirst();
    }

    List<ShardStatus> statuses() {
        var statuses = new ArrayList<ShardStatus>();
        states.forEach((id, state) -> statuses.add(
                switch (state) {
                    case Serving(Shard shard) -> shard.status();
                    case Leaving leaving ->
                        leaving.shard().hasEnded()
                                ? unserved(id, null)
                                : leaving.shard().status();
                    case Taking _ -> unserved(id, null);
                    case Refused(TidewaterException cause) -> unserved(id, cause.getMessage());
                }));
        return statuses;
    }

    private ShardStatus unserved(ShardId id, @Nullable String problem) {
        return new ShardStatus(id.name(), 0, false, 0, 0, 0, listener.lastLoadOf(id), 0, 0, 0, problem);
    }

    /** Starts taking the shard, unless it is here already. */
    void take(ShardId id) {
        take(id, takeover -> takeover.load(readLog(id)));
    }

    /** The same for a shard that is still served. Calls for it wait here once the takeover begins, so the log is read first. */
    void takeOnceRead(ShardId id, BooleanSupplier stillFit) {
        if (!states.containsKey(id) && toRelieve.add(id)) {
            loop.resume(prepare(id)).whenComplete((_, failure) -> {
                loop.schedule(timeout, () -> toRelieve.remove(id));
                if (failure == null && stillFit.getAsBoolean()) {
                    take(id);
                }
            });
        }
    }

    /** Reads the log while its owner still serves it. A takeover that goes on from there is only a slow replay (rule R4). */
    CompletableFuture<?> prepare(ShardId id) {
        if (states.get(id) instanceof Taking || states.get(id) instanceof Serving) {
            return Futures.done();
        }
        replayMemory.begin(id);
        CompletableFuture<Replay.Result<ShardState>> read = untilCaughtUp(id, readLog(id), MOST_ROUNDS_TO_PREPARE);
        prepared.put(id, read);
        loop.resume(read).whenComplete((_, failure) -> {
            Duration kept = failure == null ? timeout.multipliedBy(2 * TIMEOUTS_TO_PREPARE) : Duration.ZERO;
            loop.schedule(kept, () -> {
                if (prepared.remove(id, read) && !(states.get(id) instanceof Taking)) {
                    replayMemory.end(id);
                }
            });
        });
        return read;
    }

    /** The log grows while it is read, and writers will wait for whatever is left. So a long reading is followed by another. */
    private CompletableFuture<Replay.Result<ShardState>> untilCaughtUp(
            ShardId id, CompletableFuture<Replay.Result<ShardState>> reading, int roundsLeft) {
        long began = loop.nanoTime();
        return loop.resume(reading).thenCompose(_ -> {
            boolean wasShort = loop.nanoTime() - began < timeout.toNanos() / 2;
            return wasShort || roundsLeft == 1 || states.containsKey(id)
                    ? reading
                    : untilCaughtUp(id, replay.resume(id, reading), roundsLeft - 1);
        });
    }

    private CompletableFuture<Replay.Result<ShardState>> readLog(ShardId id) {
        CompletableFuture<Replay.Result<ShardState>> earlier = prepared.remove(id);
        return earlier == null ? standby.replay(id) : replay.resume(id, earlier);
    }

    /** Stops without a write, for a successor that is claiming the shard because this node is too slow to hand it over. */
    void shed(Shard shard, NodeStatus successor, BooleanSupplier stillFit) {
        onceReadBy(successor, shard, stillFit, () -> {
            node.counters().increment(Counters.Count.SHEDS);
            enter(shard.id(), new Leaving(shard, successor.address()));
            shard.close("this node cannot keep up while others can");
        });
    }

    void handOver(Shard shard, NodeStatus successor, BooleanSupplier stillFit) {
        if (!awaited.containsValue(successor.address())) {
            onceReadBy(successor, shard, stillFit, () -> handOverNow(shard, successor));
        }
    }

    /**
     * The shard is served until its successor has read the log, so writers wait only for the end of it to be read. A successor
     * that fails or is late gets nothing. It reads on, and may be asked again.
     */
    private void onceReadBy(NodeStatus successor, Shard shard, BooleanSupplier stillFit, Runnable letGo) {
        if (awaited.putIfAbsent(shard.id(), successor.address()) != null) {
            return;
        }
        var ready = peers.send(
                successor.address(), List.of(new Call.PrepareShard(shard.id().name())));
        loop.resume(loop.cancelAfter(timeout.multipliedBy(TIMEOUTS_TO_PREPARE), ready))
                .whenComplete((replies, failure) -> {
                    if (failure != null || !(replies.getFirst() instanceof Reply.Done)) {
                        loop.schedule(timeout, () -> awaited.remove(shard.id()));
                        return;
                    }
                    awaited.remove(shard.id());
                    if (served().contains(shard) && stillFit.getAsBoolean()) {
                        letGo.run();
                    }
                });
    }

    /**
     * Writes the successor's claim. If that is stuck behind earlier writes, which may be the reason for the move, the
     * log is closed without it, and the successor claims the shard for itself.
     */
    void handOverNow(Shard shard, NodeStatus successor) {
        enter(shard.id(), new Leaving(shard, successor.address()));
        shard.handOver(new LogRecord.Claim(successor.address(), successor.run()));
        loop.schedule(timeout, () -> shard.close("the store was too slow to take its successor's claim"));
    }

    private void take(ShardId id, Start start) {
        if (!states.containsKey(id) && !map.isSplit(id)) {
            enter(id, new Taking());
            attempt(id, start);
        }
    }

    private void attempt(ShardId id, Start start) {
        var clock = new PhaseClock(loop, node.counters());
        var takeover = new Takeover<>(
                node.env(),
                replay,
                node.lossGuard(),
                clock,
                id,
                mine,
                servedEpochs.getOrDefault(id, 0L),
                (claim, waited) -> judge(id, claim, waited));
        replayMemory.begin(id);
        start.run(takeover).whenComplete((outcome, failure) -> {
            replayMemory.end(id);
            clock.stop();
            if (failure != null) {
                refuse(id, TidewaterException.from(failure));
                return;
            }
            switch (outcome) {
                case Takeover.Won<ShardState> won -> serve(id, won, clock);
                case Takeover.FoundSplit<ShardState> _ -> succeed(id, Takeover::run);
                case Takeover.FoundNoSplit<ShardState>(ShardId ancestor) -> forgetSplit(ancestor, id);
                case Takeover.Yielded<ShardState> _ -> enter(id, null);
            }
        });
    }

    /** A takeover yields only to a live claimant that still wants the shard, and may keep it. */
    private Takeover.Verdict judge(ShardId id, LogRecord.@Nullable Claim claim, Duration waited) {
        if (claim == null
                || claim.equals(UpgradeFences.NOBODYS)
                || claim.address().equals(mine.address())
                || membership.peers().isDead(claim.address())) {
            return Takeover.Verdict.DISPLACE;
        }
        NodeStatus claimant = membership.peers().statusOf(claim.address());
        if (claimant == null) {
            return Takeover.Verdict.UNSURE;
        }
        if (!claimant.run().equals(claim.run()) || !claimant.storeReachable() || listener.isDrained(claimant)) {
            return Takeover.Verdict.DISPLACE;
        }
        if (claimant.shards().stream().anyMatch(held -> held.id().equals(id.name()))) {
            return Takeover.Verdict.YIELD;
        }
        // The claim may be newer than the claimant's last status.
        return waited.compareTo(timeout) > 0 ? Takeover.Verdict.DISPLACE : Takeover.Verdict.UNSURE;
    }

    private void refuse(ShardId id, TidewaterException cause) {
        if (!(states.get(id) instanceof Refused(TidewaterException last)
                && Objects.equals(last.getMessage(), cause.getMessage()))) {
            LOG.warn(
                    "cannot take shard {}: {}",
                    id,
                    cause.getMessage(),
                    cause.code() == ErrorCode.INTERNAL ? cause : null);
        }
        enter(id, new Refused(cause));
        loop.schedule(timeout, cause.code().retryable() ? () -> enter(id, null) : () -> attempt(id, Takeover::run));
    }

    private void serve(ShardId id, Takeover.Won<ShardState> won, PhaseClock clock) {
        clock.enter(TakeoverPhase.OPEN);
        pools.catchUp().tookShard();
        var shard = new Shard(won, node, pools.leaseTo(id), this::gather);
        clock.stop();
        LOG.info(
                "serving shard {} at epoch {}, after {} ms and {} log objects: {}",
                id,
                shard.epoch(),
                clock.total().toMillis(),
                won.objectsReplayed(),
                clock.describe());
        servedEpochs.put(id, shard.epoch());
        node.counters().increment(Counters.Count.TAKEOVERS);

        tick();
        shard.inheritLoad(listener.lastLoadOf(id));
        shard.onEnd(end -> ended(id, end));
        enter(id, new Serving(shard));
    }

    private void ended(ShardId id, Shard.End end) {
        membership.highWater().saw(id.name(), end.position());
        Snapshot parent = end.parent();
        if (parent != null) {
            LOG.info("split shard {}", id);

            succeed(id, takeover -> takeover.runAfterSplit(parent));
        } else if (states.get(id) instanceof Leaving leaving) {
            String successor = leaving.successor();
            LOG.info("handed shard {} to {}: {}", id, successor, end.why());
            node.counters().increment(Counters.Count.HANDOVERS);
            loop.resume(loop.cancelAfter(timeout, peers.send(successor, List.of(new Call.AdoptShard(id.name())))))
                    .whenComplete((replies, failure) -> {
                        if (failure == null && replies.getFirst() instanceof Reply.Pong pong) {
                            membership.detector().heard(pong.status());
                        }
                        enter(id, null);
                    });
        } else {
            LOG.warn("no longer serving shard {}: {}", id, end.why());
            node.counters().increment(Counters.Count.CLAIMS_LOST);
            listener.lost();
            enter(id, null);
        }
    }

    private void succeed(ShardId parent, Start start) {
        map.markSplit(parent);
        parent.children().forEach(child -> take(child, start));
        enter(parent, null);
    }

    /** Its descendants that are served here are then let go of, like any shard that is not on the map. */
    private void forgetSplit(ShardId ancestor, ShardId tried) {
        LOG.warn("shard {} does not exist: the log of shard {} holds no split", tried, ancestor);
        map.undoSplit(ancestor);
        enter(tried, null);
    }

    private void enter(ShardId id, @Nullable State next) {
        states.compute(id, (_, _) -> next);
        if (next == null || next instanceof Serving) {
            Optional.ofNullable(changing.remove(id)).ifPresent(Stalls.Work::end);
        } else {
            changing.computeIfAbsent(id, _ -> node.stalls().begin("the change of owner of shard " + id))
                    .blame(
                            next instanceof Refused refused
                                    ? String.valueOf(refused.cause().getMessage())
                                    : "it waits for the store, or for its last owner to let go");
        }
        listener.changed(id);
    }

    private Duration gather() {
        return node.settings()
                .gather()
                .multipliedBy(Math.clamp(states.size(), SHARDS_AT_FULL_PACE, 5 * SHARDS_AT_FULL_PACE))
                .dividedBy(SHARDS_AT_FULL_PACE);
    }
}
