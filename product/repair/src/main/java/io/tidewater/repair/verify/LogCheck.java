package io.tidewater.repair.verify;

import static io.tidewater.api.time.Futures.await;

import io.tidewater.core.control.buckets.Trials;
import io.tidewater.core.format.Envelope;
import io.tidewater.core.format.Heartbeat;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.LogFolder;
import io.tidewater.core.format.SavedStatus;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.TrashFate;
import io.tidewater.core.format.TrashKey;
import io.tidewater.core.format.TrashList;
import io.tidewater.core.format.record.LogObject;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.snapshot.Snapshot;
import io.tidewater.core.log.Replay;
import io.tidewater.core.loss.HighWaterMarks;
import io.tidewater.core.shard.state.Reconciler;
import io.tidewater.core.shard.state.ShardState;
import io.tidewater.store.ObjectStore;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ForkJoinPool;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Opens every heartbeat, log object, snapshot and trash object, and replays every shard. */
final class LogCheck {
    private static final int OBJECTS_AT_ONCE = 32;
    private static final int SHARDS_AT_ONCE = 8;
    private static final Pattern SHARD_KEY =
            Pattern.compile(Keys.SHARDS + "([^/]+)/(?:in-[0-9]+/)?(log|snapshots)/[0-9]+(?:-\\w+)?");

    private final ObjectStore store;
    private final Inventory inventory;
    private final Faults faults;
    private final Replay<ShardState> replay;
    private final HighWaterMarks witness;
    private final Map<String, Long> reportedPositions = new ConcurrentHashMap<>();
    private final Queue<ShardState> manifests = new ConcurrentLinkedQueue<>();

    LogCheck(ObjectStore store, int roots, Inventory inventory, Faults faults) {
        this.store = store;
        this.inventory = inventory;
        this.faults = faults;
        this.witness = new HighWaterMarks(store);
        this.replay = new Replay<>(ShardState::new, store, ForkJoinPool.commonPool(), roots);
    }

    /** The manifests of the unsplit shards, but for those that do not replay. */
    List<ShardState> run(List<ShardId> firstShards) {
        faults.checkEach(inventory.heartbeats(), OBJECTS_AT_ONCE, this::readHeartbeat);
        faults.checkEach(inventory.under(Keys.TRASH), OBJECTS_AT_ONCE, this::readTrash);
        faults.checkEach(inventory.under(Keys.SHARDS), OBJECTS_AT_ONCE, this::readShardObject);
        faults.checkEach(firstShards, SHARDS_AT_ONCE, root -> await(witness.readMarks(root)));
        faults.checkEach(firstShards, SHARDS_AT_ONCE, this::checkShard);
        return List.copyOf(manifests);
    }

    private void readHeartbeat(String key) {
        for (SavedStatus.SavedShard shard : Envelope.HEARTBEAT
                .read(key, fetch(key), Heartbeat.class)
                .status()
                .shards()) {
            reportedPositions.merge(shard.id(), shard.position(), Math::max);
        }
    }

    private void readTrash(String key) {
        Keys.numberIn(key);
        TrashKey.of(key).ifPresent(filing -> reportedPositions.merge(filing.shard(), filing.position(), Math::max));
        if (TrashKey.decidedBy(key).isPresent()) {
            TrashFate.read(key, fetch(key));
            return;
        }
        TrashList list = Envelope.TRASH.read(key, fetch(key), TrashList.class);
        if (TrashKey.permitFor(key).map(inventory.under(Keys.TRASH)::contains).orElse(true) && !isSpared(key)) {
            list.keys().forEach(inventory::doom);
        }
    }

    private boolean isSpared(String list) {
        return await(TrashFate.find(store, list)).filter(TrashFate::spared).isPresent();
    }

