package io.tidewater.core.node;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.cluster.NodeStatus.ShardStatus;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.client.routing.Transport;
import io.tidewater.core.Counters;
import io.tidewater.core.claim.Replay;
import io.tidewater.core.claim.Takeover;
import io.tidewater.core.cluster.Directory;
import io.tidewater.core.cluster.Membership;
import io.tidewater.core.cluster.Placement;
import io.tidewater.core.layout.ShardId;
import io.tidewater.core.layout.ShardMap;
import io.tidewater.core.manifest.Manifest;
import io.tidewater.core.manifest.Snapshot;
import io.tidewater.core.record.LogRecord;
import io.tidewater.core.shard.NodeResources;
import io.tidewater.core.shard.Request;
import io.tidewater.core.shard.Shard;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The shards that this node serves, is taking or is giving up, and the calls that wait on them. Runs on the loop. */
final class Claims {
    private static final Logger LOG = LoggerFactory.getLogger(Claims.class);

    /** Calls wait this many failure timeouts for a shard that is changing hands before they are told to come back. */
    private static final int HOLD_TIMEOUTS = 3;

    /** Beyond this many shards a node gathers for longer, so that its log writes do not grow with them. */
    private static final int SHARDS_AT_FULL_PACE = 6;

    /** What the rest of the node needs to know. */
    interface Listener {
        /** The node's shards have changed. */
        void changed();

        void heard(NodeStatus peer);

        /** Another node took a shard without asking. */
        void lost();

        /** A call that this node can no longer serve or hold. */
        void reroute(Request request);

        /** Answers {@code moved}, even if the shard is here again. */
        void sendBack(Request request);

        Takeover.Verdict judge(ShardId shard, LogRecord.@Nullable Claim claim, Duration waited);
    }

    private interface Start {
        CompletableFuture<Takeover.Outcome> run(Takeover takeover);
    }

    /** One shard: being taken while {@code shard} is absent, and being given up once its log is no longer open. */
    private static final class Slot {
        final List<Request> held = new ArrayList<>();

        @Nullable
        Shard shard;

        @Nullable
        TidewaterException problem;

        /** The node that is asked to take the shard, although the log does not name it. */
        @Nullable
        String shedTo;
    }

    private final LogRecord.Claim mine;
    private final NodeResources node;
    private final Scheduler loop;
    private final ShardMap map;
    private final Replay replay;
    private final Standby standby;
    private final Transport peers;
    private final Listener listener;
    private final TreeMap<ShardId, Slot> slots = new TreeMap<>(Comparator.comparing(ShardId::name));

    /** Rule R4: a claim is served under at most once. */
    private final Map<ShardId, Long> servedEpochs = new HashMap<>();

    Claims(
            LogRecord.Claim mine,
            NodeResources node,
            ShardMap map,
            Membership membership,
            Transport peers,
            Listener listener) {
        this.mine = mine;
        this.node = node;
        this.loop = node.env().loop();
        this.map = map;
        this.replay = new Replay(node.env().store(), node.env().background(), map.roots());
        this.standby = new Standby(mine.address(), node, map, membership, replay, () -> node.isHurried() || !isQuiet());
        this.peers = peers;
        this.listener = listener;
    }

    boolean has(ShardId shard) {
        return slots.containsKey(shard);
    }

    /** Whether no shard is changing hands here. */
    boolean isQuiet() {
        return served().size()
                == slots.values().stream().filter(slot -> slot.problem == null).count();
    }

    List<Shard> served() {
        return slots.values().stream()
                .map(slot -> slot.shard)
                .filter(Objects::nonNull)
                .filter(shard -> shard.log().isOpen())
                .toList();
    }

    Optional<Shard> served(String name) {
        return served().stream()
                .filter(shard -> shard.manifest().shard().name().equals(name))
                .findFirst();
    }

