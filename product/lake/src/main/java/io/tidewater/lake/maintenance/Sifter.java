package io.tidewater.lake.maintenance;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.filter.Filter;
import io.tidewater.api.rows.Iterators;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.time.Futures;
import io.tidewater.core.port.Lake;
import io.tidewater.core.port.Lake.Sink;
import io.tidewater.core.port.Removal;
import io.tidewater.lake.commit.Commit;
import io.tidewater.lake.commit.VersionCache.Contents;
import io.tidewater.lake.compat.FileSchemas;
import io.tidewater.lake.history.History;
import io.tidewater.lake.iceberg.Entries;
import io.tidewater.lake.iceberg.Manifest;
import io.tidewater.lake.iceberg.Manifest.Kind;
import io.tidewater.lake.iceberg.ManifestEntry;
import io.tidewater.lake.iceberg.Manifests;
import io.tidewater.lake.iceberg.Metadata;
import io.tidewater.lake.iceberg.SnapshotIds;
import io.tidewater.lake.iceberg.Summary.Amount;
import io.tidewater.lake.iceberg.TableSpecs;
import io.tidewater.lake.keys.Moves;
import io.tidewater.lake.keys.PrimaryKeys;
import io.tidewater.lake.keys.Resolution;
import io.tidewater.lake.keys.StandingRows;
import io.tidewater.lake.object.LakeStore;
import io.tidewater.lake.scan.OpenFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;

/** The slow part of a removal: goes through a version's manifests, has their files split, and lists the results. Thread-safe. */
public final class Sifter {
    /** What a round reads of data files, unless one file is larger. */
    static final long ROUND_BYTES = 64 << 20;

    private static final long ROUND_MANIFEST_BYTES = 16 << 20;
    private static final int ROUND_FILES = 1024;

    /** A snapshot names the files that it drops in one string, which also needs room for their manifests. */
    private static final int DROPPED_KEY_CHARACTERS = Metadata.LONGEST_STRING / 20 * 19;

    /** How far a round goes. */
    public enum Reach {
        /** Splits some files, and leaves the doomed ones listed. */
        SPLIT_SOME,
        DROP_SOME,
        /** For a commit's own turn, once rounds that split have found no more to do. */
        DROP_ALL
    }

    private record Sort(int specId, String shelf, Kind kind) {
        static Sort of(Manifest manifest) {
            return new Sort(
                    manifest.partitionSpecId(),
                    Shelves.stemOf(manifest),
                    Arrays.stream(Kind.values())
                            .filter(manifest::is)
                            .findFirst()
                            .orElseThrow());
        }
    }

    private final LakeStore store;
    private final Manifests manifests;
    private final History history;
    private final PrimaryKeys primaryKeys;
    private final Rewriter relister;
    private final Executor executor;

    public Sifter(LakeStore store, Manifests manifests, History history, PrimaryKeys keys, Executor executor) {
        this.primaryKeys = keys;
        this.store = store;
        this.manifests = manifests;
        this.history = history;
        this.relister = new Rewriter(store, manifests, history, keys, executor);
        this.executor = executor;
    }

    /** It stores its objects as it goes, so memory is bounded whatever its reach. */
    public CompletableFuture<PreparedRemoval> sift(
            TableDefinition table,
            TableSpecs specs,
            Contents base,
            Removal removal,
            Reach reach,
            String keyPrefix,
            long nowMillis,
            Sink sink) {
        return Futures.done()
                .thenComposeAsync(
                        _ -> {
                            removal.requireColumnsOf(table);
                            // Only its name shows that a manifest is stale, and sifting would give its files a new one.
                            List<Manifest> stale = Policy.staleToRelist(table, base.manifests());
                            if (!stale.isEmpty() && reach != Reach.DROP_ALL) {
                                return relister.relist(
                                                table, specs, base.parseMetadata(), stale, keyPrefix, nowMillis, sink)
                                        .thenApply(relisted -> new PreparedRemoval(relisted, List.of()));
                            }
                            return primaryKeys
                                    .standingRows(table, base, 0, executor)
                                    .thenCompose(standing -> new Round(
                                                    table,
                                                    specs,
                                                    base.parseMetadata(),
                                                    standing,
                                                    removal,
                                                    reach,
                                                    keyPrefix,
                                                    nowMillis,
                                                    sink)
                                            .run(base.manifests()));
                        },
                        executor);
    }

