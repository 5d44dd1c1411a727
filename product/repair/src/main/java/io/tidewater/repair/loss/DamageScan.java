package io.tidewater.repair.loss;

import static io.tidewater.api.time.Futures.await;

import io.tidewater.core.format.Envelope;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.LogFolder;
import io.tidewater.core.format.LogPlace;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.record.LogObject;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.RepairFences;
import io.tidewater.core.format.snapshot.InheritedPacks;
import io.tidewater.core.format.snapshot.Snapshot;
import io.tidewater.core.loss.HighWaterMarks;
import io.tidewater.core.shard.state.Reconciler;
import io.tidewater.core.shard.state.ShardState;
import io.tidewater.store.ObjectStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** One reading of every shard's history, whatever is missing from it. It blocks, and changes nothing. */
final class DamageScan {
    private static final int OBJECTS_AT_ONCE = 24;

    /** The state that a shard without a snapshot starts from, and whether that is all that it should start from. */
    private record Start(Snapshot state, boolean whole) {}

    private final ObjectStore store;
    private final HighWaterMarks highWater;
    private final Map<String, Long> uploadEpochs;
    private final List<DamagedLog> unsplit = new ArrayList<>();
    private final List<DamagedLog> unclosed = new ArrayList<>();
    private final List<Snapshot> closings = new ArrayList<>();
    private final List<DamagedLog> all = new ArrayList<>();

    /** The evidence must be older than this reading, or a log that has only grown would look short. */
    DamageScan(ObjectStore store, List<ShardId> roots, HighWaterMarks highWater, Map<String, Long> uploadEpochs) {
        this.store = store;
        this.highWater = highWater;
        this.uploadEpochs = uploadEpochs;
        roots.forEach(root -> descend(root, new Start(Snapshot.empty(root), true)));
    }

    /** Together they cover the hash space. */
    List<DamagedLog> unsplit() {
        return unsplit;
    }

    /** A closing snapshot for each shard whose children are known although its own log no longer leads to them. */
    List<Snapshot> closings() {
        return closings;
    }

    /** A claim for each position that a snapshot covers, and that has lost its claim or split. */
    List<LogObject> standIns() {
        return all.stream().flatMap(left -> left.standIns(false)).toList();
    }

    /** The same for those that are there but damaged. It reads every one. */
    List<LogObject> fetchStandInsForDamaged() {
        return all.stream()
                .flatMap(left -> left.standIns(true))
                .gather(Gatherers.mapConcurrent(
                        OBJECTS_AT_ONCE,
                        claim -> await(store.find(claim.key()))
                                .filter(Envelope::isDamaged)
                                .map(_ -> claim)))
                .flatMap(Optional::stream)
                .toList();
    }

    /** Every log that an owner could still write to. */
    Stream<DamagedLog> open() {
        return Stream.concat(unclosed.stream(), unsplit.stream())
                .filter(left -> !left.isFenced() || !left.plugs().isEmpty());
    }

    /** The snapshots that count as lost although something has their key. */
    List<String> damagedSnapshots() {
        return Stream.concat(unclosed.stream(), unsplit.stream())
                .flatMap(left -> left.damaged().stream().filter(key -> !Keys.isInALog(key)))
                .toList();
    }

    /** A stand-in for each such log object. */
    List<LogObject> replacements() {
        return Stream.concat(unclosed.stream(), unsplit.stream())
                .flatMap(left -> left.replacements().stream())
                .toList();
    }

    private void descend(ShardId shard, Start start) {
        // A split that is known stands even if nothing is left of it, unless the shard has been repaired without it.
        boolean hasChildren = shard.children().stream()
                .anyMatch(child -> highWater.reached(child) > 0
                        || !await(store.list(Keys.SHARDS + child.name(), "", 1)).isEmpty());
        DamagedLog left = read(shard, start, hasChildren ? 0 : highWater.owedBy(shard));
        if (hasChildren && hasOutlivedChildren(left.state())) {
            hasChildren = false;
            left = read(shard, start, highWater.owedBy(shard));
        }
        ShardState shardState = left.state();
        all.add(left);
        if (!shardState.isSplit() && !hasChildren) {
            unsplit.add(left);
            return;
        }
        if (!shardState.isSplit()) {
            long end = Math.max(
                    left.reached(),
                    left.beyond().isEmpty() ? 0 : left.beyond().getLast().position());
            end = left.damaged().stream().mapToLong(Keys::numberIn).reduce(end, Math::max);
            closings.add(Snapshot.marker(new InheritedPacks(shard, end, left.ownFences(), left.chain(), List.of())));
            unclosed.add(left);
        }
        Snapshot last = shardState.snapshot();
        boolean closed = last.split() && !last.canPassOn();
        for (ShardId child : shard.children()) {
            descend(child, new Start(closed ? Snapshot.empty(child) : last.childState(child), last.canPassOn()));
        }
    }

    /** A node that was paused through an accepted loss leaves traces of the children that it knew, all from before the leap. */
    private boolean hasOutlivedChildren(ShardState parent) {
        return !parent.isSplit()
                && Reconciler.wasRepaired(parent)
                && parent.shard().children().stream()
                        .flatMap(child -> Stream.concat(
                                Stream.of(highWater.reached(child)),
                                await(store.list(Keys.SHARDS + child.name())).stream()
                                        .filter(key -> !key.endsWith("/"))
                                        .map(Keys::numberIn)))
                        .allMatch(position -> position < parent.position());
    }