    List<ShardStatus> statuses() {
        var statuses = new ArrayList<ShardStatus>();
        slots.forEach((id, slot) -> statuses.add(
                slot.shard != null && !slot.shard.log().isClosed()
                        ? slot.shard.status()
                        : new ShardStatus(
                                id.name(),
                                0,
                                false,
                                0,
                                0,
                                0,
                                0,
                                0,
                                0,
                                0,
                                slot.problem == null ? null : slot.problem.getMessage())));
        return statuses;
    }

    /** Serves or holds the call, unless the shard is not here at all. */
    boolean accept(ShardId id, Request request) {
        Slot slot = slots.get(id);
        if (slot == null) {
            return false;
        }
        if (slot.shard != null && slot.shard.log().isOpen()) {
            serve(slot.shard, request);
        } else if (slot.problem != null && !slot.problem.code().retryable()) {
            request.reply().complete(Reply.Failure.of(slot.problem));
        } else {
            hold(id, slot, request);
        }
        return true;
    }

    private void serve(Shard shard, Request request) {
        Futures.done().thenCompose(_ -> shard.serve(request)).whenComplete((reply, failure) -> {
            if (failure == null) {
                request.reply().complete(reply);
            } else if (TidewaterException.from(failure).code() == ErrorCode.MOVED) {
                loop.execute(() -> cutShort(request));
            } else if (request.reply().complete(Reply.Failure.of(failure))
                    && TidewaterException.from(failure).code() == ErrorCode.INTERNAL) {
                LOG.error("a {} call failed", request.call().getClass().getSimpleName(), failure);
            }
        });
    }

    /**
     * A call that the log's end cut short starts again, unless it is an append. That may be stored, and if a second copy
     * were refused, its sender would conclude that it is not.
     */
    private void cutShort(Request request) {
        if (request.call() instanceof Call.Append) {
            listener.sendBack(request);
        } else {
            listener.reroute(request);
        }
    }

    private void hold(ShardId id, Slot slot, Request request) {
        if (slot.held.isEmpty()) {
            loop.schedule(node.settings().failureTimeout().multipliedBy(HOLD_TIMEOUTS), () -> {
                var replaying = Reply.Failure.of(
                        ErrorCode.REPLAYING,
                        "shard " + id + " is changing owner"
                                + (slot.problem == null ? "" : ": " + slot.problem.getMessage()));
                takeHeld(slot).forEach(late -> late.reply().complete(replaying));
            });
        }
        slot.held.add(request);
    }

    /** Starts taking the shard, unless it is here already. */
    void take(ShardId id) {
        take(id, takeover -> takeover.runFrom(standby.replay(id)));
    }

    /** Closes the log without the claim for a successor, which would wait behind everything that is late already. */
    void shed(Shard shard, String taker) {
        LOG.warn(
                "this node's logs cannot keep up, so it gives up shard {}",
                shard.manifest().shard());
        node.counters().increment(Counters.Count.SHEDS);
        Objects.requireNonNull(slots.get(shard.manifest().shard())).shedTo = taker;
        shard.log().close();
    }

    void tick(Placement placement, Directory directory) {
        node.rush().observe(node.pool().hasBurstUnderWay() || !isQuiet(), loop.nanoTime());
        standby.tick(placement, directory, served());
    }

    /** Reads shards and forgets them, so that the first real takeover does not run in code that is not compiled yet. */
    void rehearse(List<ShardId> shards) {
        if (!shards.isEmpty()) {
            loop.resume(replay.load(shards.getFirst())
                            .thenAcceptAsync(
                                    read -> read.manifest().snapshot().encode(),
                                    node.env().background()))
                    .thenRun(() -> rehearse(shards.subList(1, shards.size())));
        }
    }

    private void take(ShardId id, Start start) {
        if (!has(id) && !map.isSplit(id)) {
            var slot = new Slot();
            slots.put(id, slot);
            attempt(id, slot, start);
            listener.changed();
        }
    }

