package io.tidewater.lake.commit;

import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.Timeline;
import io.tidewater.core.port.Lake.Upload;
import io.tidewater.core.port.Lake.Version;
import io.tidewater.lake.commit.VersionCache.Contents;
import io.tidewater.lake.compat.StaleManifests;
import io.tidewater.lake.history.History;
import io.tidewater.lake.history.Purges;
import io.tidewater.lake.history.TimeTravelGuard;
import io.tidewater.lake.iceberg.Manifest;
import io.tidewater.lake.iceberg.ManifestLists;
import io.tidewater.lake.iceberg.Metadata;
import io.tidewater.lake.iceberg.PartitionSpecs;
import io.tidewater.lake.iceberg.Snapshot;
import io.tidewater.lake.iceberg.SnapshotIds;
import io.tidewater.lake.iceberg.Summary;
import io.tidewater.lake.object.CheckedKeys;
import io.tidewater.lake.object.LakeStore;
import io.tidewater.lake.object.RawBytes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Builds one version on top of its parent, in memory. Used once, by one thread. */
public final class Commit {
    /** With so many files since its last round, a table should have another if it gets no more commits. */
    private static final int LOOSE_FILES = 8;

    private static final Contents NO_ROWS = new Contents("", new byte[0], List.of(), List.of());

    private final LakeStore store;
    private final VersionCache cache;
    private final int level;
    private final TableDefinition table;
    private final Metadata parent;
    private final String keyPrefix;
    private long timestampMillis;
    private final List<Snapshot> snapshots;
    private final List<Upload> uploads = new ArrayList<>();
    private final List<String> obsolete = new ArrayList<>();
    private List<Manifest> manifests;
    private List<Manifest> deletes = List.of();
    private Map<String, String> properties;
    private Timeline timeline = Timeline.FIRST;
    private long removedRows;

    private Commit(
            Factory factory,
            TableDefinition table,
            Metadata parent,
            List<Manifest> manifests,
            String keyPrefix,
            long nowMillis) {
        this.store = factory.store;
        this.cache = factory.cache;
        this.level = factory.level.getAsInt();
        this.table = table;
        this.parent = parent;
        this.manifests = manifests;
        this.properties = parent.properties();
        this.keyPrefix = keyPrefix;
        // Readers refuse a history that runs backwards, and clocks do, or differ between owners.
        this.timestampMillis = Math.max(nowMillis, parent.lastUpdatedMs() + 1);
        this.snapshots = new ArrayList<>(parent.snapshots());
    }

    /** Begins commits. {@code level} gives the cluster's, which limits what a version may hold. */
    public record Factory(
            LakeStore store, VersionCache cache, PartitionSpecs specs, Executor executor, IntSupplier level) {
        public Commit first(TableDefinition table, Metadata blank, String keyPrefix, long nowMillis) {
            return new Commit(this, table, blank, List.of(), keyPrefix, nowMillis);
        }

        /** Has {@code build} finish a commit on the executor, once the parent has been read if need be. */
        public CompletableFuture<Version> after(
                BaseTable parent,
                TableDefinition table,
                String keyPrefix,
                long nowMillis,
                Function<Commit, Version> build) {
            return withParent(parent, table, (metadata, contents) -> {
                Metadata listed = VersionNames.isBare(parent) ? metadata.withSchemasListedAgain() : metadata;
                var commit = new Commit(this, table, listed, contents.manifests(), keyPrefix, nowMillis);
                commit.deletes = contents.deletes();
                commit.obsolete.add(parent.metadataKey());
                commit.timeline = parent.numbered(metadata.lastSequenceNumber());
                Version child = build.apply(commit);
                cache.keepBriefly(parent.metadataKey());
                return child;
            });
        }

        /** For what must be stored before a commit on this parent begins. */
        public CompletableFuture<Metadata> metadataOf(BaseTable parent, TableDefinition table) {
            return withParent(parent, table, (metadata, _) -> metadata);
        }

        /** A version without rows says nothing that the table's definition does not, so it is not worth a read. */
        private <T> CompletableFuture<T> withParent(
                BaseTable parent, TableDefinition table, BiFunction<Metadata, Contents, T> use) {
            return parent.manifestListKey() == null && !cache.holds(parent)
                    ? CompletableFuture.supplyAsync(
                            () -> use.apply(BlankVersions.of(table, specs.of(table)), NO_ROWS), executor)
                    : cache.use(parent, contents -> use.apply(contents.parseMetadata(), contents));
        }
    }

    public int mergesSinceRewrite() {
        int merges = 0;
        for (int i = snapshots.size() - 1; i >= 0; i--) {
            int added = Summary.of(snapshots.get(i)).addedMerges();
            if (added == 0) {
                break;
            }
            merges += added;
        }
        return merges;
    }

    public Metadata parent() {
        return parent;
    }

    /** That of the snapshot which the next one will follow. */
    public Summary parentSummary() {
        return Summary.of(snapshots.isEmpty() ? null : snapshots.getLast());
    }

    /** That of the newest snapshot so far. */
    public long sequence() {
        return snapshots.isEmpty() ? 0 : snapshots.getLast().sequenceNumber();
    }

    public int snapshotsInFile() {
        return snapshots.size();
    }

