package io.tidewater.simulator.check;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.LogFolder;
import io.tidewater.core.format.LogPlace;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.ShardMap;
import io.tidewater.core.format.UploadKey;
import io.tidewater.core.format.record.FlatRecords;
import io.tidewater.core.format.record.LogObject;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.Outcome;
import io.tidewater.core.format.snapshot.Snapshot;
import io.tidewater.core.shard.state.ShardState;
import io.tidewater.core.shard.state.Tablet;
import io.tidewater.simulator.world.Host;
import io.tidewater.simulator.world.StoreRequest;
import io.tidewater.simulator.world.World;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Every shard as it really is. Its history is the first object to land at each position of its chain, whatever any node believes and
 * whatever has been trimmed since.
 */
public final class TrueHistory {
    private final World world;
    private final NavigableMap<String, byte[]> objects;
    private final ShardMap map;
    private final Map<String, Chronicle> chronicles = new TreeMap<>();

    /** By shard, the epoch at which it carried on after the last accepted loss. */
    private final Map<String, Long> repairedEpochs = new HashMap<>();

    private boolean woundBack;

    /** An object that has just extended a shard's history, and what each of its records came to. */
    record Extension(List<LogRecord> records, List<Outcome> outcomes) {}

    private static final class Chronicle {
        final ShardState shardState;
        final long origin;

        /** By key, the first write to land, which is a stray unless the chain comes to it. */
        final Map<String, StoreRequest> log = new HashMap<>();

        final Map<Long, Snapshot> states = new HashMap<>();
        final Map<Long, Long> steps = new HashMap<>();
        final Map<Host, Long> lastWriteStep = new HashMap<>();

        /** When each process, as the true owner, last found the next position free. */
        final Map<Host, Long> lastReadStep = new HashMap<>();

        /** It began with an accepted loss, whose snapshot hides whatever lands at or below it. */
        boolean repaired;

        /** The one process that has written under the current claim. */
        @Nullable
        Host writer;

        Chronicle(Snapshot first) {
            shardState = new ShardState(first);
            origin = first.position();
            states.put(origin, first);
        }
    }

    TrueHistory(World world, NavigableMap<String, byte[]> objects, int roots) {
        this.world = world;
        this.objects = objects;
        this.map = new ShardMap(roots);
        map.shards().forEach(shard -> chronicles.put(shard.name(), new Chronicle(Snapshot.empty(shard))));
    }

    /** The shard that a key under {@code shards/} belongs to. */
    public Optional<ShardId> shardOf(String key) {
        return key.startsWith(Keys.SHARDS) && !Keys.isMark(key) && !Keys.isLogTrial(key)
                ? Optional.of(ShardId.parse(key.split("/", 3)[1], map.roots()))
                : Optional.empty();
    }

    /** The records that a request would put in a log. Any other request has none. */
    public List<LogRecord> recordsIn(StoreRequest request) {
        return shardOf(request.key())
                .filter(_ -> request.puts() && Keys.isInALog(request.key()))
                .map(_ -> LogObject.decode(request.key(), request.bytes()).records())
                .orElse(List.of());
    }

    public List<ShardState> manifests() {
        return map.shards().stream().map(shard -> chronicleOf(shard).shardState).toList();
    }

    /** Those that exist, and are not being dropped. */
    List<TableDefinition> tables() {
        return manifests().stream()
                .flatMap(shardState -> shardState.tablets().stream())
                .filter(tablet -> tablet.isHome() && !tablet.isDropped())
                .map(Tablet::definition)
                .toList();
    }

    /** The position from which a replay of the shard's own log would start. */
    public long startOf(ShardId shard) {
        return newestSnapshotOf(shard).orElse(chronicleOf(shard).origin);
    }

    long stepOf(ShardId shard, long position) {
        return Objects.requireNonNull(chronicleOf(shard).steps.get(position));
    }

