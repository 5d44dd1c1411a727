package io.tidewater.lake.maintenance;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.Iterators;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.core.memory.Budget;
import io.tidewater.core.port.Lake.Joining;
import io.tidewater.core.port.Lake.Rewrite;
import io.tidewater.core.port.Lake.Sink;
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
import io.tidewater.lake.keys.StandingRows;
import io.tidewater.lake.merge.DataFileEncoder;
import io.tidewater.lake.object.LakeStore;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;

/** The slow part of a round of maintenance: compacts what the {@link Policy} picks, and folds the manifests. */
public final class Rewriter {
    private final LakeStore store;
    private final Manifests manifests;
    private final History history;
    private final PrimaryKeys keys;
    private final Executor executor;
    private final Budget relisting = new Budget(Policy.RELISTED_AT_ONCE_BYTES, 0);

    public Rewriter(LakeStore store, Manifests manifests, History history, PrimaryKeys keys, Executor executor) {
        this.keys = keys;
        this.store = store;
        this.manifests = manifests;
        this.history = history;
        this.executor = executor;
    }

    public CompletableFuture<Rewrite> rewrite(
            TableDefinition table,
            TableSpecs specs,
            Contents base,
            Joining joining,
            String keyPrefix,
            long nowMillis,
            long surelyMillis,
            Sink sink) {
        Metadata metadata = base.parseMetadata();
        if (table.schemaId() < metadata.currentSchemaId()) {
            throw new TidewaterException(
                    ErrorCode.SCHEMA_CONFLICT, "rewriting " + table.name() + " in an old schema would lose columns");
        }
        return keys.standingRows(table, base, surelyMillis, executor).thenCompose(standing -> {
            List<Manifest> worn = Policy.worn(table, standing);
            List<Manifest> relisted = Policy.manifestsToRelist(table, base.manifests(), worn, nowMillis);
            if (!relisted.isEmpty()) {
                return relist(table, specs, metadata, relisted, keyPrefix, nowMillis, sink)
                        .thenApply(round -> round);
            }
            List<Manifest> folded = Policy.manifestsToFold(table, base.manifests(), worn, nowMillis);
            var round = new Round(table, specs, standing, metadata, folded, keyPrefix, nowMillis);
            boolean leavesWork = !folded.containsAll(Policy.unsorted(table, base.manifests()))
                    || !folded.containsAll(worn)
                    || (joining != Joining.SPARINGLY
                            && !base.manifests().stream()
                                    .filter(manifest -> manifest.is(Kind.FRESH))
                                    .allMatch(folded::contains));
            return manifests
                    .fetch(folded, specs)
                    .thenComposeAsync(fetched -> round.run(fetched, joining, leavesWork, sink), executor);
        });
    }

    /** A round that only writes these manifests again. It stores them itself, and has no uploads. */
    public CompletableFuture<PreparedRewrite> relist(
            TableDefinition table,
            TableSpecs specs,
            Metadata metadata,
            List<Manifest> old,
            String keyPrefix,
            long nowMillis,
            Sink sink) {
        return new Relister(manifests, table, specs, keyPrefix, sink, executor, relisting)
                .relist(old)
                .thenApply(stored -> new PreparedRewrite(
                        table.schemaId(),
                        SnapshotIds.ofRewriteOf(metadata, nowMillis),
                        keysOfManifests(stored),
                        List.of(),
                        List.of(),
                        old,
                        stored,
                        Amount.of(List.of()),
                        Amount.of(List.of()),
                        keysOfManifests(old),
                        History.Change.none(metadata),
                        Moves.NONE,
                        true));
    }

    private final class Round {
        private final TableDefinition table;
        private final TableSpecs specs;
        private final PartitionSpec spec;
        private final StandingRows standing;
        private final Metadata metadata;
        private final List<Manifest> folded;
        private final String keyPrefix;
        private final long snapshotId;
        private final long nowMillis;
        private final List<Manifests.Written> written = new ArrayList<>();
        private Map<String, Long> addedBy = Map.of();
        private boolean leavesWork;

        Round(
                TableDefinition table,
                TableSpecs specs,
                StandingRows standing,
                Metadata metadata,
                List<Manifest> folded,
                String keyPrefix,
                long nowMillis) {
            this.table = table;
            this.specs = specs;
            this.spec = folded.isEmpty()
                    ? specs.current()
                    : specs.byId(folded.getFirst().partitionSpecId());
            this.standing = standing;
            this.metadata = metadata;
            this.folded = folded;
            this.keyPrefix = keyPrefix;
            this.nowMillis = nowMillis;
            this.snapshotId = SnapshotIds.ofRewriteOf(metadata, nowMillis);
        }