    private void readShardObject(String key) {
        Matcher name = SHARD_KEY.matcher(key);
        if (Keys.isMark(key)) {
            reportedPositions.merge(Keys.shardOfMark(key), Keys.numberIn(key), Math::max);
        } else if (!name.matches()) {
            faults.add("object %s is not one that Tidewater writes", key);
        } else if (name.group(2).equals("snapshots")) {
            if (!LogFolder.isMarker(key)) {
                Snapshot.decode(key, fetch(key));
            }
        } else if (Keys.isLogTrial(key)) {
            if (!await(store.find(key)).map(Trials::isTrial).orElse(true)) {
                faults.add("object %s is not one that Tidewater writes: only zeros go to position 0", key);
            }
        } else {
            LogObject.decode(key, fetch(key));
        }
    }

    private void checkShard(ShardId shard) {
        ShardState shardState = faults.read(
                        "shard " + shard, () -> await(replay.load(shard)).state())
                .orElse(null);
        if (shardState == null) {
            checkChildren(shard, false);
            return;
        }
        Snapshot state = shardState.snapshot();
        faults.checkEach(
                state.chain().kept(state.fences()), OBJECTS_AT_ONCE, place -> checkFence(place.keyIn(shard.name())));
        if (shardState.isSplit()) {
            checkChildren(shard, state.canPassOn());
        } else {
            checkEnd(shardState);
            noteGarbage(shardState);
            manifests.add(shardState);
        }
    }

    /** A child with a snapshot of its own replays whatever has become of its parent. */
    private void checkChildren(ShardId parent, boolean canInherit) {
        boolean hasSplit = parent.children().stream().anyMatch(this::hasSnapshot);
        for (ShardId child : parent.children()) {
            if (canInherit || hasSnapshot(child)) {
                checkShard(child);
            } else if (hasSplit) {
                faults.add("shard %s has no snapshot, and cannot start from shard %s", child, parent);
            }
        }
        if (!canInherit && !hasSplit) {
            faults.add("the tables of shard %s cannot be checked, since its last state is lost", parent);
        }
    }

    private boolean hasSnapshot(ShardId shard) {
        return !inventory.under(Keys.snapshotsOf(shard)).isEmpty();
    }

    /** Rule R3. Without its claim, a deposed owner could write at that position and believe that it succeeded. */
    private void checkFence(String key) {
        boolean fences = await(store.find(key))
                .map(bytes -> LogObject.decode(key, bytes).records())
                .filter(records -> records.size() == 1 && records.getFirst() instanceof LogRecord.Fence)
                .isPresent();
        if (!fences) {
            faults.add("the claim or split at %s is missing", key);
        }
    }

    /** A log that has lost its newest objects still replays, so other objects must bear witness to its length. */
    private void checkEnd(ShardState shardState) {
        ShardId shard = shardState.shard();
        long reported = Math.max(witness.owedBy(shard), reportedPositions.getOrDefault(shard.name(), 0L));
        if (reported > shardState.position()) {
            faults.add(
                    "the log of shard %s ends at position %d, but a heartbeat shows that it reached %d",
                    shard, shardState.position(), reported);
        }
        if (inventory.lastEpochOf(shard) > shardState.epoch()) {
            faults.add("the log of shard %s ends in epoch %d, but a later one has uploads", shard, shardState.epoch());
        }
        // A woken node may have stored the snapshot of a child whose split an accepted loss has undone.
        long undoneBelow = Reconciler.wasRepaired(shardState) ? shardState.position() : 0;
        if (shard.children().stream()
                .flatMap(child -> inventory.under(Keys.snapshotsOf(child)).stream())
                .anyMatch(key -> Keys.numberIn(key) >= undoneBelow)) {
            faults.add("the log of shard %s lacks the split that made its children", shard);
        }
    }

    private void noteGarbage(ShardState shardState) {
        shardState.garbage().packs().forEach(inventory::doom);
        shardState.garbage().files().forEach(inventory::doom);
        shardState.inheritedPacks().forEach(inherited -> inherited.packs().forEach(inventory::linger));
        shardState.ledger().epochs().forEach(inventory::disown);
    }

    private byte[] fetch(String key) {
        return await(store.get(key));
    }
}