    /** Takes the states that {@code accept-loss} has stored for the truth. */
    void carryOnFromSnapshots() {
        chronicles.keySet().forEach(shard -> repairedEpochs.put(shard, Long.MAX_VALUE));
        for (ShardId shard : map.shards()) {
            String key = newestSnapshotKey(shard).orElseThrow();
            var next = new Chronicle(Snapshot.decode(key, Objects.requireNonNull(objects.get(key))));
            next.repaired = true;
            next.lastWriteStep.putAll(chronicleOf(shard).lastWriteStep);
            next.lastReadStep.putAll(chronicleOf(shard).lastReadStep);
            chronicles.put(shard.name(), next);
            repairedEpochs.put(shard.name(), next.shardState.epoch());
        }
    }

    /** Whether an owner from before an accepted loss uploaded this. It may be the last copy of a row, and so may stay. */
    boolean predatesALoss(String key) {
        return UploadKey.of(key)
                .filter(upload -> upload.epoch() <= repairedEpochs.getOrDefault(upload.shard(), -1L))
                .isPresent();
    }

    public ShardState manifestOf(TableName table, int tablet) {
        return manifestAt(HashSpace.positionOf(table, tablet));
    }

    public ShardState manifestAt(long hashPosition) {
        return chronicleOf(map.shardAt(hashPosition)).shardState;
    }

    public @Nullable Tablet tablet(TableName table, int tablet) {
        return manifestOf(table, tablet).named(table, tablet);
    }

    /** A test has wound the store back. What is missing from now on is no fault of a write that was in flight. */
    public void windBack() {
        woundBack = true;
    }

    boolean isWoundBack() {
        return woundBack;
    }

    /** Whether, since that step, the process has extended the log that holds this position of the hash space. */
    boolean hasWrittenSince(Host node, long position, long step) {
        return chronicles.values().stream()
                .anyMatch(chronicle -> chronicle.shardState.shard().contains(position)
                        && chronicle.lastWriteStep.getOrDefault(node, -1L) >= step);
    }

    /** Whether, since that step, the process has found that log's next position free while the log was its own. */
    boolean hasReadSince(Host node, long position, long step) {
        return chronicles.values().stream()
                .anyMatch(chronicle -> chronicle.shardState.shard().contains(position)
                        && chronicle.lastReadStep.getOrDefault(node, -1L) >= step);
    }

    void missed(StoreRequest read) {
        Chronicle chronicle = Keys.isInALog(read.key())
                ? shardOf(read.key()).map(shard -> chronicles.get(shard.name())).orElse(null)
                : null;
        if (chronicle == null) {
            return;
        }
        ShardState shardState = chronicle.shardState;
        LogRecord.Claim claim = shardState.claim();
        // After a split the next position stays free for ever, while the children go on.
        if (claim != null
                && !shardState.isSplit()
                && claim.address().equals(read.sender().name())
                && (chronicle.writer == null || chronicle.writer.equals(read.sender()))
                && read.key().equals(shardState.keyAt(shardState.position() + 1))) {
            chronicle.lastReadStep.put(read.sender(), world.steps());
        }
    }

    /** Gives each object that this adds to the history to {@code audit}. One that fills a hole may add several. */
    void landed(ShardId shard, StoreRequest request, Consumer<Extension> audit) {
        Chronicle chronicle = chronicleOf(shard);
        ShardState shardState = chronicle.shardState;
        String key = request.key();
        long before = shardState.position();
        if (chronicle.repaired && Keys.numberIn(key) <= chronicle.origin) {
            world.coverage().count("a write from before an accepted loss landed after it");
        } else if (LogFolder.isMarker(key)) {
            if (startOf(shard) < Keys.numberIn(key)) {
                throw Promise.AcknowledgedRowsAppearOnce.broken(request + " stands for a snapshot that is not stored");
            }
        } else if (!Keys.isInALog(key)) {
            checkSnapshot(chronicle, request);
        } else {
            checkLogObject(chronicle, request);
            while (!shardState.isSplit() && chronicle.log.containsKey(shardState.keyAt(shardState.position() + 1))) {
                StoreRequest next =
                        Objects.requireNonNull(chronicle.log.get(shardState.keyAt(shardState.position() + 1)));
                audit.accept(extend(chronicle, LogObject.decode(next.key(), next.bytes()), next));
            }
        }
        if (shardState.position() == before) {
            checkRecoverable(shard);
        }
    }

