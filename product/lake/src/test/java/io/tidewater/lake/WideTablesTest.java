package io.tidewater.lake;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.rows.Column;
import io.tidewater.api.rows.LittleEndian;
import io.tidewater.api.rows.Projections;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.Generation;
import io.tidewater.api.table.Merge;
import io.tidewater.core.pack.UnmergedRows;
import io.tidewater.core.port.Block;
import io.tidewater.core.port.Lake.Rewrite;
import io.tidewater.lake.parquet.ParquetWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Nulls cost nothing in pages, and much in footers and in memory. */
class WideTablesTest {
    private static final Schema IDS = Schema.parse("id long");

    @Test
    void maintenanceDoesNotEncodeAddedColumnsForOldRows() {
        var table = new TestTable(IDS);
        for (int file = 0; file < 8; file++) {
            table.append(ids(file * 5000L, 5000));
        }
        table.alter(Schema.parse("id long, " + columns(2000, 100)));
        for (int file = 0; file < 9; file++) {
            table.append(ids(40_000 + file, 1).project(table.schema()));
        }

        table.maintain();

        assertThat(table.summary().get("total-data-files")).isEqualTo("2");
        assertThat(Long.parseLong(table.summary().get("total-files-size"))).isLessThan(2 << 20);
        assertThat(idsIn(table)).containsExactlyElementsOf(range(40_009));
    }

    @Test
    void aRoundDoesNotHoldAllTheJoinedFilesThatAddedColumnsSwell() {
        var table = new TestTable("id long, part int", "part");
        table.append(Rows.of(table.schema(), 50, part -> List.of(part, part)));
        table.append(Rows.of(table.schema(), 50, part -> List.of(50 + part, part)));
        table.alter(Schema.parse("id long, part int, " + columns(2000, 200)));

        Rewrite round = table.startRewrite();
        table.finish(round);

        assertThat(table.summary().get("total-data-files")).isEqualTo("50");
        assertThat(Long.parseLong(table.summary().get("total-files-size"))).isGreaterThan(40 << 20);
        assertThat(round.uploads().stream()
                        .mapToLong(held -> held.bytes().length)
                        .sum())
                .isLessThan(20 << 20);
        assertThat(idsIn(table)).containsExactlyElementsOf(range(100));
        assertThat(table.stock().reachableKeys()).isEqualTo(table.icebergKeys());
    }

    @Test
    void aMergeEndsAFileWhoseFooterHasGrownLong() {
        var table = new TestTable(deep());
        List<Block> blocks = table.packed(ids(0, 20_000).project(table.schema()));

        table.appendBlocks(
                Collections.nCopies(3, blocks).stream().flatMap(List::stream).toList());

        assertThat(footersOf(table)).hasSizeGreaterThan(1).allMatch(length -> length < 32 << 20);
        assertThat(idsIn(table)).hasSize(60_000);
    }

    @Test
    void aStoredFileWithAFooterOfOver256MiBIsRead() throws IOException {
        var table = new TestTable(deep());
        var bytes = new ByteArrayOutputStream(300 << 20);
        var writer = new ParquetWriter(table.schema(), bytes);
        RowBatch rows = ids(0, 2000).project(table.schema());
        for (int batch = 0; batch < 70; batch++) {
            writer.write(rows);
        }
        table.commit(new Merge(0, 1, 1, List.of(table.store(writer.finish(), bytes.toByteArray()))));

        assertThat(footersOf(table)).singleElement().matches(length -> length > 256 << 20);
        assertThat(idsIn(table)).hasSize(140_000).endsWith(1999L);
    }

