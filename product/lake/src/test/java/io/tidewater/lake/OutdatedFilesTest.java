package io.tidewater.lake;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.DataFile;
import io.tidewater.api.table.Merge;
import io.tidewater.core.port.Block;
import io.tidewater.core.port.Lake.Rewrite;
import io.tidewater.lake.parquet.ParquetReader;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Stock readers misread files that lack a column, and some that earlier releases wrote. */
class OutdatedFilesTest {
    private int nextId;

    @Test
    void everyFileGainsAnAddedColumnInBoundedRoundsAndFollowersSeeNoRowTwice() {
        var table = new TestTable("id long, part int", "part");
        table.append(rows(table, 1500));
        long followed = table.base.snapshotId();
        table.alter(table.schema().addColumn("status", Type.STRING));
        List<String> rows = table.rows();

        while (table.base.wantsMaintenance()) {
            table.store.forgetReads();
            table.finish(table.startRewrite());
            assertThat(table.store.dataReads()).hasSizeLessThanOrEqualTo(1024);
        }

        assertThat(highestIds(table)).hasSize(1500).containsOnly(3);
        assertThat(table.rewrittenRows).isEqualTo(1500);
        assertThat(table.stock().rows()).containsExactlyInAnyOrderElementsOf(rows);
        assertThat(table.stock().appendedAfter(followed)).isEmpty();
        assertThat(table.stock().reachableKeys()).isEqualTo(table.icebergKeys());
    }

    @Test
    @ExpectedToFail(
            value = "N32: older files lack a column until maintenance reaches them",
            withExceptions = AssertionError.class)
    void theVersionThatAddsAColumnHasItInEveryFile() {
        var table = new TestTable("id long, part int");
        table.append(rows(table, 1));

        table.alter(table.schema().addColumn("status", Type.STRING));

        assertThat(highestIds(table)).containsOnly(3);
    }

    @Test
    void settledFilesGainItToo() {
        var table = new TestTable("name string not null", "name");
        for (int commit = 0; commit < 32; commit++) {
            table.append(Rows.of(table.schema(), 20, _ -> List.of("x".repeat(10_000) + nextId++)));
            table.maintain();
        }
        assertThat(table.icebergKeys()).anyMatch(key -> key.endsWith(".settled.avro"));

        table.alter(table.schema().addColumn("status", Type.STRING));
        table.maintain();

        assertThat(highestIds(table)).hasSize(nextId).containsOnly(2);
        assertThat(table.rewrittenRows).isEqualTo(nextId);
    }

    @Test
    void aColumnThatIsAddedDuringARoundStartsAnother() {
        var table = new TestTable("id long, part int");
        table.append(rows(table, 1));
        table.alter(table.schema().addColumn("a", Type.STRING));
        Rewrite round = table.startRewrite();
        table.alter(table.schema().addColumn("b", Type.STRING));

        table.finish(round);
        table.maintain();

        assertThat(highestIds(table)).containsExactly(4);
    }

    @Test
    void aMergeGivesAnOlderWritersRowsTheColumn() {
        var table = new TestTable("id long, part int", "part");
        List<Block> packed = table.packed(rows(table, 2));
        Block logged = table.logged(rows(table, 2));
        table.alter(table.schema().addColumn("status", Type.STRING));

        table.appendBlocks(packed);
        table.appendBlocks(List.of(logged));

        assertThat(highestIds(table)).containsExactly(3, 3, 3, 3);
        assertThat(table.base.wantsMaintenance()).isFalse();
        assertThat(table.rows()).hasSize(4);
    }

    @Test
    void oldRowsAreGivenNoNullList() {
        var table = new TestTable("id long, part int");
        table.append(rows(table, 1));
        Block logged = table.logged(rows(table, 5));
        table.alter(table.schema()
                .addColumn("route", Type.parse("list<struct<x int>>"))
                .addColumn("status", Type.STRING));

        table.appendBlocks(List.of(logged));
        table.maintain();

        assertThat(schemasOf(table)).map(Schema::names).containsOnly(List.of("id", "part", "status"));
        assertThat(table.stock().rows()).hasSize(6).containsExactlyInAnyOrderElementsOf(table.rows());
    }

