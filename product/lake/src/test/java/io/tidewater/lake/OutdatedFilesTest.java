package io.tidewater.lake;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.tidewater.api.rows.LittleEndian;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.DataFile;
import io.tidewater.api.table.DefinitionChange;
import io.tidewater.api.table.Merge;
import io.tidewater.core.port.Block;
import io.tidewater.core.port.Lake.Rewrite;
import io.tidewater.core.port.Lake.Upkeep;
import io.tidewater.lake.parquet.ParquetWriter;
import io.tidewater.parquet.ParquetReader;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.expressions.Expressions;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Util;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Stock readers misread files that have a column in a narrower type, and some that earlier releases wrote. */
class OutdatedFilesTest {
    /** More than a round reads on any heap. */
    private static final int LARGE_FILE_MEBIBYTES = 170;

    private int nextId;

    @Test
    void everyFileIsWrittenAgainInBoundedRoundsAndFollowersSeeNoRowTwice() {
        var table = new TestTable("id int, part int", "part");
        table.append(rows(table, 1500));
        long followed = table.base.snapshotId();
        addAndWiden(table, table.schema().addColumn("status", Type.STRING));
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

    @ParameterizedTest
    @CsvSource({"x, string", "x, struct<a int>", "s.b, long", "x, list<int>"})
    void anAddedColumnRewritesNothingAndTurnsNoReaderAway(String path, String type) {
        var table = new TestTable("id long, s struct<a int>");
        table.append(Rows.edges(table.schema(), 5, new Random(1)));
        List<String> before = keysOf(table);

        table.alter(table.schema().addColumn(path, Type.parse(type)));

        assertThat(table.lake.upkeepOf(table.definition, table.base)).isEqualTo(Upkeep.NONE);
        table.finish(table.startRewrite());
        assertThat(keysOf(table)).isEqualTo(before);
        assertThat(table.stock().rows()).hasSize(5).isEqualTo(table.rows());
    }

    @ParameterizedTest
    @CsvSource({"x = 1.5, 1", "x != 1.5, 0", "x > 1, 1", "not (x > 2), 1", "x is not null, 1", "'x in (0, 1.5)', 1"})
    void aFilterOnAnAddedColumnOpensNoOlderFile(String filter, int rows) {
        var table = new TestTable("id long, x double");
        table.append(Rows.of(table.schema(), 1, _ -> List.of(0, 1.5)));
        table.alter(table.schema().dropColumn("x"));
        table.alter(table.definition.history().withUnusedIds(table.schema().addColumn("x", Type.DOUBLE)));
        String older = keysOf(table).getFirst();
        table.append(Rows.of(table.schema(), 1, _ -> List.of(1, 1.5)));
        assertThat(table.rows("x is null")).hasSize(1);
        assertThat(table.rows("x = 7 or id = 0")).hasSize(1);
        table.store.forgetReads();

        assertThat(table.rows(filter)).hasSize(rows);
        assertThat(table.store.reads).doesNotContain(older);
        table.delete(filter);
        assertThat(table.summary()).containsEntry("total-records", Integer.toString(2 - rows));
    }

    @ParameterizedTest
    @CsvSource({
        "x int, x, long",
        "x float, x, double",
        "'x decimal(12,2)', x, 'decimal(38,2)'",
        "x struct<a struct<b float>>, x.a.b, double",
        "'x list<decimal(5,2)>', x.element, 'decimal(6,2)'"
    })
    void aVersionAsksReadersToWaitUntilEveryFileHasAWidenedType(String column, String path, String wider) {
        var table = new TestTable("id long, " + column);
        RowBatch narrow = Rows.of(Schema.parse("id long"), 1, _ -> List.of(0)).project(table.schema());
        table.append(narrow);

        table.alter(table.schema().widen(path, Type.parse(wider)));
        renew(table);
        table.append(narrow);

        assertThat(table.lake.upkeepOf(table.definition, table.base)).isEqualTo(Upkeep.NONE);
        assertThat(keysOf(table))
                .extracting(key -> ParquetReader.ofDataFile(key, 1, table.store.objects.get(key))
                        .storedSchema())
                .containsOnly(table.schema());
    }

    @ParameterizedTest
    @CsvSource({
        "struct<a int>, s, true",
        "list<struct<a int>>, s, true",
        "struct<t struct<a int>>, s.t, true",
        "'struct<a int, kept int>', s, false"
    })
    void everyReaderWaitsWhileAFileHasOnlyDroppedFieldsOfAStruct(String type, String struct, boolean waits) {
        var table = new TestTable("id long, s " + type);
        table.append(Rows.edges(table.schema(), 5, new Random(1)));
        table.alter(table.schema().addColumn(struct + ".b", Type.LONG));

        table.alter(table.schema().dropColumn(struct + ".a"));

        assertThat(table.lake.misleads(true, table.definition, table.base)).isCompletedWithValue(waits);
        renew(table);
        assertThat(table.lake.misleads(true, table.definition, table.base)).isCompletedWithValue(false);
    }

    @ParameterizedTest
    @CsvSource({"4, 3", "5, 2"})
    void aMetadataFileWithholdsTheSnapshotsOfARewriteOnceEveryNodeUnderstandsThat(int level, int open) {
        var table = new TestTable("x float");
        table.lake.followLevel(() -> level);
        table.append(Rows.of(table.schema(), 1, _ -> List.of(0.1f)));

        table.alter(table.schema().widen("x", Type.DOUBLE));
        renew(table);

        String stored = new String(table.store.objects.get(table.base.metadataKey()), StandardCharsets.UTF_8);
        assertThat(TableMetadataParser.fromJson(stored).snapshots())
                .filteredOn(snapshot -> snapshot.manifestListLocation().startsWith(FakeStore.ROOT))
                .hasSize(open);
        assertThat(table.stock().table.snapshots()).hasSize(3);
        assertThat(table.stock().reachableKeys()).isEqualTo(table.icebergKeys());
    }

    @Test
    void aNumberThatIsWidenedInsideAListCostsNoRewrite() {
        var table = new TestTable("id long, x list<float>");
        table.append(Rows.of(Schema.parse("id long"), 1, _ -> List.of(0)).project(table.schema()));

        table.alter(table.schema().widen("x.element", Type.DOUBLE));
        table.maintain();

        assertThat(table.rewrittenRows).isZero();
    }

    @Test
    void aTableThatTheLastReleaseWidenedIsRenewedAndItsOthersAreLetBe() {
        var table = new TestTable("x float");
        table.append(Rows.of(table.schema(), 1, _ -> List.of(0.5f)));
        assertThat(upkeepIfNamed(table, "v-2-")).isEqualTo(Upkeep.NONE);

        table.alter(table.schema().widen("x", Type.DOUBLE));

        assertThat(upkeepIfNamed(table, "v-2-")).isEqualTo(Upkeep.RENEWAL);
    }

    /** The widening has every file written again, and the added column then shows which have been. */
    private static void addAndWiden(TestTable table, Schema added) {
        table.alter(added.widen("id", Type.LONG));
    }

    /** Runs rounds for as long as the current version would hold readers back. */
    private static void renew(TestTable table) {
        while (table.lake.upkeepOf(table.definition, table.base) == Upkeep.RENEWAL) {
            table.finish(table.startRewrite());
        }
    }

    @Test
    void settledAndShelvedFilesRestUntilAColumnIsWidened() {
        var table = new TestTable("name string not null, id int", "name");
        int rowsOfALargeFile = 2_000_000;
        table.append(Rows.of(table.schema(), rowsOfALargeFile, _ -> List.of("", 0)));
        for (int commit = 0; commit < 32; commit++) {
            table.append(Rows.of(table.schema(), 20, _ -> List.of("x".repeat(10_000) + nextId++, 0)));
            table.maintain();
        }
        table.store.forgetReads();
        table.finish(table.startRewrite());
        for (String kind : List.of(".settled.avro", ".shelf.avro")) {
            assertThat(table.icebergKeys()).anyMatch(key -> key.endsWith(kind));
            assertThat(table.store.reads).noneMatch(key -> key.endsWith(kind));
        }

        addAndWiden(table, table.schema().addColumn("status", Type.STRING));
        table.maintain();

        assertThat(highestIds(table)).hasSize(nextId + 1).containsOnly(3);
        assertThat(table.rewrittenRows).isEqualTo(nextId + rowsOfALargeFile);
    }

    @Test
    void aColumnThatIsWidenedDuringARoundStartsAnother() {
        var table = new TestTable("id int, part int");
        table.append(rows(table, 1));
        addAndWiden(table, table.schema().addColumn("a", Type.STRING));
        Rewrite round = table.startRewrite();
        table.alter(table.schema().addColumn("b", Type.STRING).widen("part", Type.LONG));

        table.finish(round);
        table.maintain();

        assertThat(highestIds(table)).containsExactly(4);
    }

    @Test
    void aMergeWidensAnOlderWritersRowsAndAddsNoColumn() {
        var table = new TestTable("id int, part int", "part");
        List<Block> packed = table.packed(rows(table, 2));
        Block logged = table.logged(rows(table, 2));
        addAndWiden(table, table.schema().addColumn("status", Type.STRING));

        table.appendBlocks(packed);
        table.appendBlocks(List.of(logged));

        assertThat(highestIds(table)).containsExactly(2, 2, 2, 2);
        assertThat(table.base.wantsMaintenance()).isFalse();
        assertThat(table.rows()).hasSize(4);
    }

    @Test
    void oldRowsAreGivenNoNullList() {
        var table = new TestTable("id int, part int");
        table.append(rows(table, 1));
        Block logged = table.logged(rows(table, 5));
        addAndWiden(
                table,
                table.schema()
                        .addColumn("route", Type.parse("list<struct<x int>>"))
                        .addColumn("status", Type.STRING));

        table.appendBlocks(List.of(logged));
        table.maintain();

        assertThat(namesIn(table))
                .contains(List.of("id", "part", "status"))
                .noneMatch(names -> names.contains("route"));
        assertThat(table.stock().rows()).hasSize(6).containsExactlyInAnyOrderElementsOf(table.rows());
    }

    @Test
    void anAddedStructIsStoredWithAllItsRequiredFields() {
        var table = new TestTable("id int, part int");
        table.append(rows(table, 70_000)); // More than a page.
        var added = Type.parse("struct<n int, tags list<string> not null, more struct<ids list<int>> not null>");

        addAndWiden(table, table.schema().addColumn("s", added));
        table.maintain();

        assertThat(namesIn(table))
                .containsExactly(List.of("id", "part", "s", "n", "tags", "element", "more", "ids", "element"));
        assertThat(table.stock().rows()).hasSize(70_000).isEqualTo(table.rows());
    }

    @Test
    void aLostFileIsPassedOver() {
        var table = new TestTable("id int, part int", "part");
        table.append(rows(table, 3));
        table.store.objects.remove(keysOf(table).getFirst());

        addAndWiden(table, table.schema().addColumn("status", Type.STRING));
        assertThatThrownBy(table::maintain).hasMessageContaining("missing");

        assertThat(table.rewrittenRows).isEqualTo(2);
        assertThat(table.lake.audit(table.base.metadataKey()).problems()).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"x double, 1", "x struct<id uuid>, 1", "'\"a.b\" int', 1", "x long, 0", "x list<double>, 0"})
    void filesOfEarlierReleasesAreWrittenAgainOnceIfTheirColumnsWereMisread(String column, int times) {
        var table = new TestTable("id long, " + column);
        RowBatch ids = Rows.of(Schema.parse("id long"), 10, id -> List.of(id));
        DataFile file = table.encode(ids.project(table.schema())).getFirst();
        commitUnnamed(table, file);

        assertThat(upkeepIfNamed(table, "v-")).isEqualTo(times > 0 ? Upkeep.RENEWAL : Upkeep.NONE);
        table.maintain();

        assertThat(table.lake.upkeepOf(table.definition, table.base)).isEqualTo(Upkeep.NONE);
        assertThat(table.rewrittenRows).isEqualTo(10L * times);
        assertThat(table.stock().rows()).hasSize(10);
    }

