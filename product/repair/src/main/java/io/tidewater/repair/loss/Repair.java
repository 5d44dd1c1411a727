package io.tidewater.repair.loss;

import static io.tidewater.api.time.Futures.await;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.DataFile;
import io.tidewater.api.table.Retention;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.ClusterFile;
import io.tidewater.core.format.Envelope;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.LogFolder;
import io.tidewater.core.format.LogPlace;
import io.tidewater.core.format.Segment;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.ShardMap;
import io.tidewater.core.format.TableFolders;
import io.tidewater.core.format.backup.CursorAhead;
import io.tidewater.core.format.record.LogObject;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.snapshot.SavedTransaction;
import io.tidewater.core.format.snapshot.Snapshot;
import io.tidewater.core.loss.HighWaterMarks;
import io.tidewater.core.port.Lake;
import io.tidewater.core.port.TableChange;
import io.tidewater.core.shard.state.BaseFiles;
import io.tidewater.core.shard.state.Home;
import io.tidewater.core.shard.state.Reconciler;
import io.tidewater.core.shard.state.ReferencedObjects;
import io.tidewater.core.shard.state.Tablet;
import io.tidewater.repair.copy.Cursors;
import io.tidewater.store.ObjectStore;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the shards whose logs have lost objects, and lets them carry on from what is left. It fences every log, works out
 * every new state, copies what it gives up, and only then stores the states. Its methods block.
 */
public final class Repair {
    /** Copies of what was given up. No node reads or deletes them. */
    public static final String GIVEN_UP = "given-up/";

    private static final int AT_ONCE = 32;

    /** A log that is whole through {@code kept}, and is known to have reached {@code reached}. */
    public record Loss(String shard, long kept, long reached) {}

    /**
     * What accepting would do.
     *
     * @param closed split shards whose children are all that is left of them
     * @param barred shards that stay shut, or apart from the others, until a run that was cut short is finished
     * @param unfenced the keys of old claims that are gone, which costs no row
     * @param tables those that may lose what was written last
     * @param vanished those that will not exist
     * @param holed those that have lost rows which their streams' offsets count
     * @param ahead those that hold rows which their streams' offsets no longer count
     * @param stopped those whose streams a run that was cut short may have stopped
     * @param unreadable for each table that needs an upload which is gone, one such key
     * @param retentions those that will be turned off
     * @param defaultRetentions the same, by namespace
     * @param cursorsAhead those that hold a position which is given up
     * @param cutShort whether an earlier run did not end. The tables that it named are named again
     */
    public record Plan(
            List<Loss> losses,
            List<String> closed,
            List<String> barred,
            List<String> unfenced,
            Set<TableName> tables,
            Set<TableName> vanished,
            Set<TableName> holed,
            Set<TableName> ahead,
            Set<TableName> stopped,
            SortedMap<TableName, String> unreadable,
            SortedMap<TableName, Retention.ByName> retentions,
            SortedMap<String, Retention.ByName> defaultRetentions,
            List<CursorAhead> cursorsAhead,
            boolean cutShort) {}

    private final ObjectStore store;
    private final Lake lake;
    private final UnfinishedRuns unfinishedRuns;
    private final BaseFiles baseFiles;
    private final List<ShardId> roots;
    private final long nowMillis;
    private final HighWaterMarks highWater;
    private final Map<String, Long> uploadEpochs;

    public Repair(ObjectStore store, Lake lake, long nowMillis) {
        this(store, lake, lake::keysOf, nowMillis);
    }

    /** @param keysOf reads every key that a version of a base table reaches */
    Repair(ObjectStore store, Lake lake, Function<BaseTable, CompletableFuture<List<String>>> keysOf, long nowMillis) {
        this.store = store;
        this.lake = lake;
        this.unfinishedRuns = new UnfinishedRuns(store);
        this.baseFiles = new BaseFiles(store, keysOf);
        this.roots = new ShardMap(await(ClusterFile.open(store)).roots()).shards();
        this.nowMillis = nowMillis;
        this.highWater = LogEvidence.positions(store, roots);
        this.uploadEpochs = LogEvidence.uploadEpochs(store, roots);
    }

    /** What each node last said. */
    public List<NodeStatus> heartbeats() {
        return LogEvidence.heartbeats(store);
    }

