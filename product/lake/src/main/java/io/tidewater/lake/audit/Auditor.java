package io.tidewater.lake.audit;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.Iterators;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.text.Words;
import io.tidewater.api.time.Futures;
import io.tidewater.lake.deletes.DeleteFiles;
import io.tidewater.lake.deletes.HiddenRows;
import io.tidewater.lake.history.Segment;
import io.tidewater.lake.history.SegmentRef;
import io.tidewater.lake.iceberg.DeleteEntry;
import io.tidewater.lake.iceberg.Manifest;
import io.tidewater.lake.iceberg.ManifestLists;
import io.tidewater.lake.iceberg.Manifests;
import io.tidewater.lake.iceberg.Metadata;
import io.tidewater.lake.iceberg.Snapshot;
import io.tidewater.lake.iceberg.Summary;
import io.tidewater.lake.iceberg.Summary.Amount;
import io.tidewater.lake.iceberg.TableSpecs;
import io.tidewater.lake.keys.KeyAudit;
import io.tidewater.lake.keys.KeyHistory;
import io.tidewater.lake.object.LakeStore;
import io.tidewater.parquet.ParquetReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.apache.iceberg.DataFile;
import org.jspecify.annotations.Nullable;

/** Reads every object that one version of a base table reaches, past any cache, and checks them against each other. */
public final class Auditor {
    /** A guess that bounds the read-ahead of objects whose size nothing states. */
    private static final long UNKNOWN_BYTES = 4 << 20;

    private final LakeStore store;
    private final List<String> problems = new ArrayList<>();
    private final Set<String> seenFiles = new HashSet<>();
    private SortedMap<Integer, Long> generations = new TreeMap<>();
    private long rows;
    private long removedRows;
    private int files;
    private long bytes;
    private boolean miscounted;

    /** By the location of their data file, until that has been checked. */
    private final Map<String, Listed> deletes = new HashMap<>();

    private Summary.Hidden hidden = Summary.Hidden.NONE;
    private @Nullable KeyAudit keys;

    private record Listed(DeleteEntry entry, int specId) {}

    private Auditor(LakeStore store) {
        this.store = store;
    }

    /** Blocks. Damage is reported in the result; a store that does not answer is an exception. */
    public static Audit audit(LakeStore store, String metadataKey) {
        var auditor = new Auditor(store);
        auditor.readEach(
                List.of(metadataKey),
                key -> key,
                _ -> UNKNOWN_BYTES,
                (key, json) -> auditor.check(Metadata.parse(key, json)));
        return new Audit(
                auditor.rows,
                auditor.removedRows,
                auditor.files,
                auditor.bytes,
                auditor.generations,
                List.copyOf(auditor.problems),
                auditor.problems.size() == (auditor.miscounted ? 1 : 0));
    }

    private void check(Metadata metadata) {
        Snapshot current = metadata.currentSnapshot();
        if (current == null) {
            return;
        }
        generations = Summary.of(current).totalGenerations();
        removedRows = Summary.of(current).totalRemoved();
        Snapshot parent = null;
        var olderKeys = new ArrayList<String>();
        readEach(
                SegmentRef.allIn(metadata),
                SegmentRef::key,
                _ -> UNKNOWN_BYTES,
                (segment, json) ->
                        Segment.parse(segment.key(), json).keys(store).forEach(olderKeys::add));
        for (Snapshot snapshot : metadata.snapshots()) {
            if (parent != null) {
                olderKeys.add(store.keyOf(parent.manifestList()));
                olderKeys.addAll(Summary.of(snapshot).replacedKeys());
            }
            if (parent != null || snapshot.parentSnapshotId() == null) {
                checkStep(Summary.of(parent), snapshot);
            }
            parent = snapshot;
        }
        readEach(olderKeys, key -> key, _ -> UNKNOWN_BYTES, (_, _) -> {});
        TableSpecs specs = metadata.parseSpecs();
        int problemsBefore = problems.size();
        keys = KeyHistory.keyIn(metadata.properties())
                .map(key -> new KeyAudit(
                        store, key, Schema.fromJson(metadata.schemas().getLast())))
                .orElse(null);
        readEach(
                List.of(current.manifestList()),
                store::keyOf,
                _ -> UNKNOWN_BYTES,
                (_, list) -> readEach(
                        // Delete manifests come first, so that each data file is checked with its delete file.
                        ManifestLists.read(list).stream()
                                .sorted(Comparator.comparing(manifest -> !manifest.is(Manifest.Kind.DELETES)))
                                .toList(),
                        manifest -> store.keyOf(manifest.path()),
                        Manifest::length,
                        (manifest, content) -> checkManifest(manifest, content, specs)));
        if (problems.size() == problemsBefore) {
            checkKeys(Summary.of(current));
        }
        var found = new Amount(files, rows, bytes);
        if (problems.size() == problemsBefore
                && !found.equals(Summary.of(current).total())) {
            miscounted = true;
            problems.add("snapshot %d claims %s, but its files make %s"
                    .formatted(current.snapshotId(), Summary.of(current).total(), found));
        }
    }