    /** As {@link Lake#countOutside}. */
    public CompletableFuture<Long> countOutside(
            TableSpecs specs, List<io.tidewater.api.table.DataFile> unlisted, Filter filter) {
        return Futures.done()
                .thenComposeAsync(
                        _ -> {
                            var finder = new RowFinder(specs, filter, Futures::done, executor);
                            return LakeStore.inTurns(
                                    manifests
                                            .describe(specs, unlisted)
                                            .filter(file -> finder.shareOf(file) != RowFinder.Share.ALL)
                                            .withoutStatistics(),
                                    file -> OpenFile.withFooter(store, file)
                                            .thenCompose(finder::rowsIn)
                                            .thenApply(rows -> file.recordCount() - rows.cardinality()));
                        },
                        executor)
                .thenApply(counts -> counts.stream().mapToLong(Long::longValue).sum());
    }

    private final class Round {
        private final TableDefinition table;
        private final TableSpecs specs;
        private final Metadata metadata;
        private final StandingRows standing;
        private final Removal removal;
        private final Reach reach;
        private final String keyPrefix;

        private final long snapshotId;
        private final Sink sink;
        private final List<Manifest> oldManifests = new ArrayList<>();
        private final List<Manifest> newManifests = new ArrayList<>();
        private final List<PreparedRemoval.Doomed> doomed = new ArrayList<>();
        private final List<String> stored = new ArrayList<>();
        private final List<String> replacedKeys = new ArrayList<>();
        private Moves moves = Moves.NONE;
        private Amount removed = Amount.NONE;
        private Amount added = Amount.NONE;
        private Amount spent = Amount.NONE;
        private long manifestBytes;
        private long droppedKeyCharacters;
        private int batches;
        private boolean more;

        Round(
                TableDefinition table,
                TableSpecs specs,
                Metadata metadata,
                StandingRows standing,
                Removal removal,
                Reach reach,
                String keyPrefix,
                long nowMillis,
                Sink sink) {
            this.table = table;
            this.specs = specs;
            this.metadata = metadata;
            this.standing = standing;
            this.removal = removal;
            this.reach = reach;
            this.keyPrefix = keyPrefix;

            this.snapshotId = SnapshotIds.ofRewriteOf(metadata, nowMillis);
            this.sink = sink;
        }

        CompletableFuture<PreparedRemoval> run(List<Manifest> all) {
            var finder = new RowFinder(specs, removal.rows(), Futures::done, executor);
            List<Manifest> suspects = all.stream()
                    .filter(manifest -> manifest.files() > 0
                            && !removal.findings().spared().contains(manifest.path())
                            && (removal.damagedFile() != null || finder.mayMatch(manifest)))
                    .toList();
            return inBatches(suspects, this::siftIfThereIsRoom)
                    .thenCompose(_ -> inBatches(
                            doomed.isEmpty() ? List.of() : withTraces(all),
                            batch -> open(batch).thenComposeAsync(opened -> opened.list(List.of()), executor)))
                    .thenApply(_ -> new PreparedRemoval(
                            new PreparedRewrite(
                                    table.schemaId(),
                                    snapshotId,
                                    stored,
                                    List.of(),
                                    List.of(),
                                    oldManifests,
                                    newManifests,
                                    removed,
                                    added,
                                    replacedKeys,
                                    History.Change.none(metadata),
                                    moves,
                                    more),
                            doomed));
        }

        /** The entry of a file that was compacted away still quotes its bounds, which may be a doomed row's values. */
        private List<Manifest> withTraces(List<Manifest> all) {
            return all.stream()
                    .filter(manifest -> manifest.deletedFilesCount() > 0 && !oldManifests.contains(manifest))
                    .toList();
        }

        /** Takes manifests of one spec and kind together, as many as make one. */
        private CompletableFuture<Void> inBatches(
                List<Manifest> some, Function<List<Manifest>, CompletableFuture<Void>> step) {
            CompletableFuture<Void> done = Futures.done();
            for (List<Manifest> alike : some.stream()
                    .collect(Collectors.groupingBy(Sort::of, LinkedHashMap::new, Collectors.toList()))
                    .values()) {
                for (int from = 0; from < alike.size(); ) {
                    List<Manifest> batch =
                            alike.subList(from, from + Policy.countToRead(table, alike.subList(from, alike.size())));
                    done = done.thenCompose(_ -> step.apply(batch));
                    from += batch.size();
                }
            }
            return done;
        }

        private CompletableFuture<Void> siftIfThereIsRoom(List<Manifest> some) {
            if (isFull() || (reach != Reach.DROP_ALL && manifestBytes >= ROUND_MANIFEST_BYTES)) {
                more = true;
                return Futures.done();
            }
            return open(some).thenComposeAsync(Batch::sift, executor);
        }

        private boolean isFull() {
            return reach != Reach.DROP_ALL && (more || spent.bytes() >= ROUND_BYTES || spent.files() >= ROUND_FILES);
        }

