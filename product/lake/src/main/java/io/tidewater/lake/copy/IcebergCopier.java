package io.tidewater.lake.copy;

import static io.tidewater.lake.object.LakeStore.keyIn;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.Merge;
import io.tidewater.api.table.PartitionTerm;
import io.tidewater.api.table.Partitioning;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.Timeline;
import io.tidewater.api.time.Futures;
import io.tidewater.core.port.BaseCopier;
import io.tidewater.core.port.Lake.Upload;
import io.tidewater.lake.commit.CommitChecks;
import io.tidewater.lake.commit.VersionNames;
import io.tidewater.lake.deletes.DeleteFiles;
import io.tidewater.lake.history.Purges;
import io.tidewater.lake.history.SegmentRef;
import io.tidewater.lake.iceberg.AvroFiles;
import io.tidewater.lake.iceberg.DeleteEntry;
import io.tidewater.lake.iceberg.Manifest;
import io.tidewater.lake.iceberg.ManifestEntry.Status;
import io.tidewater.lake.iceberg.ManifestLists;
import io.tidewater.lake.iceberg.Manifests;
import io.tidewater.lake.iceberg.Metadata;
import io.tidewater.lake.iceberg.Snapshot;
import io.tidewater.lake.iceberg.SnapshotIds;
import io.tidewater.lake.iceberg.Summary;
import io.tidewater.lake.iceberg.Summary.Amount;
import io.tidewater.lake.keys.KeyHistory;
import io.tidewater.lake.object.CheckedKeys;
import io.tidewater.lake.object.LakeStore;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.avro.generic.GenericRecord;

/**
 * Copies Iceberg tables. A copy begins with one {@code append} that adds every file, so a reader that follows the table
 * from its start gets every row. Manifests keep their statistics and their names' ends, by which maintenance knows them.
 */
public final class IcebergCopier implements BaseCopier {
    private static final int CHECKSUM_DIGITS = 8;

    private final Executor executor;

    /** A manifest at the target, and its files. */
    private record Relisted(Manifest manifest, List<File> files) {}

    public IcebergCopier(Executor executor) {
        this.executor = executor;
    }

    @Override
    public void check(String key, byte[] bytes) {
        CheckedKeys.verify(key, bytes);
    }

    @Override
    public BitSet standingIn(File data, byte[] deleteFile) {
        return DeleteFiles.read(Objects.requireNonNull(data.deletes()).key(), data.rows(), deleteFile)
                .standingAmong(data.rows());
    }

    @Override
    public boolean isVersion(String key) {
        return key.endsWith(".metadata.json");
    }

    @Override
    public CompletableFuture<Outline> outline(String metadataKey, Origin origin) {
        return origin.fetch(metadataKey)
                .thenApplyAsync(json -> Metadata.parse(metadataKey, json), executor)
                .thenCompose(metadata -> manifestsOf(metadata, origin)
                        .thenCompose(manifests -> DeleteCopier.Listing.fetch(manifests, origin, executor)
                                .thenCompose(deletes -> LakeStore.inTurns(
                                        ofDataFiles(manifests),
                                        manifest -> origin.fetch(keyIn(manifest.path()))
                                                .thenApplyAsync(bytes -> filesIn(manifest, bytes, deletes), executor))))
                        .thenApply(files -> outline(metadataKey, metadata, files)));
    }

    private static Outline outline(String key, Metadata metadata, List<List<File>> files) {
        Snapshot current = metadata.currentSnapshot();
        return new Outline(
                current == null
                        ? new BaseTable(key, null, null, true)
                        : new BaseTable(key, keyIn(current.manifestList()), current.snapshotId(), true),
                metadata.lastSequenceNumber(),
                Metadata.positionIn(metadata.properties()),
                Summary.of(current).totalGenerations(),
                metadata.schemas().stream().map(Schema::fromJson).toList(),
                metadata.parseSpecs().chosen().stream()
                        .map(spec -> Partitioning.ofSpec(
                                spec.specId(),
                                spec.fields().stream()
                                        .map(field -> new PartitionTerm(
                                                field.sourceId(),
                                                field.transform().toString()))
                                        .toList()))
                        .toList(),
                files.stream().flatMap(List::stream).toList());
    }

    @Override
    public CompletableFuture<BaseTable> relocate(BaseTable base, Origin origin, TableDefinition table, Target target) {
        return origin.fetch(base.metadataKey())
                .thenApplyAsync(json -> parseAs(table.id(), base.metadataKey(), json), executor)
                .thenCompose(metadata -> manifestsOf(metadata, origin)
                        .thenCompose(manifests -> DeleteCopier.Listing.fetch(manifests, origin, executor)
                                .thenCompose(deletes -> {
                                    var copy = new Copy(base, metadata, deletes, origin, target);
                                    return LakeStore.inTurns(ofDataFiles(manifests), copy::relist)
                                            .thenComposeAsync(
                                                    relisted -> copy.finish(
                                                            table,
                                                            relisted.stream()
                                                                    .flatMap(Optional::stream)
                                                                    .toList()),
                                                    executor);
                                })));
    }