    private void attempt(ShardId id, Slot slot, Start start) {
        long began = loop.nanoTime();
        start.run(new Takeover(
                        node.env(),
                        replay,
                        id,
                        mine,
                        servedEpochs.getOrDefault(id, 0L),
                        (claim, waited) -> listener.judge(id, claim, waited)))
                .whenComplete((outcome, failure) -> {
                    if (failure != null) {
                        failed(id, slot, TidewaterException.from(failure));
                        return;
                    }
                    switch (outcome) {
                        case Takeover.Won won -> {
                            LOG.info(
                                    "serving shard {} at epoch {}, after {} ms and {} log objects",
                                    id,
                                    won.manifest().epoch(),
                                    (loop.nanoTime() - began) / 1_000_000,
                                    won.manifest().position() - won.snapshotPosition());
                            begin(id, slot, won);
                        }
                        case Takeover.FoundSplit _ -> succeed(id, slot, Takeover::run);
                        case Takeover.Yielded _ -> vacate(id, slot);
                    }
                });
    }

    /** A damaged shard stays here, so that its calls and the status name the object, and other nodes do not churn. */
    private void failed(ShardId id, Slot slot, TidewaterException cause) {
        LOG.warn("cannot take shard {}: {}", id, cause.getMessage(), cause.code() == ErrorCode.INTERNAL ? cause : null);
        slot.problem = cause;
        takeHeld(slot).forEach(listener::reroute);
        loop.schedule(
                node.settings().failureTimeout(),
                cause.code().retryable() ? () -> vacate(id, slot) : () -> attempt(id, slot, Takeover::run));
    }

    private void begin(ShardId id, Slot slot, Takeover.Won won) {
        servedEpochs.put(id, won.manifest().epoch());
        node.counters().increment(Counters.Count.TAKEOVERS);
        var shard = new Shard(won.manifest(), won.snapshotPosition(), node, this::gather);
        slot.shard = shard;
        slot.problem = null;
        shard.log().onClose(() -> closed(id, slot, shard.manifest()));
        listener.changed();
        takeHeld(slot).forEach(listener::reroute);
    }

    /** The manifest shows how the log ended: with a split, with a claim for a successor, or at another node's hands. */
    private void closed(ShardId id, Slot slot, Manifest manifest) {
        LogRecord.Claim last = manifest.claim();
        String successor = last == null || last.equals(mine) ? slot.shedTo : last.address();
        if (manifest.isSplit()) {
            Snapshot parent = manifest.snapshot();
            succeed(id, slot, takeover -> takeover.runAfterSplit(parent));
        } else if (successor != null) {
            node.counters().increment(Counters.Count.HANDOVERS);
            LOG.info("handed shard {} to {}", id, successor);
            CompletableFuture<List<Reply>> told = loop.cancelAfter(
                    node.settings().failureTimeout(), peers.send(successor, List.of(new Call.AdoptShard(id.name()))));
            told.whenCompleteAsync(
                    (replies, failure) -> {
                        if (failure == null && replies.getFirst() instanceof Reply.Pong pong) {
                            listener.heard(pong.status());
                        }
                        vacate(id, slot);
                    },
                    loop);
        } else {
            listener.lost();
            vacate(id, slot);
        }
    }

    private void succeed(ShardId parent, Slot slot, Start start) {
        map.markSplit(parent);
        parent.children().forEach(child -> take(child, start));
        vacate(parent, slot);
    }

    private void vacate(ShardId id, Slot slot) {
        slots.remove(id, slot);
        listener.changed();
        takeHeld(slot).forEach(listener::reroute);
    }

    private Duration gather() {
        return node.settings()
                .gather()
                .multipliedBy(Math.clamp(slots.size(), SHARDS_AT_FULL_PACE, 5 * SHARDS_AT_FULL_PACE))
                .dividedBy(SHARDS_AT_FULL_PACE);
    }

    private static List<Request> takeHeld(Slot slot) {
        List<Request> held = List.copyOf(slot.held);
        slot.held.clear();
        return held;
    }
}