        private CompletableFuture<Batch> open(List<Manifest> some) {
            return sink.giveWay().thenCompose(_ -> manifests.fetch(some, specs)).thenApplyAsync(Batch::new, executor);
        }

        private final class Batch {
            private final Manifests.Fetched fetched;
            private final Sort sort;
            private final PartitionSpec ownSpec;
            private final String stem;
            private final Splitting splitting;

            Batch(Manifests.Fetched fetched) {
                this.fetched = fetched;
                this.sort = Sort.of(fetched.manifests().getFirst());
                this.ownSpec = specs.byId(sort.specId);
                this.stem = keyPrefix + "r" + batches++;
                this.splitting = new Splitting(store, table, ownSpec, standing, removal, stem, sink, executor);
            }

            CompletableFuture<Void> sift() {
                return read(splitting.suspectsAmong(fetched.files()))
                        .thenCompose(_ -> splitting.finish())
                        .thenComposeAsync(
                                made -> {
                                    if (splitting.hasSplitAny()
                                            || (reach != Reach.SPLIT_SOME && splitting.hasDoomedAny())) {
                                        return list(made);
                                    }
                                    if (!more && !splitting.hasDoomedAny()) {
                                        fetched.manifests()
                                                .forEach(manifest -> removal.findings()
                                                        .spared()
                                                        .add(manifest.path()));
                                        manifestBytes += Policy.bytesOf(table, fetched.manifests());
                                    }
                                    return Futures.done();
                                },
                                executor);
            }

            /** Holds no more files at once than a round may read. */
            private CompletableFuture<Void> read(List<DataFile> suspects) {
                int count = 0;
                for (long bytes = 0; count < Math.min(ROUND_FILES, suspects.size()); count++) {
                    bytes += suspects.get(count).fileSizeInBytes();
                    if (count > 0 && bytes > ROUND_BYTES) {
                        break;
                    }
                }
                List<DataFile> first = suspects.subList(0, count);
                List<DataFile> rest = suspects.subList(count, suspects.size());
                spent = spent.plus(Amount.of(first));
                more = !rest.isEmpty() && reach != Reach.DROP_ALL;
                return splitting.sift(first).thenCompose(_ -> rest.isEmpty() || more ? Futures.done() : read(rest));
            }

            /** Lists the files that stay in one manifest, and those that were split or are about to go in another. */
            CompletableFuture<Void> list(List<io.tidewater.api.table.DataFile> made) {
                Entries all = fetched.files().followedBy(manifests.describe(specs, made));
                List<DataFile> inputs =
                        fetched.files().filter(splitting::wasSplit).withoutStatistics();
                if (Amount.ofEncoded(made).rows() != standing.copiedOf(inputs)) {
                    throw new IllegalStateException(
                            "splitting " + Amount.of(inputs) + " gave " + Amount.ofEncoded(made));
                }
                added = added.plus(Amount.ofEncoded(made));
                removed = removed.plus(Amount.of(inputs));
                made.forEach(file -> stored.add(file.key()));
                inputs.forEach(file -> replacedKeys.add(store.keyOf(file.location())));
                fetched.manifests().forEach(manifest -> replacedKeys.add(store.keyOf(manifest.path())));
                oldManifests.addAll(fetched.manifests());
                manifestBytes += Policy.bytesOf(table, fetched.manifests());

                Map<String, Long> addedBy = fetched.snapshotIdsByLocation();
                Set<String> going = reach == Reach.SPLIT_SOME ? Set.of() : doomedThatFit();
                Predicate<DataFile> leaves = file -> splitting.wasSplit(file) || going.contains(file.location());
                var uploads = new ArrayList<Lake.Upload>();
                int oldestSchema = FileSchemas.oldestOf(
                                fetched.manifests().stream().map(Manifest::path))
                        .orElseThrow();
                write(
                        Iterators.map(all.filter(leaves.negate()).iterator(), file -> entryOf(file, addedBy)),
                        sort.kind,
                        oldestSchema,
                        uploads);
                var dropped = new ArrayList<ManifestEntry>();
                write(
                        Iterators.map(
                                all.filter(leaves)
                                        .filter(file -> Policy.listsReplacedFiles(table) || !splitting.wasSplit(file))
                                        .iterator(),
                                file -> {
                                    ManifestEntry entry = entryOf(file, addedBy);
                                    if (!splitting.wasSplit(file)) {
                                        dropped.add(entry.withoutStatistics());
                                    }
                                    return entry;
                                }),
                        Kind.WORKING,
                        oldestSchema,
                        uploads);
                if (!dropped.isEmpty()) {
                    doomed.add(new PreparedRemoval.Doomed(newManifests.getLast(), ownSpec, dropped));
                    spent = spent.plus(new Amount(dropped.size(), 0, 0));
                }
                return sink.store(uploads)
                        .thenCompose(_ -> standing.moved(inputs, manifests.describe(specs, made), List.of()))
                        .thenAccept(moved -> moves = moves.plus(moved));
            }