    @Test
    void andTheirVersionAsksReadersToWaitUntilThen() {
        var table = new TestTable("x double");

        commitUnnamed(
                table,
                table.encode(Rows.of(table.schema(), 10, _ -> List.of(-0.0))).getFirst());

        renew(table);

        assertThat(keysOf(table)).allMatch(key -> key.contains("-s0-"));
    }

    @Test
    void howeverLargeTheyAre() throws IOException {
        TestTable table = withALargeUnnamedFile();

        table.maintain();

        assertThat(table.rewrittenRows).isEqualTo(LARGE_FILE_MEBIBYTES);
        assertThat(keysOf(table)).hasSizeGreaterThan(1).allMatch(key -> key.contains("-s0-"));
        assertThat(table.store.largestRead).isLessThanOrEqualTo(2 << 20);
        assertThat(table.stock().rows(Expressions.equal("id", 100L))).hasSize(1);
        assertThat(table.stock().reachableKeys()).isEqualTo(table.icebergKeys());
        assertThat(table.lake.audit(table.base.metadataKey()).problems()).isEmpty();
    }

    @Test
    void oneThatProvesDamagedNearItsEndStaysAndLeavesNoParts() throws IOException {
        TestTable table = withALargeUnnamedFile();
        List<String> before = keysOf(table);
        table.store.objects.get(before.getFirst())[(LARGE_FILE_MEBIBYTES - 1) << 20] ^= 1;

        Rewrite round = table.startRewrite();
        assertThat(table.icebergKeys()).anyMatch(key -> key.contains("-c0-t1_1_0-s0-"));
        table.finish(round);

        assertThat(table.lake.mayBeMisread(table.definition, table.base)).isTrue();
        assertThat(keysOf(table)).isEqualTo(before);
        assertThat(table.stock().reachableKeys()).isEqualTo(table.icebergKeys());
    }

