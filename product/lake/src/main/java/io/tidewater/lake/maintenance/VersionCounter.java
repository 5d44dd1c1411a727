package io.tidewater.lake.maintenance;

import io.tidewater.api.filter.Filter;
import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.Position;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.time.Futures;
import io.tidewater.core.port.RowsRead;
import io.tidewater.lake.iceberg.Entries;
import io.tidewater.lake.iceberg.Manifest;
import io.tidewater.lake.iceberg.ManifestLists;
import io.tidewater.lake.iceberg.Manifests;
import io.tidewater.lake.iceberg.Metadata;
import io.tidewater.lake.iceberg.Snapshot;
import io.tidewater.lake.iceberg.TableSpecs;
import io.tidewater.lake.object.LakeStore;
import io.tidewater.lake.scan.OpenFile;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.apache.iceberg.DataFile;

/** Counts the rows that pass a filter in an earlier version of a table. It opens only the files whose statistics leave doubt. Thread-safe. */
public final class VersionCounter {
    private final LakeStore store;
    private final Manifests manifests;
    private final Executor executor;

    public VersionCounter(LakeStore store, Manifests manifests, Executor executor) {
        this.store = store;
        this.manifests = manifests;
        this.executor = executor;
    }

    /** Gives nothing if the version has expired, or is another table's. It asks the store, since a cache could outlive the files. */
    public CompletableFuture<Optional<RowsRead>> count(
            TableDefinition table, TableSpecs specs, String metadataKey, Filter filter) {
        return store.find(metadataKey)
                .thenComposeAsync(
                        json -> json.map(bytes -> Metadata.parse(metadataKey, bytes))
                                .filter(version -> version.tableUuid().equals(table.id()))
                                .map(version -> rowsIn(version, specs, filter)
                                        .thenApply(rows -> Optional.of(new RowsRead(
                                                positionOf(version, metadataKey, table),
                                                version.lastSequenceNumber(),
                                                rows))))
                                .orElseGet(() -> Futures.completed(Optional.empty())),
                        executor);
    }

    /** Formats 1 and 2 stored no position. */
    private static Position positionOf(Metadata version, String key, TableDefinition table) {
        Long snapshotId = version.currentSnapshot() == null ? null : version.currentSnapshotId();
        return Metadata.positionIn(version.properties())
                .orElseGet(() -> new BaseTable(key, null, snapshotId, false).position(table));
    }

    /** Takes one manifest at a time, since a large table's would not all fit in memory. */
    private CompletableFuture<Long> rowsIn(Metadata version, TableSpecs specs, Filter filter) {
        Snapshot snapshot = version.currentSnapshot();
        if (snapshot == null) {
            return Futures.completed(0L);
        }
        var finder = new RowFinder(specs, filter, Futures::done, executor);
        return store.fetch(store.keyOf(snapshot.manifestList()))
                .thenComposeAsync(
                        list -> {
                            CompletableFuture<Long> total = Futures.completed(0L);
                            for (Manifest manifest : ManifestLists.read(list)) {
                                if (manifest.files() > 0 && finder.mayMatch(manifest)) {
                                    total = total.thenCompose(before -> manifests
                                            .fetchFiles(List.of(manifest), specs)
                                            .thenComposeAsync(files -> rowsIn(files, finder), executor)
                                            .thenApply(rows -> before + rows));
                                }
                            }
                            return total;
                        },
                        executor);
    }

    private CompletableFuture<Long> rowsIn(Entries files, RowFinder finder) {
        long certain = 0;
        var doubtful = new ArrayList<DataFile>();
        for (DataFile file : files) {
            switch (finder.shareOf(file)) {
                case ALL -> certain += file.recordCount();
                case UNKNOWN -> doubtful.add(file.copyWithoutStats());
                case NONE -> {}
            }
        }
        long known = certain;
        return LakeStore.inTurns(
                        doubtful,
                        file -> OpenFile.withFooter(store, file)
                                .thenCompose(finder::rowsIn)
                                .thenApply(BitSet::cardinality))
                .thenApply(counts ->
                        known + counts.stream().mapToLong(Integer::longValue).sum());
    }
}