    /** A snapshot's totals are its parent's plus what it added, and its generations directly follow the parent's. */
    private void checkStep(Summary parent, Snapshot snapshot) {
        Summary summary = Summary.of(snapshot);
        var expected = parent.totalGenerations();
        for (var range : summary.addedGenerations()) {
            long merged = expected.getOrDefault(range.tablet(), 0L);
            if (range.from() != merged + 1) {
                problems.add("snapshot %d adds generations %d to %d of tablet %d, which was merged through %d"
                        .formatted(snapshot.snapshotId(), range.from(), range.to(), range.tablet(), merged));
            }
            expected.put(range.tablet(), merged + range.to() - range.from() + 1);
        }
        if (!expected.equals(summary.totalGenerations())) {
            problems.add("snapshot %d counts generations %s, but its history makes %s"
                    .formatted(snapshot.snapshotId(), summary.totalGenerations(), expected));
        }
        // A restored table's first snapshot adds all its rows, however they came.
        boolean mayAddRows = summary.addedMerges() > 0 || snapshot.parentSnapshotId() == null;
        if (summary.total().rows() != parent.total().rows() + summary.netAddedRows()
                || (!mayAddRows && summary.netAddedRows() > 0)
                || (!summary.isDelete() && !summary.isAppend() && summary.visibleRows() != parent.visibleRows())
                || (summary.isAppend() && summary.netAddedRows() < 0)) {
            problems.add("the rows of snapshot " + snapshot.snapshotId() + " do not follow from its parent's");
        }
    }

    private void checkManifest(Manifest manifest, byte[] content, TableSpecs specs) {
        checkSize(manifest.path(), manifest.length(), content);
        if (manifest.is(Manifest.Kind.DELETES)) {
            noteDeletes(manifest, DeleteEntry.allIn(content));
            return;
        }
        List<DataFile> listed =
                Manifests.parseAsIceberg(manifest, content, specs).withoutStatistics();
        if (listed.size() != manifest.files() || Amount.of(listed).rows() != manifest.rows()) {
            problems.add(manifest.path() + " does not hold the files and rows that its manifest list says");
        }
        readEach(listed, file -> store.keyOf(file.location()), DataFile::fileSizeInBytes, this::checkDataFile);
    }

    private void noteDeletes(Manifest manifest, List<DeleteEntry> entries) {
        if (entries.size() != manifest.files()) {
            problems.add(manifest.path() + " does not hold the files that its manifest list says");
        }
        for (DeleteEntry entry : entries) {
            hidden = hidden.plus(entry.counts());
            if (deletes.put(entry.dataLocation(), new Listed(entry, manifest.partitionSpecId())) != null) {
                problems.add(entry.dataLocation() + " has two delete files");
            }
        }
    }

    /** Reads a data file's delete file, if it has one, and checks that stock readers would apply it (rule K4). */
    private HiddenRows checkDeleteFile(DataFile file) {
        Listed listed = deletes.remove(file.location());
        if (listed == null) {
            return HiddenRows.NONE;
        }
        String key = store.keyOf(listed.entry.location());
        byte[] content = Futures.await(store.fetch(key));
        checkSize(listed.entry.location(), listed.entry.sizeBytes(), content);
        if (listed.specId != file.specId() || listed.entry.sequence() < file.dataSequenceNumber()) {
            problems.add(listed.entry.location() + " is listed so that readers would not apply it");
        }
        DeleteFiles.requirePath(key, content, file.location());
        return DeleteFiles.read(key, file.recordCount(), content);
    }

    /** Once every file has been read. */
    private void checkKeys(Summary summary) {
        deletes.values()
                .forEach(listed ->
                        problems.add(listed.entry.location() + " hides rows of a data file that the table lacks"));
        if (!hidden.equals(summary.hidden())) {
            problems.add("its snapshot claims %s, but its delete files make %s".formatted(summary.hidden(), hidden));
        }
        long doubles = keys == null ? 0 : keys.countDoubles();
        if (doubles > 0) {
            problems.add(Words.counted(doubles, "row")
                    + " of it should be hidden, since another row stands for the same key");
        }
    }

    private void checkDataFile(DataFile file, byte[] content) {
        checkSize(file.location(), file.fileSizeInBytes(), content);
        if (!seenFiles.add(file.location())) {
            problems.add(file.location() + " is listed twice");
        }
        rows += ParquetReader.ofDataFile(file.location(), file.recordCount(), content)
                .rowCount();
        files++;
        bytes += content.length;
        if (keys != null) {
            keys.add(file, content, checkDeleteFile(file));
        }
    }

    private void checkSize(String location, long listedBytes, byte[] content) {
        if (content.length != listedBytes) {
            problems.add(location + " has " + content.length + " bytes, but is listed with " + listedBytes);
        }
    }

    /** Checks each item's object, noting those that are missing or damaged and carrying on. */
    private <T> void readEach(
            List<T> items, Function<T, String> key, ToLongFunction<T> sizeBytes, BiConsumer<T, byte[]> check) {
        var contents = Iterators.readAhead(
                items.iterator(),
                sizeBytes,
                item -> CompletableFuture.completedFuture(item).thenCompose(_ -> store.fetch(key.apply(item))));
        for (T item : items) {
            try {
                check.accept(item, contents.next());
            } catch (TidewaterException e) {
                if (e.code() != ErrorCode.CORRUPT) {
                    throw e;
                }
                problems.add(String.valueOf(e.getMessage()));
            }
        }
    }
}