    @Test
    void oldRowsGainThousandsOfColumnsAndAreJoinedWithoutEncodingThem() {
        var table = new TestTable("id int, part int");
        Schema narrow = table.schema();
        table.append(rows(table, 100_000));
        List<Block> late = table.packed(rows(table, 100_000));
        addAndWiden(table, narrow.addColumn("many", fields(3000)).addColumn("status", Type.STRING));
        table.maintain();
        table.appendBlocks(late);
        table.alter(table.schema().widen("part", Type.LONG));

        table.maintain();

        assertThat(highestIds(table)).containsExactly(table.schema().highestId());
        assertThat(Long.parseLong(table.summary().get("total-files-size"))).isLessThan(2 << 20);
        assertThat(Rows.asText(table.scan(narrow.widen("id", Type.LONG).widen("part", Type.LONG), "status is null")))
                .hasSize(200_000);
        assertThat(table.lake.audit(table.base.metadataKey()).problems()).isEmpty();
    }

    @Test
    void aColumnThatOldRowsWereGivenKeepsTheValuesOfNewRowsThatJoinThem() {
        var table = new TestTable("id int");
        table.append(Rows.of(table.schema(), 1, _ -> List.of(0)));
        addAndWiden(table, table.schema().addColumn("x", Type.FLOAT));
        table.maintain();
        table.append(Rows.of(table.schema(), 1, _ -> List.of(1, 0.5f)));
        table.alter(table.schema().addColumn("y", Type.DOUBLE).widen("x", Type.DOUBLE));
        List<String> rows = table.rows();

        table.maintain();

        assertThat(highestIds(table)).containsExactly(3);
        assertThat(table.rows("x = 0.5")).hasSize(1);
        assertThat(table.stock().rows()).containsExactlyInAnyOrderElementsOf(rows);
    }

