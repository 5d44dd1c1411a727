package io.tidewater.lake;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.core.port.Block;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Conversions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataFilesTest {
    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 9, 700, 20_000})
    void edgeValuesOfEveryTypeReadBackInBothReaders(int rows) {
        var table = new TestTable(Rows.EVERYTHING);
        RowBatch[] batches = {Rows.edges(table.schema(), rows, random), Rows.edges(table.schema(), 3, random)};

        table.append(batches);

        assertBothRead(table, batches);
    }

    @Test
    void columnsThatChangeCharacterMidwayKeepTheirValues() {
        var table = new TestTable("repeatsThenNot string, nullThenNot string, numbers list<long>, never int");
        RowBatch rows = Rows.of(
                table.schema(),
                150_000,
                i -> Arrays.asList(
                        "value " + (i < 70_000 ? i % 300 : random.nextLong()),
                        i < 70_000 ? null : "late " + i % 3,
                        Collections.nCopies(i == 5 ? 100_000 : i % 2, (long) i),
                        null));

        table.append(rows);

        assertBothRead(table, rows);
        assertThat(table.stock().rows(Expressions.equal("repeatsThenNot", rows.get(149_999, 0))))
                .as("pruning by the dictionary must not hide the plain pages")
                .hasSize(1);
    }

    /** Each batch becomes a pack block, whose bounds come from one value or none. */
    @Test
    void batchesOfOneEdgeValueOrOnlyNullsGiveTheSameBoundsInAnyPairing() {
        for (Field field : Rows.PRIMITIVES.fields()) {
            var schema = new Schema(List.of(field));
            var values = new ArrayList<Object>(Rows.edgesOf(field.type()));
            values.add(null);
            List<RowBatch> batches = values.stream()
                    .map(value -> Rows.of(schema, 3, _ -> Collections.singletonList(value)))
                    .toList();
            for (int first = 0; first < batches.size(); first++) {
                for (RowBatch second : batches.subList(first, batches.size())) {
                    var table = new TestTable(schema);
                    table.append(batches.get(first), second);
                    assertBothRead(table, batches.get(first), second);
                }
            }
        }
    }

    @Test
    void aThousandColumnsReadBack() {
        var table = new TestTable(IntStream.range(0, 1000)
                .mapToObj(i -> "c" + i + (i % 2 == 0 ? " string" : " double"))
                .collect(Collectors.joining(", ")));
        RowBatch[] batches = {Rows.edges(table.schema(), 1, random), Rows.edges(table.schema(), 4, random)};

        table.append(batches);

        assertBothRead(table, batches);
    }

    @Test
    void manyBlocksAreCopiedIntoSeveralRowGroupsThatEachHaveTheirOwnBounds() {
        var table = new TestTable("id long not null");
        List<Block> blocks = IntStream.range(0, 12)
                .mapToObj(block -> Rows.of(table.schema(), 100_000, i -> List.of(block * 100_000L + i)))
                .flatMap(batch -> table.packed(batch).stream())
                .toList();

        table.appendBlocks(blocks);

        DataFile file = table.stock().files().getFirst();
        assertThat(file.splitOffsets()).hasSize(2);
        assertThat(file.recordCount()).isEqualTo(1_200_000);
        for (long id : new long[] {0, 1_099_999, 1_100_000, 1_199_999}) {
            assertThat(table.stock().rows(Expressions.equal("id", id))).hasSize(1);
            assertThat(table.rows("id = " + id)).hasSize(1);
        }
    }

    @Test
    void fieldIdsAndOddNamesAreKeptExactly() {
        var list = new Type.ListOf(new Field(7, "element", Type.INT, false));
        var table = new TestTable(new Schema(
                List.of(new Field(40, "1st price (€)", Type.STRING, true), new Field(12, "a.b", list, false))));
        RowBatch rows = Rows.edges(table.schema(), 20, random);

        table.append(rows);

        assertThat(table.stock().table.schema().idToName())
                .isEqualTo(Map.of(40, "1st price (€)", 12, "a.b", 7, "a.b.element"));
        assertBothRead(table, rows);
    }

    @Test
    void manifestsCarryCountsAndShortBounds() {
        var table = new TestTable("d double, s string, n long");

        table.append(RowBatch.builder(table.schema())
                .addRow(Double.NaN, "a".repeat(500), null)
                .addRow(-3.0, "z".repeat(500), 8L)
                .addRow(null, "m", -4L)
                .build());

        DataFile file = table.stock().files().getFirst();
        assertThat(file.nanValueCounts()).isEqualTo(Map.of(1, 1L));
        assertThat(file.nullValueCounts()).isEqualTo(Map.of(1, 1L, 2, 0L, 3, 1L));
        assertThat(decode(table, file.lowerBounds())).containsExactly("-3.0", "a".repeat(16), "-4");
        assertThat(decode(table, file.upperBounds())).containsExactly("none", "z".repeat(15) + "{", "8");
        assertThat(table.stock().rows(Expressions.greaterThan("d", 0.0)))
                .as("the NaN")
                .hasSize(1);
    }

    /** PyIceberg 0.11 mistakes an inherited id for the entry's status. */
    @Test
    void anAppendsManifestNamesItsSnapshot() throws IOException {
        var table = new TestTable("id long");
        table.append(Rows.of(table.schema(), 1, List::of));
        var stock = table.stock().table;
        String manifest =
                stock.currentSnapshot().allManifests(stock.io()).getFirst().path();

        try (var entries = new DataFileStream<GenericRecord>(
                stock.io().newInputFile(manifest).newStream(), new GenericDatumReader<>())) {
            assertThat(entries.next().get("snapshot_id")).isEqualTo(table.base.snapshotId());
        }
    }

    @Test
    void oneHugeBatchIsCutIntoRowGroups() {
        var table = new TestTable("id long not null, text string");
        String filler = "x".repeat(10_000);

        table.append(Rows.of(table.schema(), 4000, i -> List.of(i, filler + i)));

        assertThat(table.stock().files().getFirst().splitOffsets()).hasSize(2);
        assertThat(table.stock().rows(Expressions.equal("id", 3999))).hasSize(1);
    }

    @Test
    void aFewVeryLargeValuesAmongSmallOnesReadBack() {
        var table = new TestTable("payload binary");
        RowBatch rows = Rows.of(table.schema(), 600, i -> List.of(new byte[i < 2 ? (20 << 20) + i : i]));

        table.append(rows);

        assertThat(RowBatch.concat(table.scan(table.schema(), null))).isEqualTo(rows);
    }

    @Test
    void noRowsMakeNoFile() {
        var table = new TestTable("id long");

        assertThat(table.encode(RowBatch.empty(table.schema()))).isEmpty();
    }

    private static List<String> decode(TestTable table, Map<Integer, ByteBuffer> bounds) {
        return table.stock().table.schema().columns().stream()
                .map(column -> Objects.toString(
                        Conversions.<Object>fromByteBuffer(column.type(), bounds.get(column.fieldId())), "none"))
                .toList();
    }

    private static void assertBothRead(TestTable table, RowBatch... batches) {
        List<String> expected = Rows.asText(batches);
        assertThat(table.stock().rows()).isEqualTo(expected);
        assertThat(table.rows()).isEqualTo(expected);
        assertCopiedPagesGiveTheSame(table, batches);
    }

    /** Rows and statistics, when the file is copied together from pack blocks. */
    private static void assertCopiedPagesGiveTheSame(TestTable encoded, RowBatch... batches) {
        var copied = new TestTable(encoded.schema());
        List<Block> blocks = copied.packed(batches);
        var decoded = new ArrayList<RowBatch>();
        for (List<Block> run : Block.runs(blocks)) {
            copied.lake
                    .blocks()
                    .decode(copied.schema(), run)
                    .forEachRemaining(batch -> decoded.add(batch.project(copied.schema())));
        }
        copied.appendBlocks(blocks);

        List<String> expected = Rows.asText(batches);
        assertThat(Rows.asText(decoded)).isEqualTo(expected);
        assertThat(copied.stock().rows()).isEqualTo(expected);
        assertThat(copied.rows()).isEqualTo(expected);
        assertThat(statistics(copied)).isEqualTo(statistics(encoded));
    }

    private static List<Object> statistics(TestTable table) {
        var file = table.stock().files().getFirst();
        return Arrays.asList(
                file.recordCount(),
                file.valueCounts(),
                file.nullValueCounts(),
                file.nanValueCounts(),
                file.lowerBounds(),
                file.upperBounds());
    }
}