    private static Metadata parseAs(String tableId, String key, byte[] json) {
        var fields = (ObjectNode) Metadata.tree(new String(json, StandardCharsets.UTF_8));
        return Metadata.parse(key, fields.put("table-uuid", tableId).toString().getBytes(StandardCharsets.UTF_8));
    }

    private CompletableFuture<List<Manifest>> manifestsOf(Metadata metadata, Origin origin) {
        Snapshot current = metadata.currentSnapshot();
        return current == null
                ? Futures.completed(List.of())
                : origin.fetch(keyIn(current.manifestList())).thenApplyAsync(ManifestLists::read, executor);
    }

    private static List<Manifest> ofDataFiles(List<Manifest> manifests) {
        return manifests.stream()
                .filter(manifest -> !manifest.is(Manifest.Kind.DELETES))
                .toList();
    }

    private static List<File> filesIn(Manifest manifest, byte[] bytes, DeleteCopier.Listing deletes) {
        return Manifests.parseLocations(manifest, bytes).withoutStatistics().stream()
                .map(file -> new File(
                        keyIn(file.location()),
                        file.recordCount(),
                        file.fileSizeInBytes(),
                        deletes.byDataKey().get(keyIn(file.location()))))
                .toList();
    }

    /** One version on its way. */
    private final class Copy {
        private final BaseTable base;
        private final Metadata metadata;
        private final Snapshot last;
        private final long snapshotId;
        private final DeleteCopier.Listing deletes;
        private final DeleteCopier deleteCopier;
        private final Origin origin;
        private final Target target;

        Copy(BaseTable base, Metadata metadata, DeleteCopier.Listing deletes, Origin origin, Target target) {
            this.deletes = deletes;
            this.deleteCopier = new DeleteCopier(origin, target, executor);
            this.base = base;
            this.metadata = metadata;
            this.last = Objects.requireNonNull(metadata.currentSnapshot(), "a version without rows");
            this.snapshotId = SnapshotIds.ofCopyOf(metadata);
            this.origin = origin;
            this.target = target;
        }

        /** Nothing if none of the manifest's files is left. */
        CompletableFuture<Optional<Relisted>> relist(Manifest manifest) {
            return origin.fetch(keyIn(manifest.path()))
                    .handleAsync(
                            (bytes, failure) -> {
                                if (failure != null) {
                                    target.doWithout(manifest.rows(), failure);
                                    return Futures.completed(Optional.<Relisted>empty());
                                }
                                return copyAll(filesIn(manifest, bytes, deletes))
                                        .thenComposeAsync(files -> relist(manifest, bytes, files), executor);
                            },
                            executor)
                    .thenCompose(relisted -> relisted);
        }

        private CompletableFuture<List<File>> copyAll(List<File> files) {
            return LakeStore.inTurns(files, deleteCopier::copy)
                    .thenApply(kept -> IntStream.range(0, files.size())
                            .filter(kept::get)
                            .mapToObj(files::get)
                            .toList());
        }

        private CompletableFuture<Optional<Relisted>> relist(Manifest old, byte[] bytes, List<File> files) {
            if (files.isEmpty()) {
                return Futures.completed(Optional.empty());
            }
            var kept = new HashSet<>(files.stream().map(File::key).toList());
            return list(old, files, AvroFiles.edit(bytes, entry -> adopt(entry, old, kept)))
                    .thenApply(Optional::of);
        }

        /** Lists the delete files of the data files that were copied. */
        private CompletableFuture<List<Relisted>> relistDeletes(List<File> copied) {
            Map<String, File> byKey = copied.stream()
                    .flatMap(file -> Stream.ofNullable(file.deletes()))
                    .collect(Collectors.toMap(File::key, file -> file));
            var relisted = new ArrayList<CompletableFuture<Relisted>>();
            deletes.manifests().forEach((old, bytes) -> {
                List<File> files = DeleteEntry.allIn(bytes).stream()
                        .flatMap(entry -> Stream.ofNullable(byKey.get(keyIn(entry.location()))))
                        .toList();
                if (!files.isEmpty()) {
                    relisted.add(list(
                            old,
                            files,
                            AvroFiles.edit(
                                    bytes,
                                    entry -> deleteCopier.adopt((GenericRecord) entry.get("data_file"))
                                            && adopt(entry, old))));
                }
            });
            return Futures.all(relisted);
        }

        /** Stores the edited bytes of a manifest, which now add these files. */
        private CompletableFuture<Relisted> list(Manifest old, List<File> files, byte[] edited) {
            Upload upload = rename(keyIn(old.path()), edited);
            var manifest = new Manifest(
                    target.locationOf(upload.key()),
                    upload.bytes().length,
                    old.partitionSpecId(),
                    last.sequenceNumber(),
                    old.minSequenceNumber(),
                    snapshotId,
                    files.size(),
                    0,
                    0,
                    files.stream().mapToLong(File::rows).sum(),
                    0L,
                    0L,
                    old.partitions());
            return store(upload).thenApply(_ -> new Relisted(manifest, files));
        }

