package io.tidewater.lake;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.table.Merge;
import io.tidewater.lake.commit.Commit;
import io.tidewater.lake.commit.VersionCache;
import io.tidewater.lake.iceberg.DisputedPartitions;
import io.tidewater.lake.iceberg.FileSchemas;
import io.tidewater.lake.iceberg.Manifest;
import io.tidewater.lake.iceberg.ManifestEntry;
import io.tidewater.lake.iceberg.Manifests;
import io.tidewater.lake.iceberg.PartitionSpecs;
import io.tidewater.lake.iceberg.Summary.Amount;
import io.tidewater.lake.object.LakeStore;
import java.util.Arrays;
import java.util.List;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionSpec;
import org.junit.jupiter.api.Test;

/** Spark and PyIceberg take "null != 1" for true of a partition, so no file is listed under a null. */
class NullPartitionsTest {
    private final TestTable table = new TestTable("id int, tier int", "tier");

    @Test
    void evenInTheFirstCommitOfANewOwner() {
        table.changeOwner();

        table.commit(threeTiers());

        assertOnlyTheNullHasNoPartition();
    }

    @Test
    void thoseOfEarlierReleasesAreListedAgain() {
        commitUnderTheirPartitions(threeTiers());
        assertThat(table.stock().files()).map(DataFile::specId).containsOnly(0);

        table.maintain();

        assertOnlyTheNullHasNoPartition();
        assertThat(table.rewrittenRows).isZero();
    }

    private Merge threeTiers() {
        return table.merge(0, 1, Rows.of(table.schema(), 3, id -> Arrays.asList(id, id == 0 ? null : id)));
    }

    private void assertOnlyTheNullHasNoPartition() {
        assertThat(table.stock().files())
                .map(DataFile::specId)
                .containsExactlyInAnyOrder(0, 0, DisputedPartitions.SPEC_ID);
        assertThat(table.stock().rows()).hasSize(3).containsExactlyInAnyOrderElementsOf(table.rows());
        assertThat(table.rows("tier is null")).hasSize(1);
        assertThat(table.rows("tier != 1")).hasSize(1);
        assertThat(table.lake.audit(table.base.metadataKey()).problems()).isEmpty();
    }

    private void commitUnderTheirPartitions(Merge merge) {
        var store = new LakeStore(table.store);
        var specs = new PartitionSpecs();
        PartitionSpec spec = specs.of(table.definition);
        var manifests = new Manifests(store);
        List<ManifestEntry> entries = manifests.describe(spec, merge.files()).withoutStatistics().stream()
                .map(file -> DataFiles.builder(spec)
                        .withPath(file.location())
                        .withFileSizeInBytes(file.fileSizeInBytes())
                        .withRecordCount(file.recordCount())
                        .withPartition(file.specId() == 0 ? file.partition() : new PartitionData(spec.partitionType()))
                        .build())
                .map(file -> ManifestEntry.appended(file, 1))
                .toList();
        var written =
                manifests.write(spec, entries.iterator(), Manifest.Kind.FRESH, FileSchemas.UNNAMED, table.nextPrefix());
        var commits = new Commit.Factory(store, new VersionCache(store, Runnable::run, 1 << 20), specs, Runnable::run);
        table.publish(commits.after(table.base, table.definition, table.nextPrefix(), table.nowMillis, commit -> {
                    commit.include(written.upload());
                    var summary = commit.parentSummary().afterAppend(List.of(merge), Amount.ofEncoded(merge.files()));
                    commit.addSnapshot(1, List.of(), List.of(written.manifest()), summary);
                    return commit.finish(true);
                })
                .join());
    }
}