    /** Changes nothing. */
    public Plan plan() {
        DamageScan damage = read();
        List<DamagedLog> shards = damage.unsplit();
        List<Loss> losses = lossesIn(shards);
        List<DamagedLog> cut = shards.stream().filter(DamagedLog::isShort).toList();
        var review = new TrashReview(store, shards, nowMillis);
        review.requireSparable(review.unsafe(cut));
        Set<TableName> tables = tablesIn(cut.stream());
        Set<TableName> stopped = tabletsIn(shards.stream())
                .filter(tablet -> tablet.streams().anyStopped()
                        || tablet.transactions().entries().stream().anyMatch(SavedTransaction::stopped))
                .map(tablet -> tablet.ref().table())
                .collect(Collectors.toCollection(TreeSet::new));
        if (shards.stream().noneMatch(DamagedLog::isFenced)) {
            stopped.clear();
        }
        Reconciler reconciler = repair(shards);
        tables.addAll(tablesIn(cut.stream()));
        Stream.of(reconciler.vanished(), reconciler.holed(), reconciler.ahead(), stopped)
                .forEach(tables::addAll);
        cut.stream().flatMap(DamagedLog::tablesBeyond).forEach(tables::add);
        var vanished = new TreeSet<>(tables);
        vanished.removeAll(tablesIn(shards.stream()));
        vanished.addAll(reconciler.vanished());
        var holed = new TreeSet<>(reconciler.holed());
        var ahead = new TreeSet<>(reconciler.ahead());
        var retentions = new TreeMap<>(reconciler.retentions());
        var defaultRetentions = new TreeMap<>(reconciler.defaultRetentions());
        List<UnfinishedRuns.Report> earlier = unfinishedRuns.fetch();
        for (UnfinishedRuns.Report report : earlier) {
            tables.addAll(report.tables());
            vanished.addAll(report.vanished());
            holed.addAll(report.holed());
            ahead.addAll(report.ahead());
            report.retentions().forEach(retentions::putIfAbsent);
            report.defaultRetentions().forEach(defaultRetentions::putIfAbsent);
        }
        var cursors = new Cursors();
        if (!losses.isEmpty() || !earlier.isEmpty()) {
            tabletsIn(shards.stream()).forEach(cursors::add);
        }
        return new Plan(
                losses,
                damage.closings().stream().map(last -> last.shard().name()).toList(),
                unfinished(shards),
                Stream.concat(damage.standIns().stream(), damage.fetchStandInsForDamaged().stream())
                        .map(LogObject::key)
                        .toList(),
                tables,
                vanished,
                holed,
                ahead,
                stopped,
                unreadable(shards),
                retentions,
                defaultRetentions,
                cursors.ahead(),
                !earlier.isEmpty() || !unfinished(shards).isEmpty());
    }

    /** Gives up what the plan names, and no more. If it is cut short it can be run again. */
    public void accept(Plan plan) {
        if (!plan.unfenced().isEmpty()) {
            DamageScan found = read();
            found.standIns().forEach(this::store);
            found.fetchStandInsForDamaged().forEach(this::replace);
        }
        DamageScan damage;
        if (!plan.losses().isEmpty() || !plan.barred().isEmpty()) {
            damage = fenceEveryLog();
            carryOn(damage, plan);
        } else {
            damage = read();
            requireNoMoreThan(plan, damage.unsplit());
        }
        // Last, since a child without a snapshot of its own starts from what is left of its parent.
        for (Snapshot closing : damage.closings()) {
            copyAside(historyOf(closing.shard()).toList());
            save(closing);
        }
        // They have been copied aside, and snapshots cover their positions.
        await(store.delete(damage.damagedSnapshots()));
        damage.replacements().forEach(this::replace);
        unfinishedRuns.clear();
    }

    private void replace(LogObject claim) {
        await(store.upload(claim.key(), claim.encode()));
    }

    /**
     * Two runs at once can each store some of the states, and so leave shards that refuse each other's calls. A store that
     * loses a run's states leaves shards in an incarnation that is over.
     */
    private List<String> unfinished(List<DamagedLog> shards) {
        long newest = shards.stream()
                .mapToLong(left -> left.state().incarnation())
                .max()
                .orElseThrow();
        return shards.stream()
                .filter(left -> left.isFenced() || left.state().incarnation() != newest || isOver(left))
                .map(left -> left.shard().name())
                .toList();
    }

    private boolean isOver(DamagedLog left) {
        return endsOf(left.shard(), left.state().incarnation())
                .anyMatch(key -> await(store.find(key)).isPresent());
    }

