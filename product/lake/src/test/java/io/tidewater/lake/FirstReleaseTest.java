package io.tidewater.lake;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Type;
import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.DataFile;
import io.tidewater.api.table.DefinitionChange;
import io.tidewater.api.table.Merge;
import io.tidewater.core.port.Lake.Upkeep;
import io.tidewater.lake.compat.DisputedPartitions;
import io.tidewater.lake.object.CheckedKeys;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.transforms.Transforms;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

/** What release 0.1 wrote so that stock readers skip rows is put right by maintenance. */
class FirstReleaseTest {
    private static final int WRAPPED = Integer.MAX_VALUE - 1;

    @Test
    void theLowestIntegersLeaveThePartitionThatTheyWrappedRoundTo() {
        TestTable table = withAWrappedPartition();
        assertThat(table.stock().rows(Expressions.lessThan("n", 0))).isEmpty();

        table.maintain();

        assertThat(table.stock().rows(Expressions.lessThan("n", 0))).hasSize(1);
        assertOneOfTwoFilesHasNoPartition(table);
    }

    @Test
    void evenIfTheirColumnIsWidenedFirst() {
        TestTable table = withAWrappedPartition();

        table.alter(table.schema().widen("n", Type.LONG));

        assertThat(table.stock().rows(Expressions.lessThan("n", 0L))).hasSize(1);
        assertOneOfTwoFilesHasNoPartition(table);
    }

    @Test
    void aDecimalThatPyIcebergHashesDifferentlyLeavesItsBucket() {
        var table = new TestTable("d decimal(9,2)", "bucket(1000, d)");
        var disputed = new BigDecimal("-1.28");
        Object bucket = Transforms.bucket(1000).bind(Types.DecimalType.of(9, 2)).apply(disputed);
        EarlierRelease.commitUnderPartition(table, merge(table, disputed, new BigDecimal("3.00")), bucket);

        table.maintain();

        assertOneOfTwoFilesHasNoPartition(table);
    }

    @Test
    void evenIfTheTableIsPartitionedAnewFirst() {
        TestTable table = withAWrappedPartition();

        table.change(new DefinitionChange.PartitionBy(List.of("bucket(2, n)")));
        table.maintain();

        assertThat(table.stock().rows(Expressions.lessThan("n", 0))).hasSize(1);
        assertOneOfTwoFilesHasNoPartition(table);
    }

    @Test
    void aWiderDecimalDisputesMoreBucketsAndKeepsTheirRows() {
        var table = new TestTable("d decimal(9,0)", "bucket(8, d)");
        Object[] values = IntStream.range(1, 100).mapToObj(BigDecimal::new).toArray();
        EarlierRelease.commitUnderPartition(table, merge(table, values), null);
        table.maintain();

        table.alter(table.schema().widen("d", Type.parse("decimal(18,0)")));

        assertThat(table.rows()).hasSameSizeAs(values);
        assertThat(table.lake.audit(table.base.metadataKey()).problems()).isEmpty();
    }

    @Test
    void aDeleteBeforeTheFirstRoundLeavesNoRowInAWrappedPartition() {
        var table = new TestTable("n int", "truncate(10, n)");
        EarlierRelease.commitUnderPartition(table, merge(table, Integer.MIN_VALUE, 1, 2), WRAPPED);

        assertThat(table.delete("n = 1")).isOne();
        table.maintain();

        assertThat(table.stock().rows(Expressions.lessThan("n", 0))).hasSize(1);
        table.alter(table.schema().widen("n", Type.LONG));
        assertThat(table.rows()).hasSize(2);
    }

    @Test
    void aRequiredFieldOfAnOptionalStructBecomesOptionalInTheSchemaAndTheFiles() {
        var table = new TestTable("id long, s struct<a long not null>");
        DataFile file = table.encode(Rows.of(table.schema(), 1, id -> Arrays.asList(id, null)))
                .getFirst();
        String unnamed = file.key().replace("-s0", "");
        table.store.objects.put(unnamed, table.store.objects.remove(file.key()));
        table.commit(new Merge(0, 1, 1, List.of(new DataFile(unnamed, 1, file.sizeBytes(), file.details()))));
        String required = metadataOf(table).replace("\"a\",\"required\":false", "\"a\",\"required\":true");
        var stored =
                CheckedKeys.name(table.nextPrefix() + "v", ".metadata.json", required.getBytes(StandardCharsets.UTF_8));
        table.store.objects.put(stored.key(), stored.bytes());
        table.base = new BaseTable(stored.key(), table.base.manifestListKey(), table.base.snapshotId(), false);
        assertThat(isListedAsRequired(table)).isTrue();
        assertThat(table.lake.upkeepOf(table.definition, table.base)).isEqualTo(Upkeep.RENEWAL);

        table.finish(table.startRewrite());

        assertThat(isListedAsRequired(table)).isFalse();
        assertThat(table.rewrittenRows).isOne();
        assertThat(table.stock().rows()).hasSize(1).containsExactlyElementsOf(table.rows());
    }

    private static TestTable withAWrappedPartition() {
        var table = new TestTable("n int", "truncate(10, n)");
        EarlierRelease.commitUnderPartition(table, merge(table, Integer.MIN_VALUE, Integer.MAX_VALUE), WRAPPED);
        return table;
    }

    private static Merge merge(TestTable table, Object... values) {
        RowBatch rows = Rows.of(table.schema(), values.length, row -> List.of(values[row]));
        return table.merge(0, 1, rows);
    }

    private static void assertOneOfTwoFilesHasNoPartition(TestTable table) {
        assertThat(table.stock().files())
                .map(file -> file.specId())
                .containsExactlyInAnyOrder(0, DisputedPartitions.SPEC_ID);
        assertThat(table.stock().rows()).hasSize(2).containsExactlyInAnyOrderElementsOf(table.rows());
        assertThat(table.rewrittenRows).isZero();
        assertThat(table.lake.audit(table.base.metadataKey()).problems()).isEmpty();
    }

    private static boolean isListedAsRequired(TestTable table) {
        return TableMetadataParser.fromJson(metadataOf(table))
                .schema()
                .findField("s.a")
                .isRequired();
    }

    private static String metadataOf(TestTable table) {
        return new String(table.store.objects.get(table.base.metadataKey()), StandardCharsets.UTF_8);
    }
}