    private DamagedLog read(ShardId shard, Start start, long witnessed) {
        while (true) {
            List<String> snapshots = listEverywhere(shard, LogFolder::snapshots);
            long marked = snapshots.stream()
                    .filter(LogFolder::isMarker)
                    .mapToLong(Keys::numberIn)
                    .max()
                    .orElse(0);
            Optional<DamagedLog> left = readFrom(
                    snapshots.stream().filter(key -> !LogFolder.isMarker(key)).toList(), start, witnessed, marked);
            // A running owner's trim looks like a hole, but comes only after a newer snapshot.
            if (left.isPresent() && listEverywhere(shard, LogFolder::snapshots).equals(snapshots)) {
                return left.get();
            }
        }
    }

    /** In order of position. */
    private List<String> listEverywhere(ShardId shard, Function<LogFolder, String> prefix) {
        return LogFolder.firstOf(shard).inEach(store.buckets()).stream()
                .flatMap(folder -> await(store.list(prefix.apply(folder))).stream())
                .sorted(Comparator.comparingLong(Keys::numberIn))
                .toList();
    }

    /** Begins at the newest snapshot that is not damaged. Gives nothing if one has been deleted meanwhile. */
    private Optional<DamagedLog> readFrom(List<String> snapshots, Start start, long witnessed, long marked) {
        if (snapshots.isEmpty()) {
            return Optional.of(follow(start, witnessed, marked));
        }
        String newest = snapshots.getLast();
        return await(store.find(newest))
                .flatMap(bytes -> Envelope.isDamaged(bytes)
                        ? readFrom(snapshots.subList(0, snapshots.size() - 1), start, witnessed, marked)
                                .map(left -> left.withoutSnapshot(newest))
                        : Optional.of(follow(new Start(Snapshot.decode(newest, bytes), true), witnessed, marked)));
    }

    /** @param marked the highest position that a marker names */
    private DamagedLog follow(Start start, long witnessed, long marked) {
        var shardState = new ShardState(start.state());
        ShardId shard = shardState.shard();
        List<String> stored = listEverywhere(shard, LogFolder::log);
        var beyond = new ArrayList<LogObject>();
        var damaged = new ConcurrentSkipListSet<String>();
        stored.stream()
                .filter(key -> Keys.numberIn(key) > start.state().position())
                .gather(Gatherers.mapConcurrent(OBJECTS_AT_ONCE, key -> fetch(key, damaged)))
                .flatMap(Optional::stream)
                .forEachOrdered(object -> {
                    if (start.whole() && shardState.isContinuedBy(object) && !RepairFences.isFence(object)) {
                        shardState.apply(object);
                    } else {
                        beyond.add(object);
                    }
                });
        // Fails if the log goes on in a bucket whose record is lost, where nothing has been listed.
        store.locationOf(shardState.folder().log());
        beyond.forEach(object -> store.locationOf(object.placeAfter().keyIn(shard.name())));

        long lastEpoch = Math.max(shardState.epoch(), uploadEpochs.getOrDefault(shard.name(), 0L));
        boolean lacksEnd = !start.whole() || shardState.lacksRows() || lastEpoch > shardState.epoch();
        long reached = Math.max(witnessed, shardState.position() + (lacksEnd ? 1 : 0));
        reached = damaged.stream().mapToLong(Keys::numberIn).reduce(reached, Math::max);
        // Once there is a fence, that shows as much, and the markers may be those of a repair that was cut short.
        reached = Math.max(reached, beyond.stream().anyMatch(RepairFences::isFence) ? 0 : marked);
        Set<String> present = Set.copyOf(stored);
        var fences = new ArrayList<>(shardState.chain().kept(shardState.fences()));
        fences.removeIf(place -> !present.contains(place.keyIn(shard.name())));
        damaged.forEach(key -> fences.add(LogPlace.of(key)));
        for (LogObject object : beyond) {
            reached = Math.max(reached, Math.min(object.vouchesFor(), DamagedLog.extentOf(object, shardState)));
            lastEpoch = Math.max(lastEpoch, object.epoch());
            if (object.records().stream().anyMatch(LogRecord.Fence.class::isInstance)) {
                fences.add(object.place());
            }
        }
        if (reached > shardState.position()) {
            // Beyond a true hole, even a write that was sent early may have counted.
            reached = beyond.stream()
                    .mapToLong(object -> DamagedLog.extentOf(object, shardState))
                    .reduce(reached, Math::max);
        }
        return new DamagedLog(shardState, reached, marked, beyond, List.copyOf(damaged), fences, lastEpoch);
    }

    private Optional<LogObject> fetch(String key, Set<String> damaged) {
        Optional<byte[]> found = await(store.find(key));
        if (found.filter(Envelope::isDamaged).isPresent()) {
            damaged.add(key);
            return Optional.empty();
        }
        return found.map(bytes -> LogObject.decode(key, bytes));
    }
}