    private void checkLogObject(Chronicle chronicle, StoreRequest request) {
        ShardState shardState = chronicle.shardState;
        LogObject object = LogObject.decode(request.key(), request.bytes());
        long counted = object.countedWhenSent();
        if (counted > shardState.position()
                || !shardState
                        .chain()
                        .placeOf(counted + 1)
                        .segment()
                        .equals(object.place().segment())) {
            throw Promise.LostClaimCommitsNothing.broken(request + " builds on what is not in the history");
        }
        if (object.counted() != null) {
            world.coverage().count("a write was sent early");
        }
        StoreRequest first = chronicle.log.putIfAbsent(request.key(), request);
        if (!request.key().equals(shardState.keyAt(object.position()))) {
            world.coverage().count("a stray landed beyond a link");
        } else if (first == null) {
            if (object.position() > shardState.position() + 1) {
                world.coverage().count("a write landed beyond a hole");
            }
        } else if (Arrays.equals(first.bytes(), request.bytes())) {
            world.coverage().count("a repeated write landed in a trimmed hole");
        } else if (object.holdsClaim()) {
            world.coverage().count("a claim landed in a trimmed hole");
        } else {
            throw Promise.LostClaimCommitsNothing.broken(request + " was stored where the history has another object");
        }
    }

    private Extension extend(Chronicle chronicle, LogObject object, StoreRequest request) {
        ShardState shardState = chronicle.shardState;
        if (!shardState.isContinuedBy(object)) {
            throw Promise.AcknowledgedRowsAppearOnce.broken(request + ", of epoch " + object.epoch()
                    + ", cannot follow position " + shardState.position() + ", of epoch " + shardState.epoch());
        }
        if (shardState.isMovedBy(object)) {
            world.coverage().count("a log moved to another bucket");
        }
        if (object.holdsClaim() && !shardState.isMovedBy(object)) {
            chronicle.writer = null;
        } else {
            LogRecord.Claim claim = shardState.claim();
            if (claim == null
                    || !claim.address().equals(request.sender().name())
                    || (chronicle.writer != null && !chronicle.writer.equals(request.sender()))) {
                throw Promise.LostClaimCommitsNothing.broken(request + " was stored under " + claim);
            }
            chronicle.writer = request.sender();
            chronicle.lastWriteStep.put(request.sender(), world.steps());
        }
        // As plain records, so that the nodes' shorter way with a flat object is checked against the long one.
        List<LogRecord> records = List.copyOf(object.records());
        List<Outcome> outcomes = shardState.apply(object.with(records));
        if (object.records() instanceof FlatRecords flat) {
            world.coverage()
                    .count(
                            flat.others().isEmpty()
                                    ? "a flat object had only batches"
                                    : "a flat object had other records");
        }
        world.note(() -> "  epoch " + object.epoch() + " " + records);
        Snapshot state = shardState.snapshot();
        chronicle.steps.put(object.position(), world.steps());
        chronicle.states.put(object.position(), state);
        if (shardState.isSplit()) {
            map.markSplit(shardState.shard());
            shardState
                    .shard()
                    .children()
                    .forEach(child -> chronicles.put(child.name(), new Chronicle(state.childState(child))));
        }
        return new Extension(records, outcomes);
    }

    /** This also shows that a node which began from a snapshot reaches the same state as a replay of the whole log. */
    private void checkSnapshot(Chronicle chronicle, StoreRequest request) {
        long position = Keys.numberIn(request.key());
        if (isClosing(chronicle, position)) {
            return;
        }
        Snapshot state = chronicle.states.get(position);
        if (state != null && Arrays.equals(state.withoutRows().encode(), request.bytes())) {
            checkPacked(chronicle.shardState, position, request);
        } else if (state == null || !Arrays.equals(state.encode(), request.bytes())) {
            throw Promise.AcknowledgedRowsAppearOnce.broken(
                    request + " holds " + Snapshot.decode(request.key(), request.bytes()) + ", not " + state);
        }
    }