    private Stream<String> endsOf(ShardId shard, long incarnation) {
        return IntStream.range(0, store.buckets().known()).mapToObj(bucket -> Keys.ended(bucket, shard, incarnation));
    }

    /** Stops the owners that no fence can: those beyond all that is left of their logs. Any shard may have had any incarnation. */
    private void endIncarnationsOf(List<DamagedLog> shards) {
        await(Futures.all(shards.stream()
                .map(left -> left.state().incarnation())
                .distinct()
                .flatMap(incarnation -> roots.stream().flatMap(root -> endsOf(root, incarnation)))
                .map(key -> store.upload(key, new byte[0]))
                .toList()));
    }

    /** A node's disk may yet show that one of them had gone further. It is heeded until a run has named that shard's tables. */
    private void noteWholeLogs(List<DamagedLog> shards) {
        List<List<String>> notes = await(Futures.all(shards.stream()
                .filter(left -> !left.isShort())
                .map(this::notesThatItIsWhole)
                .toList()));
        await(Futures.all(notes.stream()
                .flatMap(List::stream)
                .map(key -> store.upload(key, new byte[0]))
                .toList()));
        await(Futures.all(shards.stream()
                .filter(DamagedLog::isShort)
                .map(left -> forgetThatItWasWhole(left.shard()))
                .toList()));
    }

    /** It takes over its ancestors' notes, since those go with a loss in any of their descendants. */
    private CompletableFuture<List<String>> notesThatItIsWhole(DamagedLog left) {
        ShardId shard = left.shard();
        String own = Keys.foundWhole(shard, left.state().incarnation())
                + left.state().position();
        return store.list(Keys.foundWholeIn(shard))
                .thenApply(keys -> Stream.concat(
                                Stream.of(own), keys.stream().flatMap(key -> Keys.inheritedNote(key, shard).stream()))
                        .toList());
    }

    private CompletableFuture<Void> forgetThatItWasWhole(ShardId shard) {
        return store.list(Keys.foundWholeIn(shard))
                .thenCompose(keys -> store.delete(keys.stream()
                        .filter(key -> Keys.isFoundWholeFor(key, shard))
                        .toList()));
    }

    private DamageScan read() {
        var damage = new DamageScan(store, roots, highWater, uploadEpochs);
        return heedOtherShards(damage.unsplit()) ? new DamageScan(store, roots, highWater, uploadEpochs) : damage;
    }

    /**
     * Whether a log that seemed whole is behind another shard's tablet, and so had come at least one position further. The
     * next reading shows whether it has lost that, or has only grown since.
     */
    private boolean heedOtherShards(List<DamagedLog> shards) {
        Set<ShardId> behind =
                Reconciler.behindOthers(shards.stream().map(DamagedLog::state).toList());
        List<DamagedLog> cut = shards.stream()
                .filter(left -> behind.contains(left.shard()) && !left.isShort() && !left.isFenced())
                .toList();
        cut.forEach(left -> highWater.saw(left.shard().name(), left.state().position() + 1));
        return !cut.isEmpty();
    }

    /** Ends with a reading in which every log is fenced, so no node can have written since, however long it was paused. */
    private DamageScan fenceEveryLog() {
        while (true) {
            DamageScan damage = read();
            List<DamagedLog> open = damage.open().toList();
            if (open.isEmpty()) {
                return damage;
            }
            for (DamagedLog left : open) {
                // An owner that takes a gap first has changed what is left, and the next reading starts from there.
                if (left.plugs().stream().allMatch(this::store) && !left.isFenced()) {
                    fence(left.fence(nowMillis));
                }
            }
        }
    }

    /** Gives whether the position was free. */
    private boolean store(LogObject claim) {
        return await(store.create(claim.key(), claim.encode())).isEmpty();
    }

    /** A running owner may take the position first, and then the next one is tried. */
    private void fence(LogObject fence) {
        for (LogPlace place = fence.place(); ; place = place.next()) {
            var object = new LogObject(fence.shard(), place, fence.epoch(), nowMillis, fence.records());
            boolean overtaken = await(store.create(object.key(), object.encode()))
                    .map(rival -> LogObject.decode(object.key(), rival))
                    .filter(rival -> rival.records().stream().noneMatch(LogRecord.Fence.class::isInstance))
                    .isPresent();
            if (!overtaken) {
                return;
            }
        }
    }