    @Test
    void aStructGainsThousandsOfFieldsAndKeepsItsNulls() {
        var table = new TestTable("id int, s struct<t struct<a int>, b int>");
        Schema narrow = table.schema().widen("id", Type.LONG).widen("s.b", Type.LONG);
        List<Object> structs = Arrays.asList(null, Arrays.asList(null, 1), List.of(List.of(2), 3));
        table.append(Rows.of(
                table.schema(), 300_000, id -> Arrays.asList(id, structs.get(id < 1000 ? id % 3 : id / 100_000))));
        List<String> rows = table.rows();

        addAndWiden(table, table.schema().addColumn("s.t.many", fields(3000)).addColumn("status", Type.STRING));
        table.maintain();
        table.alter(table.schema().addColumn("s.last", Type.STRING).widen("s.b", Type.LONG));
        table.maintain();

        assertThat(namesIn(table)).first(InstanceOfAssertFactories.LIST).contains("f2999", "status", "last");
        assertThat(Long.parseLong(table.summary().get("total-files-size"))).isLessThan(4 << 20);
        assertThat(Rows.asText(table.scan(narrow, "status is null"))).isEqualTo(rows);
        assertThat(table.lake.audit(table.base.metadataKey()).problems()).isEmpty();
    }

    /** A reader may take a struct's nulls from any one of its leaves. */
    @Test
    void anAddedFieldSaysWhichStructsAroundItAreNull() {
        var table = new TestTable("id int, s struct<t struct<a int> not null, u struct<a int>>");
        var random = new Random(1);
        List<Object> structs = Arrays.asList(null, Arrays.asList(List.of(1), null), List.of(List.of(1), List.of(2)));
        table.append(Rows.of(table.schema(), 70_000, id -> Arrays.asList(id, structs.get(random.nextInt(3)))));
        addAndWiden(table, table.schema().addColumn("s.t.b", Type.LONG).addColumn("s.u.c", fields(2)));
        List<String> rows = table.rows();

        table.maintain();

        assertThat(namesIn(table)).allMatch(names -> names.containsAll(List.of("b", "f1")));
        StockReader stock = table.stock();
        assertThat(stock.rows()).isEqualTo(rows);
        assertThat(stock.depthsOf("s.t.b"))
                .containsOnly(0, 2)
                .isEqualTo(stock.depthsOf("s.t.a").stream()
                        .map(depth -> Math.min(depth, 2))
                        .toList());
        assertThat(stock.depthsOf("s.u.c.f1"))
                .containsOnly(0, 1, 2)
                .isEqualTo(stock.depthsOf("s.u.a").stream()
                        .map(depth -> Math.min(depth, 2))
                        .toList());
    }