    @Test
    void aScanFillsInAddedColumnsASliceAtATimeAndCanGoOnFromAnyPosition() {
        var table = new TestTable(IDS);
        table.append(ids(0, 8000));
        table.alter(Schema.parse("id long, " + columns(1000, 1)));

        List<RowBatch> batches =
                TestTable.read(table.lake.scan(table.definition, table.base, List.of(), table.schema(), null), 3000);

        assertThat(batches).map(RowBatch::sizeBytes).allMatch(bytes -> bytes <= 8 << 20);
        assertThat(idsIn(batches)).containsExactlyElementsOf(range(8000).subList(3000, 8000));
    }

    @Test
    void fieldsAddedInsideAListCountForEachElementOfUnevenRows() {
        Schema before = Schema.parse("items list<struct<a int>>");
        Schema after = before;
        for (int field = 0; field < 100; field++) {
            after = after.addColumn("items.element.f" + field, IDS.field(0).type());
        }
        int[] offsets = IntStream.rangeClosed(0, 1000)
                .map(row -> Math.min(row, 10) * 4000)
                .toArray();
        var elements = new Column.Structs(List.of(new Column.Ints(new int[40_000], null)), null);
        var rows = new RowBatch(before, 1000, List.of(new Column.Repeated(offsets, List.of(elements), null)));

        var slices = new ArrayList<RowBatch>();
        Projections.inSlices(rows, after).forEachRemaining(slices::add);

        assertThat(slices).map(RowBatch::sizeBytes).allMatch(bytes -> bytes <= 8 << 20);
        assertThat(slices.stream().mapToInt(RowBatch::rowCount).sum()).isEqualTo(1000);
    }

    @Test
    void unmergedRowsThatAreLetGoCarryOnWhereTheyStopped() {
        var table = new TestTable("id long, " + columns(1000, 1));
        List<Generation.LoggedRows> logged = LongStream.range(0, 3)
                .mapToObj(batch -> new Generation.LoggedRows(
                        batch,
                        0,
                        table.logged(ids(batch * 4000, 4000).project(table.schema()))
                                .bytes()))
                .toList();
        var generation = new Generation(1, 12_000, 1 << 20, 0, List.of(), logged);

        UnmergedRows.Batches batches =
                UnmergedRows.batches(table.definition, generation, List.of(), table.lake.blocks());
        var slices = new ArrayList<RowBatch>();
        for (batches.letGo(); batches.hasNext(); batches.letGo()) {
            slices.add(batches.next().project(IDS));
        }

        assertThat(slices).hasSizeGreaterThan(10);
        assertThat(idsIn(slices)).isEqualTo(range(12_000));
    }

    /** A row group repeats each of its columns' paths, which are 7 KB here. */
    private static Schema deep() {
        String type = "struct<" + columns(1000, 1) + ">";
        for (int depth = 0; depth < 28; depth++) {
            type = "struct<" + "n".repeat(255) + " " + type + ">";
        }
        return Schema.parse("id long, nested " + type);
    }

    private static String columns(int count, int nameLength) {
        return IntStream.range(0, count)
                .mapToObj(i -> "c".repeat(nameLength) + i + " long")
                .collect(Collectors.joining(", "));
    }

    private static RowBatch ids(long from, int count) {
        long[] ids = LongStream.range(from, from + count).toArray();
        return new RowBatch(IDS, count, List.of(new Column.Longs(ids, null)));
    }

    private static List<Long> range(long end) {
        return LongStream.range(0, end).boxed().toList();
    }

    private static List<Long> idsIn(TestTable table) {
        Field id = table.schema().field("id");
        return idsIn(table.scan(new Schema(List.of(id)), null));
    }

    private static List<Long> idsIn(List<RowBatch> batches) {
        return batches.stream()
                .flatMapToLong(batch -> LongStream.of(((Column.Longs) batch.column(0)).values()))
                .sorted()
                .boxed()
                .toList();
    }

    private static List<Integer> footersOf(TestTable table) {
        return table.store.objects.entrySet().stream()
                .filter(object -> object.getKey().endsWith(".parquet"))
                .map(object -> LittleEndian.getInt(object.getValue(), object.getValue().length - 8))
                .toList();
    }
}