    private void carryOn(DamageScan damage, Plan plan) {
        List<DamagedLog> shards = damage.unsplit();
        requireNoMoreThan(plan, shards);
        var review = new TrashReview(store, shards, nowMillis);
        Reconciler reconciler = repair(shards);
        reconciler.updateBases((home, former) -> storeVersion(home, former, shards));
        // The shards that lost go last, so that a later run still finds the reason to repair the others.
        List<Snapshot> states = shards.stream()
                .sorted(Comparator.comparing(DamagedLog::isShort))
                .map(left -> reconciler.stateOf(
                        left.state(),
                        Math.max(left.reached() + 1, left.marked()),
                        left.lastEpoch(),
                        left.ownFences(),
                        left.chain()))
                .toList();
        List<String> trash =
                review.unsafe(shards.stream().filter(DamagedLog::isShort).toList());

        review.spare(trash);
        if (!plan.losses().isEmpty()) {
            copyAside(shards.stream().flatMap(left -> historyOf(left.shard())).toList());
        }
        copyAside(trash);
        await(store.delete(trash));
        unfinishedRuns.add(plan, nowMillis);
        noteWholeLogs(shards);
        endIncarnationsOf(shards);
        states.forEach(this::save);
        shards.forEach(this::fenceAgain);
        // By these a node that wakes knows, even without a shard's bucket, that it has outlived any children of its
        // lost part.
        states.forEach(state -> await(highWater.keep(state.shard().name(), state.position())));
    }

    /** A base table that cannot be read must not keep its shard shut. Maintenance gives it the new columns once it can be. */
    private BaseTable storeVersion(Tablet home, TableDefinition former, List<DamagedLog> shards) {
        ShardId shard = shards.stream()
                .map(DamagedLog::shard)
                .filter(each -> each.contains(HashSpace.positionOf(former.name(), 0)))
                .findAny()
                .orElseThrow();
        // No owner has epoch 0, so no ledger takes this upload for an orphan (rule R12).
        String uploads =
                TableFolders.uploadsIn(TableFolders.of(former).current(store.buckets()), Keys.uploadsOf(shard, 0));
        Lake.Sink sink = objects -> Futures.all(objects.stream()
                        .map(object -> store.upload(object.key(), object.bytes()))
                        .toList())
                .thenRun(() -> {});
        BaseTable old = home.home().base();
        try {
            var alter = new TableChange.Alter(former, home.definition());
            Lake.Version version =
                    await(lake.commit(former, old, alter, Keys.upload(uploads, nowMillis), nowMillis, sink));
            await(sink.store(version.uploads()));
            return version.base();
        } catch (TidewaterException failure) {
            if (failure.code() != ErrorCode.CORRUPT) {
                throw failure;
            }
            return new BaseTable(
                    old.metadataKey(),
                    old.manifestListKey(),
                    old.snapshotId(),
                    true,
                    old.timeline(),
                    old.purgeAtMillis());
        }
    }

    /**
     * A snapshot of the lost part that landed after the last reading may have covered the fence, and let a node claim the old
     * log. No node can once the new state is stored, so whatever has is stopped here.
     */
    private void fenceAgain(DamagedLog left) {
        LogObject first = left.storedFence().orElseThrow();
        var ends = new LinkedHashMap<Segment, String>();
        foldersOf(left.shard())
                .flatMap(folder ->
                        await(store.list(folder.log(), folder.logAfter(first.position()), Integer.MAX_VALUE)).stream())
                .filter(key -> Keys.numberIn(key) < first.position() + Reconciler.LEAP)
                .forEach(key -> ends.put(LogPlace.of(key).segment(), key));
        for (String key : ends.values()) {
            LogPlace next = await(store.find(key))
                    .filter(bytes -> !Envelope.isDamaged(bytes))
                    .map(bytes -> LogObject.decode(key, bytes).placeAfter())
                    .orElseGet(() -> LogPlace.of(key).next());
            fence(new LogObject(first.shard(), next, first.epoch(), nowMillis, first.records()));
        }
    }

    private Stream<LogFolder> foldersOf(ShardId shard) {
        return LogFolder.firstOf(shard).inEach(store.buckets()).stream();
    }

    private void requireNoMoreThan(Plan plan, List<DamagedLog> shards) {
        for (Loss loss : lossesIn(shards)) {
            if (plan.losses().stream()
                    .noneMatch(known -> known.shard().equals(loss.shard()) && known.kept() <= loss.kept())) {
                throw changed("shard " + loss.shard() + " has lost more");
            }
        }
    }

