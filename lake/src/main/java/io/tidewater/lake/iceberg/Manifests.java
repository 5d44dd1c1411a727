package io.tidewater.lake.iceberg;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.tidewater.core.port.Lake.Upload;
import io.tidewater.lake.object.CheckedKeys;
import io.tidewater.lake.object.Iterators;
import io.tidewater.lake.object.LakeStore;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.PartitionSpec;

/** Manifest files, written into memory and read from the store. */
public final class Manifests {
    private final LakeStore store;

    /** Each lasts as long as {@link PartitionSpecs} keeps its spec. */
    private final LoadingCache<PartitionSpec, ManifestFormat> formats =
            Caffeine.newBuilder().executor(Runnable::run).weakKeys().build(ManifestFormat::new);

    /** A manifest that no snapshot holds yet. */
    public record Written(Manifest manifest, Upload upload) {}

    public Manifests(LakeStore store) {
        this.store = store;
    }

    /** Reads {@code files} once, and keeps only their bytes. */
    public Written write(
            Metadata metadata, PartitionSpec spec, Iterator<DataFile> files, Manifest.Kind kind, String keyPrefix) {
        // Only an append's manifest is sure to be in the next snapshot: appends may overtake a round of maintenance.
        Long addedBy = kind == Manifest.Kind.FRESH ? metadata.snapshotIdAt(metadata.lastSequenceNumber() + 1) : null;
        var all = new ArrayList<DataFile>();
        Iterator<DataFile> noted = Iterators.map(files, file -> {
            all.add(file.copyWithoutStats());
            return file;
        });
        Upload upload = CheckedKeys.name(
                keyPrefix + "m", kind.extension, formats.get(spec).write(noted, addedBy, metadata::snapshotIdAt));
        List<DataFile> existing =
                all.stream().filter(file -> file.dataSequenceNumber() != null).toList();
        long existingRows = existing.stream().mapToLong(DataFile::recordCount).sum();
        var manifest = new Manifest(
                store.locationOf(upload.key()),
                upload.bytes().length,
                Manifest.UNASSIGNED,
                existing.stream().mapToLong(DataFile::dataSequenceNumber).min().orElse(Manifest.UNASSIGNED),
                Manifest.UNASSIGNED,
                all.size() - existing.size(),
                existing.size(),
                all.stream().mapToLong(DataFile::recordCount).sum() - existingRows,
                existingRows,
                PartitionRange.of(spec, all));
        return new Written(manifest, upload);
    }

    /** Data files that no manifest lists yet, as a manifest would. */
    public Entries describe(PartitionSpec spec, List<io.tidewater.api.table.DataFile> files) {
        return () ->
                Iterators.map(files.iterator(), file -> FileDetails.decode(spec, file, store.locationOf(file.key())));
    }

    /** The files of all these manifests, in order. */
    public CompletableFuture<Entries> fetchFiles(List<Manifest> manifests, PartitionSpec spec) {
        var keys =
                manifests.stream().map(manifest -> store.keyOf(manifest.path())).toList();
        return store.fetchAll(keys)
                .thenApply(contents -> () -> Iterators.flatMap(
                        IntStream.range(0, manifests.size()).iterator(),
                        i -> parse(manifests.get(i), contents.get(i), spec).iterator()));
    }

    /** The reader is over memory, so it needs no closing. */
    public static Entries parse(Manifest manifest, byte[] bytes, PartitionSpec spec) {
        return () -> ManifestFiles.read(manifest, new MemoryFile(bytes), Map.of(spec.specId(), spec))
                .iterator();
    }
}