        /** Makes a data file's entry name its copy, or returns false if it has none. */
        private boolean adopt(GenericRecord entry, Manifest manifest, Set<String> kept) {
            var file = (GenericRecord) entry.get("data_file");
            String key = keyIn(file.get("file_path").toString());
            if ((int) entry.get("status") == Status.DELETED.code() || !kept.contains(key)) {
                return false;
            }
            file.put("file_path", target.locationOf(target.keyFor(key)));
            return adopt(entry, manifest);
        }

        /** Makes the entry one of the new snapshot's, with the sequence numbers that it had inherited spelt out. */
        private boolean adopt(GenericRecord entry, Manifest manifest) {
            entry.put("status", Status.ADDED.code());
            entry.put("snapshot_id", snapshotId);
            for (String field : List.of("sequence_number", "file_sequence_number")) {
                entry.put(field, Objects.requireNonNullElse(entry.get(field), manifest.sequenceNumber()));
            }
            return true;
        }

        CompletableFuture<BaseTable> finish(TableDefinition table, List<Relisted> relisted) {
            List<File> files =
                    relisted.stream().flatMap(some -> some.files().stream()).toList();
            return relistDeletes(files)
                    .thenComposeAsync(
                            ofDeletes -> finish(
                                    table,
                                    files,
                                    Stream.concat(relisted.stream(), ofDeletes.stream())
                                            .map(Relisted::manifest)
                                            .toList()),
                            executor);
        }

        private CompletableFuture<BaseTable> finish(TableDefinition table, List<File> files, List<Manifest> manifests) {
            Upload list = rename(
                    keyIn(last.manifestList()),
                    ManifestLists.write(snapshotId, null, last.sequenceNumber(), manifests));
            String listLocation = target.locationOf(list.key());
            boolean hasLaterColumns = table.schemaId() > metadata.currentSchemaId();
            var first = new Snapshot(
                    last.sequenceNumber(),
                    snapshotId,
                    null,
                    metadata.lastUpdatedMs(),
                    summaryOf(files).entries(),
                    listLocation,
                    hasLaterColumns ? table.schemaId() : last.schemaId());
            Timeline timeline = base.numbered(last.sequenceNumber());
            Upload version = rename(
                    VersionNames.ofCopy(base.metadataKey(), hasLaterColumns),
                    CommitChecks.readableJson(
                            table.name(),
                            metadata.next(table, List.of(first), manifests, metadata.lastUpdatedMs())
                                    .with(
                                            listLocation.substring(0, listLocation.lastIndexOf('/')),
                                            propertiesWith(files))
                                    .at(timeline.position(table))));
            boolean wantsMaintenance = base.wantsMaintenance() || hasLaterColumns;
            // No older snapshot is left, but replacements' filters still wait for their purge.
            Long purgeAt = Purges.in(metadata.properties()).nextAtMillis();
            return Futures.allOf(store(list), store(version))
                    .thenApply(_ ->
                            new BaseTable(version.key(), list.key(), snapshotId, wantsMaintenance, timeline, purgeAt));
        }

        /** A lost file may have held a key's newest row, and a follower who had not read it would keep an older one (rule K6). */
        private Map<String, String> propertiesWith(List<File> files) {
            Map<String, String> properties = SegmentRef.listedIn(metadata, List.of());
            return Summary.of(last).isKeyed()
                            && files.size() < Summary.of(last).total().files()
                    ? KeyHistory.in(properties)
                            .forgetting(base.timeline().sequence())
                            .listedIn(properties)
                    : properties;
        }

        private Summary summaryOf(List<File> files) {
            List<Merge> everything = Summary.of(last).totalGenerations().entrySet().stream()
                    .map(tablet -> new Merge(tablet.getKey(), 1, tablet.getValue(), List.of()))
                    .toList();
            var amount = new Amount(
                    files.size(),
                    files.stream().mapToLong(File::rows).sum(),
                    files.stream().mapToLong(File::sizeBytes).sum());
            Summary summary = Summary.of(null)
                    .afterAppend(everything, amount)
                    .withTotalRemoved(Summary.of(last).totalRemoved());
            Summary.Hidden hidden = Summary.Hidden.NONE;
            for (File file : files) {
                if (file.deletes() != null) {
                    hidden = hidden.plus(DeleteEntry.Counts.in(file.deletes().key()));
                }
            }
            return Summary.of(last).isKeyed()
                    ? summary.hiding(hidden, hidden, Summary.Hidden.NONE, List.of())
                    : summary;
        }

        /** The object's key at the target, with the checksum of its new bytes. */
        private Upload rename(String originalKey, byte[] bytes) {
            String key = target.keyFor(originalKey);
            int dash = key.lastIndexOf('-');
            return CheckedKeys.name(key.substring(0, dash), key.substring(dash + 1 + CHECKSUM_DIGITS), bytes);
        }

        private CompletableFuture<Void> store(Upload upload) {
            return target.store(upload.key(), upload.bytes());
        }
    }
}
