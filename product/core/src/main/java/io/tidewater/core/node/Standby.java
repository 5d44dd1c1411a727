package io.tidewater.core.node;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.core.control.membership.Membership;
import io.tidewater.core.control.placement.ClusterView;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.ShardMap;
import io.tidewater.core.format.snapshot.Snapshot;
import io.tidewater.core.log.LogFollower;
import io.tidewater.core.log.Replay;
import io.tidewater.core.memory.MemoryPool;
import io.tidewater.core.pack.CacheSweeper;
import io.tidewater.core.pack.PackMirror;
import io.tidewater.core.runtime.Environment;
import io.tidewater.core.shard.NodeServices;
import io.tidewater.core.shard.Shard;
import io.tidewater.core.shard.state.ShardState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps this node ready for the shards that it would be dealt if their owner died: it follows each one's log, has its packs
 * in the cache, and looks for the log's end as soon as the owner is late with a ping. Runs on the loop.
 */
final class Standby {
    /** After a death every survivor has new shards to stand by for, and reading them at once would slow the takeover. */
    private static final int TIMEOUTS_BEFORE_READING = 5;

    /** A node that has a backlog has short lulls too. */
    private static final int TIMEOUTS_OF_CALM = 2;

    /** Logs are not followed at the start of a burst. A takeover then has at most this much more to read. */
    private static final int TIMEOUTS_OF_PAUSE = 1;

    /** A node that is behind needs its cores for its own writers, and its peers are slow to count as dead anyway. */
    private static final int TIMEOUTS_WHILE_BEHIND = 25;

    /** A dead owner's shards are nobody's to inherit any more, just when they are about to be taken. */
    private static final int TIMEOUTS_OF_GRACE = 3;

    /** In a burst a live owner can be late again and again, when there is least time to read its log. */
    private static final int TIMEOUTS_BETWEEN_ALARMS = 5;

    /** Longer than a shard takes to change hands, and than a pack takes from the cache to the log. */
    private static final int TIMEOUTS_BETWEEN_SWEEPS = 5;

    private static final class Watch {
        final long sinceNanos;
        String owner;
        long wantedNanos;
        long nextReadNanos;

        /** When the log was read, if the owner has been late ever since. */
        @Nullable
        Long lateNanos;

        @Nullable
        LogFollower<ShardState> start;

        List<Snapshot.Pack> packs = List.of();

        Watch(String owner, long now) {
            this.owner = owner;
            this.sinceNanos = now;
            this.nextReadNanos = now;
        }
    }

    private final String address;
    private final Environment env;
    private final long timeoutNanos;
    private final MemoryPool memory;
    private final ShardMap map;
    private final Membership membership;
    private final Replay<ShardState> replay;
    private final PackMirror mirror;
    private final CacheSweeper sweeper;
    private final BooleanSupplier busy;
    private final boolean enabled;
    private final Map<ShardId, Watch> watches = new LinkedHashMap<>();
    private long calmAtNanos;
    private long busySinceNanos;
    private long nextPlanNanos;
    private long nextSweepNanos;
    private boolean packsChanged;

    Standby(
            String address,
            NodeServices node,
            ShardMap map,
            Membership membership,
            Replay<ShardState> replay,
            MemoryPool memory,
            BooleanSupplier hurried) {
        this.address = address;
        this.env = node.env();
        this.timeoutNanos = node.settings().failureTimeout().toNanos();
        this.memory = memory;
        this.map = map;
        this.membership = membership;
        this.replay = replay;
        this.busy = () -> hurried.getAsBoolean() || membership.delay().isLagging();
        this.mirror = new PackMirror(env, node.counters(), busy);
        this.sweeper = new CacheSweeper(env);
        this.enabled = node.settings().standby();
        this.nextPlanNanos = env.loop().nanoTime();
        this.nextSweepNanos = nextPlanNanos;
        this.calmAtNanos = nextPlanNanos;
        this.busySinceNanos = nextPlanNanos;
    }