    /** As if an earlier release had made the current version, and had wanted no maintenance. */
    @Test
    void aColumnThatNeedsNoRewriteStillGivesTheSnapshotItsSchema() {
        var table = new TestTable("id int");
        table.append(Rows.of(table.schema(), 1, List::of));

        table.alter(table.schema().addColumn("tags", Type.parse("list<string>")));

        assertThat(table.stock().table.currentSnapshot().schemaId()).isOne();
        assertThat(table.base.wantsMaintenance()).isFalse();
    }

    @Test
    void aMissingFileIsNamedHoldsUpNoOtherAndIsWrittenAgainOnceItIsBack() {
        var table = new TestTable("id int, part int", "part");
        table.append(Rows.of(table.schema(), 2, id -> List.of(id, id)));
        String key = keysOf(table).getFirst();
        byte[] bytes = table.store.objects.remove(key);
        addAndWiden(table, table.schema().addColumn("status", Type.STRING));

        assertThatThrownBy(table::maintain).hasMessageContaining(key);
        assertThat(table.rewrittenRows).isOne();
        for (int commit = 0; commit < 16; commit++) {
            table.append(Rows.of(table.schema(), 1, id -> List.of(id, 0, "new")));
        }
        assertThatThrownBy(table::maintain).hasMessageContaining(key);
        assertThat(keysOf(table)).hasSizeLessThan(4);
        assertThat(table.lake.mayBeMisread(table.definition, table.base)).isTrue();

        table.store.objects.put(key, bytes);
        table.maintain();

        assertThat(highestIds(table)).containsOnly(3);
    }