        CompletableFuture<Rewrite> run(
                Manifests.Fetched fetched, Joining joining, boolean othersNeedRewriting, Sink sink) {
            leavesWork = othersNeedRewriting;
            addedBy = fetched.snapshotIdsByLocation();
            Entries entries = fetched.files();
            List<DataFile> files = entries.withoutStatistics();
            Set<Long> appends = folded.stream()
                    .filter(manifest -> manifest.is(Kind.FRESH))
                    .map(Manifest::snapshotId)
                    .collect(Collectors.toSet());
            var odds = Policy.oddsFor(joining, spec, files, file -> appends.contains(addedBy.get(file.location())));
            var compaction = new Compaction(store, table, specs.current(), standing, files, asideAmong(fetched), odds);
            var encoder = new DataFileEncoder(spec, keyPrefix + "c", table.schemaId());
            return compaction
                    .fetch()
                    .thenCombineAsync(
                            history.tidy(metadata, keyPrefix, nowMillis),
                            (_, tidied) -> compaction
                                    .run(encoder, sink, executor)
                                    .thenCompose(compacted -> standing.moved(
                                                    compacted.removed(),
                                                    manifests.describe(
                                                            specs,
                                                            compacted.added().files()),
                                                    compacted.added().uploads())
                                            .thenApply(moves -> fold(entries, files, compacted, moves, tidied))),
                            executor)
                    .thenCompose(rewrite -> rewrite);
        }

        private Rewrite fold(
                Entries entries,
                List<DataFile> files,
                Compaction.Result compacted,
                Moves moves,
                History.Change tidied) {
            List<DataFile> removed = compacted.removed();
            if (!compacted.unfit().isEmpty()
                    && removed.isEmpty()
                    && Policy.onlyTriesAgain(folded)
                    && tidied.isNoneIn(metadata)) {
                // So the status names the file, and the next try waits.
                throw compacted.unfit().values().iterator().next();
            }
            Entries compactedEntries =
                    manifests.describe(specs, compacted.added().files());
            List<DataFile> added = compactedEntries.withoutStatistics();
            if (Amount.of(added).rows() != standing.copiedOf(removed)) {
                throw new IllegalStateException("compacting " + Amount.of(removed) + " gave " + Amount.of(added));
            }
            var working = new ArrayList<>(files);
            working.removeAll(new HashSet<>(removed));
            working.removeAll(compacted.unfit().keySet());
            added.stream().filter(file -> file.specId() == spec.specId()).forEach(working::add);
            leavesWork |=
                    working.stream().anyMatch(file -> standing.isWorn(file) || Policy.wantsPartitions(table, file));
            int perManifest = Policy.filesPerManifest(table, folded);
            boolean ofShelves = !folded.isEmpty() && folded.getFirst().is(Kind.SHELF);
            // Files that are waiting for the next round must not be settled before it.
            List<DataFile> leaving = ofShelves
                    ? List.copyOf(working)
                    : compacted.more() ? List.of() : Policy.filesToSettle(working, perManifest);
            working.removeAll(new HashSet<>(leaving));

            Entries all = entries.followedBy(compactedEntries);
            for (Shelves.Shelf shelf :
                    ofShelves ? shelvedAgain(leaving, perManifest, compacted.more()) : placesOf(leaving, perManifest)) {
                write(all, shelf.files(), List.of(), shelf.kind(), oldestSchemaOf(shelf.files()), shelf.stem());
            }
            // Files that have just got their partitions go to the current spec, as a commit's would in a table without
            // a key.
            List<DataFile> parted = added.stream()
                    .filter(file -> file.specId() != spec.specId())
                    .toList();
            if (!parted.isEmpty()) {
                write(all, parted, List.of(), Kind.FRESH, table.schemaId());
            }
            if (!compacted.unfit().isEmpty()) {
                List<DataFile> unfit = List.copyOf(compacted.unfit().keySet());
                write(all, unfit, List.of(), Kind.SETTLED, oldestSchemaOf(unfit), Policy.ASIDE);
            }
            // A removed file's entry is as long as any, and a round may remove several manifests' worth.
            List<DataFile> listed = Policy.listsReplacedFiles(table) ? removed : List.of();
            boolean apart = listed.size() > perManifest / 4;
            for (List<DataFile> part : evenly(apart ? listed : List.of(), perManifest)) {
                write(all, List.of(), part, Kind.WORKING, table.schemaId());
            }
            if (!working.isEmpty() || (!apart && !listed.isEmpty())) {
                write(all, working, apart ? List.of() : listed, Kind.WORKING, oldestSchemaOf(working));
            }
            var uploads = new ArrayList<>(compacted.added().uploads());
            written.forEach(manifest -> uploads.add(manifest.upload()));
            written.forEach(standing::noteListed);
            uploads.addAll(tidied.uploads());
            var replaced = new ArrayList<>(keysOf(removed));
            replaced.addAll(keysOfManifests(folded));
            return new PreparedRewrite(
                    table.schemaId(),
                    snapshotId,
                    compacted.stored(),
                    compacted.wasted(),
                    uploads,
                    folded,
                    written.stream().map(Manifests.Written::manifest).toList(),
                    Amount.of(removed),
                    Amount.of(added),
                    replaced,
                    tidied,
                    moves,
                    // Shelves may have taken the turn of a round that was due for another reason.
                    compacted.more() || ofShelves || leavesWork);
        }

