package io.tidewater.lake;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.table.Merge;
import io.tidewater.lake.compat.DisputedPartitions;
import java.util.Arrays;
import org.apache.iceberg.DataFile;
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
        EarlierRelease.commitUnderPartition(table, threeTiers(), null);
        assertThat(table.stock().files()).map(DataFile::specId).containsOnly(0);

        table.maintain();

        assertOnlyTheNullHasNoPartition();
        assertThat(table.rewrittenRows).isZero();
    }

    @Test
    void aDeleteThatComesBeforeThatCanSplitTheirFiles() {
        Merge nulls = table.merge(0, 1, Rows.of(table.schema(), 3, id -> Arrays.asList(id, null)));
        EarlierRelease.commitUnderPartition(table, nulls, null);

        assertThat(table.delete("id = 1")).isOne();

        assertThat(table.rows()).hasSize(2);
        assertThat(table.stock().files()).map(DataFile::specId).containsOnly(DisputedPartitions.SPEC_ID);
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
}
