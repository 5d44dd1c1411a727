package io.tidewater.lake;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.MetadataTableType;
import org.apache.iceberg.MetadataTableUtils;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.inmemory.InMemoryFileIO;
import org.apache.iceberg.io.CloseableIterable;

/** One version of a table, as unmodified Iceberg sees it. */
final class StockReader {
    final BaseTable table;
    private final InMemoryFileIO io = new InMemoryFileIO();
    private final String metadataKey;

    record Entry(String status, long snapshotId, long fileSequenceNumber, long rows) {}

    StockReader(FakeStore store, String metadataKey, byte[] served) {
        this.metadataKey = metadataKey;
        store.objects.forEach(
                (key, bytes) -> io.addFile(store.locationOf(key), key.equals(metadataKey) ? served : bytes));
        table = new BaseTable(new StaticTableOperations(store.locationOf(metadataKey), io), "test");
    }

    List<String> rows() {
        return rows(Expressions.alwaysTrue());
    }

    List<String> rows(Expression filter) {
        return toList(IcebergGenerics.read(table).where(filter).build()).stream()
                .map(Rows::asText)
                .toList();
    }

    /** For each row, how many fields on this path are not null, by reading its leaf alone. */
    List<Integer> depthsOf(String path) {
        var depths = new ArrayList<Integer>();
        forEach(IcebergGenerics.read(table).select(path).build(), row -> {
            int depth = 0;
            for (Object at = row.get(0); at != null; at = at instanceof Record struct ? struct.get(0) : null) {
                depth++;
            }
            depths.add(depth);
        });
        return depths;
    }

    void readAll() {
        forEach(IcebergGenerics.read(table).reuseContainers().build(), _ -> {});
    }

    List<Record> recordsAt(long snapshotId) {
        return toList(IcebergGenerics.read(table).useSnapshot(snapshotId).build());
    }

    List<Record> appendedAfter(long snapshotId) {
        return toList(IcebergGenerics.read(table).appendsAfter(snapshotId).build());
    }

    List<DataFile> files(Expression filter) {
        return toList(table.newScan().includeColumnStats().filter(filter).planFiles()).stream()
                .map(task -> task.file())
                .toList();
    }

    List<DataFile> files() {
        return files(Expressions.alwaysTrue());
    }

    /** The current snapshot's manifest entries, from Iceberg's metadata table. */
    List<Entry> entries() {
        var scan = MetadataTableUtils.createMetadataTableInstance(table, MetadataTableType.ENTRIES)
                .newScan()
                .select("status", "snapshot_id", "file_sequence_number", "data_file.record_count");
        var entries = new ArrayList<Entry>();
        forEach(
                scan.planFiles(),
                task -> forEach(
                        task.asDataTask().rows(),
                        row -> entries.add(new Entry(
                                List.of("existing", "added", "deleted").get(row.get(0, Integer.class)),
                                row.get(1, Long.class),
                                row.get(2, Long.class),
                                row.get(3, StructLike.class).get(0, Long.class)))));
        return entries;
    }

    /** Every key that any retained snapshot leads to, found the slow way. */
    Set<String> reachableKeys() {
        var locations = new ArrayList<String>();
        var manifests = new HashSet<ManifestFile>();
        for (Snapshot snapshot : table.snapshots()) {
            locations.add(snapshot.manifestListLocation());
            manifests.addAll(snapshot.allManifests(io));
        }
        for (ManifestFile manifest : manifests) {
            locations.add(manifest.path());
            locations.addAll(toList(ManifestFiles.readPaths(manifest, io, table.specs())));
        }
        table.operations().current().previousFiles().forEach(previous -> locations.add(previous.file()));
        var keys = new HashSet<>(Set.of(metadataKey));
        locations.forEach(location -> keys.add(location.substring(FakeStore.ROOT.length())));
        return keys;
    }

    private static <T> List<T> toList(CloseableIterable<T> iterable) {
        var list = new ArrayList<T>();
        forEach(iterable, list::add);
        return list;
    }

    private static <T> void forEach(CloseableIterable<T> iterable, Consumer<T> action) {
        try (iterable) {
            iterable.forEach(action);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