    @Test
    void anAddedStructIsStoredWithAllItsRequiredFields() {
        var table = new TestTable("id long, part int");
        table.append(rows(table, 1));
        var added = Type.parse("struct<n int, tags list<string> not null, more struct<ids list<int>> not null>");

        table.alter(table.schema().addColumn("s", added));
        table.maintain();

        assertThat(schemasOf(table).getFirst().field("s").type().children())
                .map(Field::name)
                .containsExactly("n", "tags", "more");
        assertThat(table.stock().rows()).hasSize(1).containsExactlyElementsOf(table.rows());
    }

    @Test
    void aLostFileIsPassedOver() {
        var table = new TestTable("id long, part int", "part");
        table.append(rows(table, 3));
        table.store.objects.remove(keysOf(table).getFirst());

        table.alter(table.schema().addColumn("status", Type.STRING));
        table.maintain();

        assertThat(table.rewrittenRows).isEqualTo(2);
        assertThat(table.lake.audit(table.base.metadataKey()).problems()).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"x double, 1", "x struct<id uuid>, 1", "'\"a.b\" int', 1", "x long, 0", "x list<double>, 0"})
    void filesOfEarlierReleasesAreWrittenAgainOnceIfTheirColumnsWereMisread(String column, int times) {
        var table = new TestTable("id long, " + column);
        RowBatch ids = Rows.of(Schema.parse("id long"), 10, id -> List.of(id));
        DataFile file = table.encode(ids.project(table.schema())).getFirst();
        commitUnnamed(table, file, file.sizeBytes());
        BaseTable made = table.base;
        var inherited = new BaseTable(
                made.metadataKey().replace("v-2-", "v-"), made.manifestListKey(), made.snapshotId(), false);

        assertThat(table.lake.wantsMaintenance(table.definition, inherited)).isEqualTo(times > 0);
        table.maintain();

        assertThat(table.lake.wantsMaintenance(table.definition, table.base)).isFalse();
        assertThat(table.rewrittenRows).isEqualTo(10L * times);
        assertThat(table.stock().rows()).hasSize(10);
    }

    @Test
    @ExpectedToFail(
            value = "N29: a file that is too large for the heap stays as it was written",
            withExceptions = AssertionError.class)
    void howeverLargeTheyAre() {
        var table = new TestTable("x double");
        commitUnnamed(
                table,
                table.encode(Rows.of(table.schema(), 10, _ -> List.of(-0.0))).getFirst(),
                200 << 20);

        table.maintain();

        assertThat(table.rewrittenRows).isEqualTo(10);
    }

    private static void commitUnnamed(TestTable table, DataFile file, long listedBytes) {
        String unnamed = file.key().replace("-s0", "");
        table.store.objects.put(unnamed, table.store.objects.remove(file.key()));
        table.commit(new Merge(0, 1, 1, List.of(new DataFile(unnamed, file.rows(), listedBytes, file.details()))));
    }

    /** One row in each partition. */
    private RowBatch rows(TestTable table, int partitions) {
        return Rows.of(table.schema(), partitions, part -> List.of(nextId++, part));
    }

    private static List<String> keysOf(TestTable table) {
        return table.stock().files().stream().map(OutdatedFilesTest::keyOf).toList();
    }

    private static List<Integer> highestIds(TestTable table) {
        return schemasOf(table).stream().map(Schema::highestId).toList();
    }

    private static List<Schema> schemasOf(TestTable table) {
        return table.stock().files().stream()
                .map(file -> ParquetReader.ofDataFile(
                                keyOf(file), file.recordCount(), table.store.objects.get(keyOf(file)))
                        .storedSchema())
                .toList();
    }

    private static String keyOf(org.apache.iceberg.DataFile file) {
        return file.location().substring(FakeStore.ROOT.length());
    }
}