        private List<Shelves.Shelf> placesOf(List<DataFile> leaving, int perManifest) {
            Map<Boolean, List<DataFile>> bySmall = leaving.stream().collect(Collectors.partitioningBy(Policy::isSmall));
            return Stream.concat(
                            evenly(bySmall.getOrDefault(false, List.of()), perManifest).stream()
                                    .map(part -> new Shelves.Shelf(Kind.SETTLED, "", part)),
                            Shelves.of(spec, bySmall.getOrDefault(true, List.of()), perManifest, null).stream())
                    .toList();
        }

        /** With {@code more} to join, they stay on two shelves of their name, and so stay due. */
        private List<Shelves.Shelf> shelvedAgain(List<DataFile> files, int perManifest, boolean more) {
            String stem = Shelves.stemOf(folded.getFirst());
            return more
                    ? evenly(files, Math.ceilDiv(files.size(), 2)).stream()
                            .map(part -> new Shelves.Shelf(Kind.SHELF, stem, part))
                            .toList()
                    : Shelves.of(spec, files, perManifest, stem);
        }

        private int oldestSchemaOf(List<DataFile> files) {
            return FileSchemas.oldestOf(files.stream().map(DataFile::location)).orElse(table.schemaId());
        }

        private void write(Entries all, List<DataFile> live, List<DataFile> removed, Kind kind, int fileSchemaId) {
            write(all, live, removed, kind, fileSchemaId, "");
        }

        private void write(
                Entries all, List<DataFile> live, List<DataFile> removed, Kind kind, int fileSchemaId, String stem) {
            Set<String> kept = locationsOf(live);
            Set<String> gone = locationsOf(removed);
            Entries chosen = all.filter(file -> kept.contains(file.location()) || gone.contains(file.location()));
            Iterator<ManifestEntry> entries = Iterators.map(
                    chosen.iterator(),
                    file -> gone.contains(file.location())
                            ? ManifestEntry.replaced(file, snapshotId)
                            : liveEntryOf(file));
            PartitionSpec own =
                    live.isEmpty() ? spec : specs.byId(live.getFirst().specId());
            written.add(manifests.write(own, entries, kind, fileSchemaId, keyPrefix + written.size() + stem));
        }

        private ManifestEntry liveEntryOf(DataFile file) {
            Long earlier = addedBy.get(file.location());
            return earlier == null
                    ? ManifestEntry.compacted(file, snapshotId, metadata)
                    : ManifestEntry.kept(file, earlier);
        }
    }

    private static Set<String> asideAmong(Manifests.Fetched fetched) {
        var locations = new HashSet<String>();
        for (int i = 0; i < fetched.manifests().size(); i++) {
            Manifest manifest = fetched.manifests().get(i);
            if (Policy.isAside(manifest)) {
                Manifests.parseLocations(manifest, fetched.contents().get(i))
                        .forEach(file -> locations.add(file.location()));
            }
        }
        return locations;
    }

    private static List<List<DataFile>> evenly(List<DataFile> files, int most) {
        int each = files.isEmpty() ? most : Math.ceilDiv(files.size(), Math.ceilDiv(files.size(), most));
        return files.stream().gather(Gatherers.windowFixed(each)).toList();
    }

    private List<String> keysOfManifests(List<Manifest> some) {
        return some.stream().map(manifest -> store.keyOf(manifest.path())).toList();
    }

    private static Set<String> locationsOf(List<DataFile> files) {
        return files.stream().map(DataFile::location).collect(Collectors.toSet());
    }

    private List<String> keysOf(List<DataFile> files) {
        return files.stream().map(file -> store.keyOf(file.location())).toList();
    }
}