    private Reconciler repair(List<DamagedLog> shards) {
        return new Reconciler(
                shards.stream().map(DamagedLog::state).toList(),
                shards.stream()
                        .filter(DamagedLog::isShort)
                        .map(DamagedLog::shard)
                        .collect(Collectors.toSet()),
                nowMillis);
    }

    private SortedMap<TableName, String> unreadable(List<DamagedLog> shards) {
        List<Tablet> tablets = tabletsIn(shards.stream()).toList();
        Map<TableName, Home> homes = tablets.stream()
                .filter(Tablet::isHome)
                .collect(Collectors.toMap(tablet -> tablet.ref().table(), Tablet::home));
        Function<Tablet, Stream<String>> needs = tablet -> Stream.concat(
                ReferencedObjects.of(tablet),
                unpublished(tablet, homes.get(tablet.ref().table())));
        Map<String, String> missing = tablets.stream()
                .flatMap(needs)
                .distinct()
                .gather(Gatherers.mapConcurrent(
                        AT_ONCE,
                        key -> await(ReferencedObjects.lack(store, key)).map(lack -> Map.entry(key, lack))))
                .flatMap(Optional::stream)
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
        var unreadable = new TreeMap<TableName, String>();
        tablets.forEach(tablet -> needs.apply(tablet)
                .filter(missing::containsKey)
                .forEach(key -> unreadable.putIfAbsent(tablet.ref().table(), missing.get(key))));
        homes.keySet().removeAll(unreadable.keySet());
        homes.entrySet().stream()
                .gather(Gatherers.mapConcurrent(
                        AT_ONCE,
                        home -> await(baseFiles.lackOf(home.getValue().base()))
                                .map(lack -> Map.entry(home.getKey(), lack))))
                .flatMap(Optional::stream)
                .forEach(lack -> unreadable.put(lack.getKey(), lack.getValue()));
        return unreadable;
    }

    /** The files of the tablet's merges that its home, if it still has one, has not published. */
    private static Stream<String> unpublished(Tablet tablet, @Nullable Home home) {
        return tablet.generations().merges().stream()
                .filter(merge -> home != null && merge.to() > home.published().get(tablet.index()))
                .flatMap(merge -> merge.files().stream())
                .map(DataFile::key);
    }

    /** The next owner trims all of it. */
    private Stream<String> historyOf(ShardId shard) {
        return foldersOf(shard)
                .flatMap(folder -> Stream.of(folder.snapshots(), folder.log()))
                .flatMap(under -> await(store.list(under)).stream());
    }

    private void copyAside(List<String> keys) {
        keys.stream()
                .gather(Gatherers.mapConcurrent(AT_ONCE, key -> {
                    await(store.find(key))
                            .ifPresent(bytes -> await(store.upload(GIVEN_UP + nowMillis + "/" + key, bytes)));
                    return key;
                }))
                .forEach(_ -> {});
    }

    /** A former owner or claimant may be in any bucket, and looks only there. The markers go first, since a rerun ends with the snapshot. */
    private void save(Snapshot snapshot) {
        foldersOf(snapshot.shard())
                .filter(folder -> !folder.equals(snapshot.folder()))
                .forEach(folder -> await(store.upload(folder.marker(snapshot.position()), new byte[0])));
        if (await(store.create(snapshot.key(), snapshot.encode())).isPresent()) {
            throw changed("another run has stored " + snapshot.key());
        }
    }

    private static TidewaterException changed(String how) {
        return new TidewaterException(
                ErrorCode.BAD_REQUEST,
                "the bucket changed meanwhile: " + how + ". Shards may stay shut until `accept-loss` is run again.");
    }

    private static List<Loss> lossesIn(List<DamagedLog> shards) {
        return shards.stream()
                .filter(DamagedLog::isShort)
                .map(left -> new Loss(left.shard().name(), left.state().position(), left.reached()))
                .toList();
    }

    private static Set<TableName> tablesIn(Stream<DamagedLog> shards) {
        return tabletsIn(shards).map(tablet -> tablet.ref().table()).collect(Collectors.toCollection(TreeSet::new));
    }

    private static Stream<Tablet> tabletsIn(Stream<DamagedLog> shards) {
        return shards.flatMap(left -> left.state().tablets().stream()).filter(tablet -> !tablet.isDropped());
    }
}