    @Test
    void norDoesItHoldUpAPurge() {
        var table = new TestTable("id int, part int", "part");
        table.append(Rows.of(table.schema(), 2, id -> List.of(id, id)));
        table.delete("part = 0");
        table.store.objects.remove(keysOf(table).getFirst());
        addAndWiden(table, table.schema().addColumn("status", Type.STRING));
        assertThatThrownBy(table::maintain).hasMessageContaining("missing");

        table.nowMillis = table.base.purgeAtMillis();
        table.finish(table.startRewrite());

        assertThat(table.store.objects.keySet()).noneMatch(key -> key.endsWith(".parquet"));
    }

    @ParameterizedTest
    @CsvSource({"2", "3"})
    void norTheFilesThatItWasToBeJoinedWith(int commits) {
        var table = new TestTable("id int, part int", "part");
        for (int commit = 0; commit < commits; commit++) {
            table.append(rows(table, 2));
        }
        String key = keysOf(table).getFirst();
        byte[] bytes = table.store.objects.remove(key);
        addAndWiden(table, table.schema().addColumn("status", Type.STRING));

        assertThatThrownBy(table::maintain).hasMessageContaining(key);
        assertThat(keysOf(table)).filteredOn(name -> name.contains("-s0-")).containsExactly(key);

        table.store.objects.put(key, bytes);
        table.maintain();

        assertThat(highestIds(table)).containsOnly(3);
        assertThat(table.stock().rows()).hasSize(2 * commits).doesNotHaveDuplicates();
        assertThat(table.stock().reachableKeys()).isEqualTo(table.icebergKeys());
    }

    @ParameterizedTest
    @CsvSource({"1000, 150", "100000, 40", "1, 1000"})
    void aMergeOfAMuchNarrowerWriterLeavesTheTableReadable(int rows, int addedFields) {
        var table = afterAMergeOfNarrowRows(rows, addedFields);

        assertThat(table.lake.mayBeMisread(table.definition, table.base)).isFalse();
        assertThat(table.stock().rows()).hasSize(rows).containsExactlyInAnyOrderElementsOf(table.rows());
    }

    private static TestTable afterAMergeOfNarrowRows(int rows, int addedFields) {
        var table = new TestTable("id int, part int", "part");
        List<Block> late = table.packed(Rows.of(table.schema(), rows, id -> List.of(id, id % 10)));
        addAndWiden(table, table.schema().addColumn("many", fields(addedFields)));
        table.maintain();
        table.appendBlocks(late);
        return table;
    }

    @Test
    @ExpectedToFail(value = "Only a commit adds a snapshot", withExceptions = MultipleFailuresError.class)
    void aListThatAnEarlierReleaseAddedReachesTheSnapshotOfAnIdleTable() {
        var table = new TestTable("id int");
        table.append(Rows.of(table.schema(), 1, List::of));
        EarlierRelease.alter(table, table.schema().addColumn("tags", Type.parse("list<string>")));
        assertThat(table.stock().table.schema().schemaId()).isOne();

        renew(table);

        assertSoftly(
                fault -> fault.assertThat(table.stock().table.currentSnapshot().schemaId())
                        .isOne());
    }

    @Test
    void eitherOfTwoLostFilesIsWrittenAgainOnceItIsBack() {
        assertThat(rowsRewrittenAfterPuttingBack(0)).isOne();
        assertThat(rowsRewrittenAfterPuttingBack(1)).isOne();
    }