    public void changeProperties(UnaryOperator<Map<String, String>> change) {
        properties = change.apply(properties);
    }

    /** The parent's manifests, or the new snapshot's once it is added. */
    public List<Manifest> manifests() {
        return manifests;
    }

    public void include(Upload upload) {
        uploads.add(upload);
    }

    /** Gives the next snapshot these manifests of delete files, in place of its parent's. */
    public void replaceDeletes(List<Manifest> next) {
        deletes = List.copyOf(next);
    }

    /** Adds a snapshot of some of the parent's manifests and some new ones. */
    public void addSnapshot(long id, List<Manifest> kept, List<Manifest> added, Summary summary) {
        long sequence = sequence() + 1;
        long earlier = sequence() - parent.lastSequenceNumber();
        // Followers tell snapshots apart by their times.
        timestampMillis += earlier == 0 ? 0 : 1;
        removedRows += summary.isDelete() ? parentSummary().visibleRows() - summary.visibleRows() : 0;
        Long parentId = snapshots.isEmpty() ? null : snapshots.getLast().snapshotId();
        if (table.primaryKey() != null) {
            CommitChecks.requireKeysAddUp(table.name(), parentSummary(), deletes, summary);
            parentId = parentId == null ? null : SnapshotIds.unseenBefore(id);
        }
        if (summary.isAppend()) {
            timeline = timeline.at(sequence);
        }
        List<Manifest> before = manifests;
        manifests = new ArrayList<>(kept);
        for (Manifest manifest : added) {
            manifests.add(manifest.addedBy(id, sequence));
        }
        CommitChecks.requireAddsUp(table.name(), before, manifests, summary);
        // Oldest rows first, which is the order in which a scan returns them.
        manifests.sort(Comparator.comparingLong(Manifest::minSequenceNumber));
        Upload list = CheckedKeys.name(
                keyPrefix + (earlier == 0 ? "l" : "l" + earlier),
                ".list.avro",
                ManifestLists.write(
                        id,
                        parentId,
                        sequence,
                        deletes.isEmpty()
                                ? manifests
                                : Stream.concat(manifests.stream(), deletes.stream())
                                        .toList()));
        uploads.add(list);
        int schemaId = Math.max(table.schemaId(), parent.currentSchemaId());
        Summary marked = StaleManifests.mislead(false, manifests, table) ? summary.asOutdated() : summary;
        snapshots.add(new Snapshot(
                sequence, id, parentId, timestampMillis, marked.entries(), store.locationOf(list.key()), schemaId));
    }

    private boolean isLoose() {
        int files = 0;
        for (Manifest manifest : manifests) {
            files += manifest.is(Manifest.Kind.FRESH) ? manifest.files() : 0;
        }
        return files >= LOOSE_FILES;
    }

    private long swellingBytes() {
        long rawBytes = 0;
        for (Manifest manifest : manifests) {
            rawBytes += RawBytes.in(manifest.path());
        }
        return rawBytes > 0
                        && RawBytes.swell(
                                rawBytes,
                                Summary.of(snapshots.getLast()).total().bytes())
                ? rawBytes
                : 0;
    }

    /** Has objects deleted that were stored for this version in vain. */
    public void discard(List<String> keys) {
        obsolete.addAll(keys);
    }

    public void apply(History.Change change) {
        snapshots.removeIf(snapshot -> snapshot.sequenceNumber() < change.firstSequence());
        properties = change.properties();
        obsolete.addAll(change.obsolete());
    }

    /**
     * The table's location is the folder that its new files go to, which changes if it moves to an added bucket.
     *
     * @param untidy whether it wants a round of maintenance even if stock readers misread none of its files
     */
    public Version finish(boolean untidy) {
        boolean outdated = StaleManifests.anyAmong(manifests, table);
        boolean legible = outdated && !StaleManifests.mislead(false, manifests, table);
        boolean wantsMaintenance = untidy || outdated || History.isBulky(snapshots);
        String folder = store.locationOf(keyPrefix);
        String location = folder.substring(0, folder.lastIndexOf('/'));
        Metadata next = parent.next(table, snapshots, manifests, timestampMillis)
                .with(location, properties)
                .at(timeline.position(table));
        if (level >= TimeTravelGuard.STORED_FROM_LEVEL) {
            next = next.withSnapshots(TimeTravelGuard.storedSnapshotsOf(next));
        }
        var marks = new VersionNames.Marks(outdated, legible, !wantsMaintenance && isLoose(), swellingBytes());
        Upload metadata = CheckedKeys.name(
                marks.stemAfter(keyPrefix, level), ".metadata.json", CommitChecks.readableJson(table.name(), next));
        uploads.add(metadata);
        cache.add(new Contents(metadata.key(), metadata.bytes(), List.copyOf(manifests), deletes));
        BaseTable base = snapshots.isEmpty()
                ? new BaseTable(metadata.key(), null, null, wantsMaintenance)
                : new BaseTable(
                        metadata.key(),
                        store.keyOf(snapshots.getLast().manifestList()),
                        snapshots.getLast().snapshotId(),
                        wantsMaintenance);
        return new Version(
                base.on(timeline).purgedAt(Purges.in(properties).nextAtMillis()),
                List.copyOf(uploads),
                List.copyOf(obsolete),
                removedRows);
    }
}