    void tick(ClusterView view, List<Shard> served) {
        long now = env.loop().nanoTime();
        if (busy.getAsBoolean()) {
            calmAtNanos = now + TIMEOUTS_OF_CALM * timeoutNanos;
        } else if (!membership.delay().isBehind()) {
            busySinceNanos = now;
        }
        if (now - nextSweepNanos >= 0) {
            nextSweepNanos = now + TIMEOUTS_BETWEEN_SWEEPS * timeoutNanos;
            sweepCache(served);
        }
        if (enabled && now - nextPlanNanos >= 0) {
            nextPlanNanos = now + timeoutNanos;
            packsChanged = true;
            view.followedBy(address).forEach(followed -> {
                ShardId shard = ShardId.parse(followed.shard().id(), map.roots());
                String owner = followed.node().address();
                Watch watch = watches.computeIfAbsent(shard, _ -> new Watch(owner, now));
                watch.owner = owner;
                watch.wantedNanos = now;
            });
            watches.values().removeIf(watch -> now - watch.wantedNanos > TIMEOUTS_OF_GRACE * timeoutNanos);
        }
        watches.forEach((shard, watch) -> {
            ClusterView.Holder holder = view.holderOf(shard.name());
            if (holder != null && holder.node().address().equals(watch.owner)) {
                follow(shard, watch, holder.shard(), now);
            }
        });
        memory.holds(heldBytes());
        if (packsChanged) {
            packsChanged = false;
            mirror.keep(wantedPacks(served).toList());
        }
        mirror.advance();
    }

    /**
     * The packs of the shards that the node follows, and of those that it serves, which it may have taken without following them.
     * Every shard's newest come first, since tables that are often checkpointed have rows only there.
     */
    private Stream<Snapshot.Pack> wantedPacks(List<Shard> served) {
        List<List<Snapshot.Pack>> shards = Stream.concat(
                        served.stream().map(Shard::packs),
                        watches.values().stream().map(watch -> watch.packs))
                .toList();
        int most = shards.stream().mapToInt(List::size).max().orElse(0);
        return IntStream.range(0, most)
                .boxed()
                .flatMap(age -> shards.stream()
                        .filter(packs -> age < packs.size())
                        .map(packs -> packs.reversed().get(age)));
    }

    private void sweepCache(List<Shard> served) {
        sweeper.sweep(wantedPacks(served).map(Snapshot.Pack::key).collect(Collectors.toSet()));
    }

    private void follow(ShardId shard, Watch watch, NodeStatus.ShardStatus status, long now) {
        if (now - watch.sinceNanos < TIMEOUTS_BEFORE_READING * timeoutNanos) {
            return;
        }
        if (watch.start == null) {
            watch.start = new LogFollower<>(replay, shard);
        }
        if (!watch.start.hasBegun() && now - calmAtNanos < 0) {
            // A replay from the start costs as much as a takeover, and clients are waiting for these cores.
            return;
        }
        packsChanged |= !watch.packs.equals(watch.start.packs());
        watch.packs = watch.start.packs();
        // To a node that is behind, every owner seems late.
        boolean isBehind = membership.delay().isBehind();
        if (!membership.peers().isLate(watch.owner)) {
            watch.lateNanos = null;
            if (watch.start.heldBytes() > 0 && heldBytes() > memory.limitBytes()) {
                watch.start.forget(status.snapshotPosition());
            }
            long pause = (isBehind ? TIMEOUTS_WHILE_BEHIND : TIMEOUTS_OF_PAUSE) * timeoutNanos;
            if (now - busySinceNanos >= pause || !(isBehind || busy.getAsBoolean())) {
                watch.start.follow(status.position(), status.snapshotPosition());
            }
        } else if (watch.lateNanos == null && now - watch.nextReadNanos >= 0 && !isBehind) {
            watch.lateNanos = now;
            watch.nextReadNanos = now + TIMEOUTS_BETWEEN_ALARMS * timeoutNanos;
            watch.start.readLog();
        }
    }

    private long heldBytes() {
        return watches.values().stream()
                .mapToLong(watch -> watch.start == null ? 0 : watch.start.heldBytes())
                .sum();
    }

    /** Replays the shard for a takeover, from as far as this node has read. */
    CompletableFuture<Replay.Result<ShardState>> replay(ShardId shard) {
        Watch watch = watches.get(shard);
        LogFollower<ShardState> start = watch == null ? null : watch.start;
        if (watch == null || start == null) {
            return replay.load(shard);
        }
        watch.start = null;
        // An owner that is only cut from this node goes on writing, and a claim would follow it one object at a time.
        return start.finish(watch.lateNanos != null
                && membership.peers().isDead(watch.owner)
                && env.loop().nanoTime() - watch.lateNanos < 2 * timeoutNanos);
    }
}
