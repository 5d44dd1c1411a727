package io.tidewater.lake.iceberg;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.tidewater.api.rows.Iterators;
import io.tidewater.core.port.Lake.Upload;
import io.tidewater.lake.compat.DisputedPartitions;
import io.tidewater.lake.compat.FileSchemas;
import io.tidewater.lake.object.CheckedKeys;
import io.tidewater.lake.object.LakeStore;
import io.tidewater.lake.object.RawBytes;
import io.tidewater.lake.object.SortMarks;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.avro.generic.GenericRecord;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.PartitionSpec;

/** Manifest files, written into memory and read from the store. */
public final class Manifests {
    private final LakeStore store;

    /** Each lasts as long as {@link PartitionSpecs} keeps its spec. */
    private final LoadingCache<PartitionSpec, ManifestFormat> formats =
            Caffeine.newBuilder().executor(Runnable::run).weakKeys().build(ManifestFormat::new);

    private final LoadingCache<PartitionSpec, ManifestFormat> deleteFormats =
            Caffeine.newBuilder().executor(Runnable::run).weakKeys().build(spec -> new ManifestFormat(spec, "deletes"));

    /** A manifest that no snapshot holds yet. */
    public record Written(Manifest manifest, Upload upload) {}

    /** Some manifests, and the bytes of each. */
    public record Fetched(List<Manifest> manifests, List<byte[]> contents, TableSpecs specs) {
        public Entries files() {
            return () -> Iterators.flatMap(
                    IntStream.range(0, manifests.size()).iterator(),
                    i -> parse(manifests.get(i), contents.get(i), specs).iterator());
        }

        /** The snapshot that each entry names, which Iceberg's reader does not give. */
        public Map<String, Long> snapshotIdsByLocation() {
            return contents.stream()
                    .flatMap(bytes -> AvroFiles.read(bytes, Fetched::snapshotOf).stream())
                    .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
        }

        private static Map.Entry<String, Long> snapshotOf(GenericRecord entry) {
            var file = (GenericRecord) entry.get("data_file");
            return Map.entry(file.get("file_path").toString(), (Long) entry.get("snapshot_id"));
        }
    }

    public Manifests(LakeStore store) {
        this.store = store;
    }

    /** The manifests that add these files in that snapshot: one for each partition spec. */
    public List<Written> writeFresh(
            TableSpecs specs, List<io.tidewater.api.table.DataFile> files, long snapshotId, String keyPrefix) {
        var bySpec = new TreeMap<Integer, List<io.tidewater.api.table.DataFile>>();
        for (var file : files) {
            bySpec.computeIfAbsent(FileDetails.specId(specs, file), _ -> new ArrayList<>())
                    .add(file);
        }
        var written = new ArrayList<Written>();
        bySpec.forEach((specId, some) -> {
            int oldestSchema = Integer.MAX_VALUE;
            long rawBytes = 0;
            for (var file : some) {
                oldestSchema = Math.min(oldestSchema, FileSchemas.idIn(file.key()));
                rawBytes += RawBytes.in(file.key());
            }
            written.add(write(
                    specs.byId(specId),
                    Iterators.map(some.iterator(), file -> ManifestEntry.appended(describe(specs, file), snapshotId)),
                    Manifest.Kind.FRESH,
                    oldestSchema,
                    RawBytes.prefixed(keyPrefix, rawBytes)));
        });
        return written;
    }

    /**
     * Reads {@code source} once, and keeps its statistics only as bytes.
     *
     * @param fileSchemaId the oldest schema among its live files
     */
    public Written write(
            PartitionSpec spec,
            Iterator<ManifestEntry> source,
            Manifest.Kind kind,
            int fileSchemaId,
            String keyPrefix) {
        var tally = new ManifestTally();
        byte[] bytes = (kind == Manifest.Kind.DELETES ? deleteFormats : formats)
                .get(spec)
                .write(Iterators.map(source, tally::count));
        Upload upload = CheckedKeys.name(
                FileSchemas.named(
                        keyPrefix
                                + (tally.commonOrder() != 0 ? SortMarks.of(tally.commonOrder()) + "-" : "")
                                + (spec.specId() > DisputedPartitions.SPEC_ID ? "m" + spec.specId() : "")
                                + (spec.specId() == DisputedPartitions.SPEC_ID ? "u" : "m")
                                + spec.schema().schemaId(),
                        fileSchemaId),
                kind.extension,
                bytes);
        return new Written(tally.toManifest(store.locationOf(upload.key()), bytes.length, spec), upload);
    }

    /** Data files that no manifest lists yet, as a manifest would. */
    public Entries describe(TableSpecs specs, List<io.tidewater.api.table.DataFile> files) {
        return () -> Iterators.map(files.iterator(), file -> describe(specs, file));
    }

    private DataFile describe(TableSpecs specs, io.tidewater.api.table.DataFile file) {
        return FileDetails.decode(specs, file, store.locationOf(file.key()));
    }

    /** The live files of all these manifests, in order. */
    public CompletableFuture<Entries> fetchFiles(List<Manifest> manifests, TableSpecs specs) {
        return fetch(manifests, specs).thenApply(Fetched::files);
    }

    public CompletableFuture<Fetched> fetch(List<Manifest> manifests, TableSpecs specs) {
        var keys =
                manifests.stream().map(manifest -> store.keyOf(manifest.path())).toList();
        return store.fetchAll(keys).thenApply(contents -> new Fetched(manifests, contents, specs));
    }

    /** The manifest's live files. */
    public static Entries parse(Manifest manifest, byte[] bytes, TableSpecs specs) {
        return new ManifestReader(
                        manifest, specs.byId(manifest.partitionSpecId()).partitionType())
                .files(bytes);
    }

    /** The same as Iceberg's own reader finds them, for an audit. That reader is over memory, so it needs no closing. */
    public static Entries parseAsIceberg(Manifest manifest, byte[] bytes, TableSpecs specs) {
        int specId = manifest.partitionSpecId();
        var own = Map.of(specId, specs.byId(specId));
        return () -> ManifestFiles.read(manifest, new MemoryFile(bytes), own).iterator();
    }

    /** The same files with only their locations, sizes, row counts and sequence numbers. */
    public static Entries parseLocations(Manifest manifest, byte[] bytes) {
        return new ManifestReader(manifest, null).files(bytes);
    }
}