    /** The rows that a snapshot leaves out must have left the log by the time that it is stored. */
    private static void checkPacked(ShardState now, long position, StoreRequest request) {
        if (now.tablets().stream()
                .flatMap(tablet -> tablet.generations().unmerged().stream())
                .flatMap(generation -> generation.logged().stream())
                .anyMatch(batch -> batch.position() <= position)) {
            throw Promise.AcknowledgedRowsAppearOnce.broken(request + " leaves out rows that no pack holds");
        }
    }

    private static boolean isClosing(Chronicle chronicle, long snapshotPosition) {
        return chronicle.shardState.isSplit() && snapshotPosition > chronicle.shardState.position();
    }

    /** Fails unless a node that started now could replay each of the shards that descend from this one. */
    void checkRecoverable(ShardId changed) {
        for (ShardId shard : map.shards()) {
            if (!woundBack && changed.contains(shard.start())) {
                checkReplayOf(shard);
            }
        }
    }

    private void checkReplayOf(ShardId shard) {
        Chronicle chronicle = chronicleOf(shard);
        long from = newestSnapshotOf(shard).orElseGet(() -> {
            shard.parent(map.roots()).ifPresent(this::checkReplayOf);
            return chronicle.origin;
        });
        if (isClosing(chronicle, from)) {
            throw Promise.AcknowledgedRowsAppearOnce.broken("a child still needs the last state of shard " + shard);
        }
        for (long position = from + 1; position <= chronicle.shardState.position(); position++) {
            String key = chronicle.shardState.keyAt(position);
            if (!Arrays.equals(
                    objects.get(key),
                    Objects.requireNonNull(chronicle.log.get(key)).bytes())) {
                throw Promise.AcknowledgedRowsAppearOnce.broken("a replay needs " + key);
            }
        }
    }

    public Optional<Long> newestSnapshotOf(ShardId shard) {
        return newestSnapshotKey(shard).map(Keys::numberIn);
    }

    private Optional<String> newestSnapshotKey(ShardId shard) {
        return chronicleOf(shard).shardState.foldersAfter(0).stream()
                .flatMap(folder ->
                        objects.subMap(folder.snapshots(), folder.snapshots() + Character.MAX_VALUE).keySet().stream())
                .filter(key -> !LogFolder.isMarker(key))
                .max(Comparator.comparingLong(Keys::numberIn));
    }

    public String keyAt(ShardId shard, long position) {
        return chronicleOf(shard).shardState.keyAt(position);
    }

    /** Rules R3 and R4: no fence goes, and whoever meets a hole must find the reason in the same folder. */
    void checkDeletion(ShardId shard, String deleted) {
        if (Keys.isInALog(deleted)) {
            LogPlace place = LogPlace.of(deleted);
            Chronicle chronicle = chronicleOf(shard);
            ShardState shardState = chronicle.shardState;
            if (place.position() > chronicle.origin
                    && shardState.chain().kept(shardState.fences()).contains(place)) {
                throw Promise.LostClaimCommitsNothing.broken("the fence at " + deleted + " was deleted");
            }
            LogFolder folder = place.segment().folderOf(shard.name());
            String later = objects.higherKey(folder.snapshotsAfter(place.position()));
            if (later == null || !later.startsWith(folder.snapshots())) {
                throw Promise.LostClaimCommitsNothing.broken(
                        "nothing beside " + deleted + " shows that it was trimmed");
            }
        }
    }

    private Chronicle chronicleOf(ShardId shard) {
        return Objects.requireNonNull(chronicles.get(shard.name()), () -> "shard " + shard + " has not been made");
    }
}