    /** One of two lost files, which differ in their partitioning. */
    private long rowsRewrittenAfterPuttingBack(int which) {
        var table = new TestTable("id int, part int", "part");
        table.append(rows(table, 1));
        table.change(new DefinitionChange.PartitionBy(List.of("bucket(4, part)")));
        table.append(rows(table, 1));
        List<String> keys = keysOf(table);
        List<byte[]> lost = keys.stream().map(table.store.objects::remove).toList();
        addAndWiden(table, table.schema().addColumn("status", Type.STRING));
        assertThatThrownBy(table::maintain).hasMessageContaining("missing");

        table.store.objects.put(keys.get(which), lost.get(which));
        for (int attempt = 0; attempt < 20; attempt++) {
            table.advance(Duration.ofMinutes(1));
            assertThatThrownBy(table::maintain).hasMessageContaining("missing");
        }
        return table.rewrittenRows;
    }

    private static Upkeep upkeepIfNamed(TestTable table, String stem) {
        BaseTable made = table.base;
        String key = made.metadataKey().replaceFirst("f5.-\\d+-", stem);
        return table.lake.upkeepOf(
                table.definition, new BaseTable(key, made.manifestListKey(), made.snapshotId(), false));
    }

    private static Type fields(int count) {
        return Type.parse(
                IntStream.range(0, count).mapToObj(n -> "f" + n + " long").collect(joining(", ", "struct<", ">")));
    }

    private static TestTable withALargeUnnamedFile() throws IOException {
        var table = new TestTable("id long, x double, noise binary");
        var random = new Random(1);
        RowBatch[] batches = IntStream.range(0, LARGE_FILE_MEBIBYTES)
                .mapToObj(id -> {
                    byte[] noise = new byte[1 << 20];
                    random.nextBytes(noise);
                    return Rows.of(table.schema(), 1, _ -> List.of(id, -0.0, noise));
                })
                .toArray(RowBatch[]::new);
        var bytes = new ByteArrayOutputStream();
        var writer = new ParquetWriter(table.schema(), bytes);
        for (RowBatch batch : batches) {
            writer.write(batch);
        }
        commitUnnamed(table, table.store(writer.finish(), bytes.toByteArray()));
        return table;
    }

    private static void commitUnnamed(TestTable table, DataFile file) {
        String unnamed = file.key().replace("-s0", "");
        table.store.objects.put(unnamed, table.store.objects.remove(file.key()));
        table.commit(new Merge(0, 1, 1, List.of(new DataFile(unnamed, file.rows(), file.sizeBytes(), file.details()))));
    }

    /** One row in each partition. */
    private RowBatch rows(TestTable table, int partitions) {
        return Rows.of(table.schema(), partitions, part -> List.of(nextId++, part));
    }

    private static List<String> keysOf(TestTable table) {
        return table.stock().files().stream().map(OutdatedFilesTest::keyOf).toList();
    }

    private static List<Integer> highestIds(TestTable table) {
        return fieldsIn(table)
                .map(fields -> fields.stream()
                        .mapToInt(SchemaElement::getField_id)
                        .max()
                        .orElseThrow())
                .toList();
    }

    private static List<List<String>> namesIn(TestTable table) {
        return fieldsIn(table)
                .map(fields -> fields.stream()
                        .filter(SchemaElement::isSetField_id)
                        .map(SchemaElement::getName)
                        .toList())
                .toList();
    }

    /** Each file's, as any reader of Parquet finds them. */
    private static Stream<List<SchemaElement>> fieldsIn(TestTable table) {
        return keysOf(table).stream().map(table.store.objects::get).map(file -> {
            int length = LittleEndian.getInt(file, file.length - 8);
            try {
                return Util.readFileMetaData(new ByteArrayInputStream(file, file.length - 8 - length, length)).schema;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private static String keyOf(org.apache.iceberg.DataFile file) {
        return file.location().substring(FakeStore.ROOT.length());
    }
}