            /** The others stay listed for the next round, but a replacement has only this one. */
            private Set<String> doomedThatFit() {
                var fitting = new HashSet<String>();
                for (String location : splitting.doomedLocations()) {
                    droppedKeyCharacters += LakeStore.keyIn(location).length() + 1;
                    if (droppedKeyCharacters <= DROPPED_KEY_CHARACTERS) {
                        fitting.add(location);
                    } else if (reach == Reach.DROP_ALL) {
                        throw new TidewaterException(
                                ErrorCode.LIMIT_EXCEEDED,
                                "one commit can replace about 200,000 data files, and more of " + table.name()
                                        + " pass the filter, so nothing was committed. Replace fewer rows at a time");
                    } else {
                        more = true;
                    }
                }
                return fitting;
            }

            private ManifestEntry entryOf(DataFile file, Map<String, Long> addedBy) {
                Long earlier = addedBy.get(file.location());
                if (earlier == null) {
                    return ManifestEntry.compacted(file, snapshotId, metadata);
                }
                return splitting.wasSplit(file)
                        ? ManifestEntry.replaced(file, snapshotId)
                        : ManifestEntry.kept(file, earlier);
            }

            private void write(
                    Iterator<ManifestEntry> entries, Kind kind, int oldestSchema, List<Lake.Upload> uploads) {
                if (entries.hasNext()) {
                    Manifests.Written written = manifests.write(
                            ownSpec,
                            entries,
                            kind,
                            oldestSchema,
                            stem + "_" + uploads.size() + (kind == Kind.SHELF ? sort.shelf : ""));
                    newManifests.add(written.manifest());
                    stored.add(written.upload().key());
                    uploads.add(written.upload());
                    standing.noteListed(written);
                }
            }
        }
    }

    /**
     * Adds a removal's snapshots to a commit, or says that it has been given up. The files are split in a {@code replace}, and
     * dropped in a {@code delete}. That one's manifests name their partitions, so a last {@code replace} lets go of those, and is
     * the first snapshot with no trace of the rows.
     */
    public boolean apply(
            PreparedRemoval removal,
            Commit commit,
            TableDefinition table,
            Resolution resolution,
            String keyPrefix,
            long nowMillis) {
        if (!removal.split().applyTo(commit, table, resolution)) {
            return false;
        }
        if (removal.doomed().isEmpty()) {
            if (removal.split().leavesRowsBehind()) {
                commit.changeProperties(properties -> history.purgingBefore(commit.sequence(), properties, nowMillis));
            }
            return true;
        }
        long listedAt = commit.sequence();
        long deleteId = SnapshotIds.ofStepFrom(commit.parent(), listedAt + 1, nowMillis);
        var kept = new ArrayList<>(commit.manifests());
        var notices = new ArrayList<Manifest>();
        var keys = new ArrayList<String>();
        var dropped = new ArrayList<DataFile>();
        for (PreparedRemoval.Doomed some : removal.doomed()) {
            List<DataFile> files =
                    some.entries().stream().map(ManifestEntry::file).toList();
            kept.removeIf(manifest -> manifest.path().equals(some.manifest().path()));
            keys.add(store.keyOf(some.manifest().path()));
            files.forEach(file -> keys.add(store.keyOf(file.location())));
            dropped.addAll(files);
            Manifests.Written notice = manifests.write(
                    some.spec(),
                    Iterators.map(some.entries().iterator(), entry -> entry.droppedBy(deleteId, listedAt)),
                    Kind.WORKING,
                    table.schemaId(),
                    keyPrefix + "x" + notices.size());
            commit.include(notice.upload());
            notices.add(notice.manifest());
        }
        resolution.addRemoval(
                commit, deleteId, kept, notices, commit.parentSummary().afterDelete(Amount.of(dropped), keys), dropped);
        commit.addSnapshot(
                SnapshotIds.ofStepFrom(commit.parent(), listedAt + 2, nowMillis),
                kept,
                List.of(),
                commit.parentSummary()
                        .afterRewrite(
                                Amount.NONE,
                                Amount.NONE,
                                notices.stream()
                                        .map(notice -> store.keyOf(notice.path()))
                                        .toList()));
        commit.changeProperties(properties -> history.purgingBefore(commit.sequence(), properties, nowMillis));
        return true;
    }
}
