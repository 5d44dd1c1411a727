package io.tidewater.lake;

import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.Merge;
import io.tidewater.core.format.Levels;
import io.tidewater.core.port.Lake.Upload;
import io.tidewater.lake.commit.Commit;
import io.tidewater.lake.commit.VersionCache;
import io.tidewater.lake.compat.FileSchemas;
import io.tidewater.lake.iceberg.Manifest;
import io.tidewater.lake.iceberg.ManifestEntry;
import io.tidewater.lake.iceberg.Manifests;
import io.tidewater.lake.iceberg.PartitionSpecs;
import io.tidewater.lake.iceberg.Summary.Amount;
import io.tidewater.lake.iceberg.TableSpecs;
import io.tidewater.lake.object.LakeStore;
import java.util.List;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionSpec;

/** Commits as earlier releases made them: no name says its schema, and every file has a partition. */
final class EarlierRelease {
    private EarlierRelease() {}

    /** The table's first commit. Its files that would now have no partition get this one. */
    static void commitUnderPartition(TestTable table, Merge merge, Object disputed) {
        var store = new LakeStore(table.store);
        var specs = new PartitionSpecs();
        PartitionSpec spec = specs.of(table.definition).current();
        var partition = new PartitionData(spec.partitionType());
        partition.set(0, disputed);
        merge.files()
                .forEach(file -> table.store.objects.put(unnamed(file.key()), table.store.objects.remove(file.key())));
        var manifests = new Manifests(store);
        List<ManifestEntry> entries =
                manifests.describe(TableSpecs.only(spec), merge.files()).withoutStatistics().stream()
                        .map(file -> DataFiles.builder(spec)
                                .withPath(unnamed(file.location()))
                                .withFileSizeInBytes(file.fileSizeInBytes())
                                .withRecordCount(file.recordCount())
                                .withPartition(file.specId() == 0 ? file.partition() : partition)
                                .build())
                        .map(file -> ManifestEntry.appended(file, 1))
                        .toList();
        var written =
                manifests.write(spec, entries.iterator(), Manifest.Kind.FRESH, FileSchemas.UNNAMED, table.nextPrefix());
        var upload = new Upload(
                written.upload().key().replace("-m0-", "-m-"), written.upload().bytes());
        publish(table, merge, upload, renamed(written.manifest(), store.locationOf(upload.key())));
    }

    /** The table's first commit, with names that say their schemas and no more. */
    static void commit(TestTable table, Merge merge) {
        var store = new LakeStore(table.store);
        var written = new Manifests(store)
                .writeFresh(new PartitionSpecs().of(table.definition), merge.files(), 1, table.nextPrefix())
                .getFirst();
        publish(table, merge, written.upload(), written.manifest());
    }

    /** A change of columns that adds no snapshot. */
    static void alter(TestTable table, Schema schema) {
        table.definition = table.definition.withSchema(schema);
        table.publish(commitsOf(table)
                .after(
                        table.base,
                        table.definition,
                        table.nextPrefix(),
                        table.nowMillis,
                        commit -> commit.finish(false))
                .join());
    }

    private static Commit.Factory commitsOf(TestTable table) {
        var store = new LakeStore(table.store);
        return new Commit.Factory(
                store,
                new VersionCache(store, Runnable::run, 1 << 20),
                new PartitionSpecs(),
                Runnable::run,
                () -> Levels.LOWEST);
    }

    private static void publish(TestTable table, Merge merge, Upload upload, Manifest manifest) {
        table.publish(commitsOf(table)
                .after(table.base, table.definition, table.nextPrefix(), table.nowMillis, commit -> {
                    commit.include(upload);
                    var summary = commit.parentSummary().afterAppend(List.of(merge), Amount.ofEncoded(merge.files()));
                    commit.addSnapshot(1, List.of(), List.of(manifest), summary);
                    return commit.finish(true);
                })
                .join());
    }

    private static String unnamed(String key) {
        return key.replace("-s0", "");
    }

    private static Manifest renamed(Manifest manifest, String path) {
        return new Manifest(
                path,
                manifest.length(),
                manifest.partitionSpecId(),
                manifest.sequenceNumber(),
                manifest.minSequenceNumber(),
                manifest.snapshotId(),
                manifest.addedFilesCount(),
                manifest.existingFilesCount(),
                manifest.deletedFilesCount(),
                manifest.addedRowsCount(),
                manifest.existingRowsCount(),
                manifest.deletedRowsCount(),
                manifest.partitions());
    }
}
