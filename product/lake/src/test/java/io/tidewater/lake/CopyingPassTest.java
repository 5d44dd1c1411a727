package io.tidewater.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.core.port.Lake.Effort;
import io.tidewater.core.port.Lake.Upkeep;
import io.tidewater.lake.object.RawBytes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Files whose pass left their pages raw, and how maintenance shrinks them. */
class CopyingPassTest {
    private static final Schema LABELS = Schema.parse("id long, label string");

    @Test
    void rawPagesOfEveryTypeAreReadBesideAPacksCompressedOnes() {
        var random = new Random(1);
        var table = new TestTable(Rows.EVERYTHING);
        table.effort = Effort.COPY;
        var written = List.of(Rows.edges(table.schema(), 1500, random), Rows.edges(table.schema(), 700, random));
        var blocks = new ArrayList<>(table.packed(written.getFirst()));
        blocks.add(table.logged(written.getLast()));

        table.appendBlocks(blocks);

        assertThat(rawBytesOf(table)).isPositive();
        assertThat(table.stock().rows()).isEqualTo(Rows.asText(written)).isEqualTo(table.rows());
    }

    @ParameterizedTest
    @ValueSource(ints = {(128 << 10) - 1, 128 << 10, (128 << 10) + 1, 1 << 20})
    void aRawPageMayEndAtAnyPlaceInItsFramesBlocks(int pageBytes) {
        var schema = Schema.parse("text string not null");
        RowBatch row = Rows.of(schema, 1, _ -> List.of("x".repeat(pageBytes - Integer.BYTES)));

        TestTable table = tableOf(Effort.COPY, row, 1);

        assertThat(rawBytesOf(table)).isEqualTo(pageBytes);
        assertThat(table.stock().rows()).isEqualTo(Rows.asText(List.of(row))).isEqualTo(table.rows());
    }

    /** The row groups are large enough that a round would copy them, had they been compressed. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aRoundBringsTheSizeBackWhetherOrNotItJoinsFiles(int merges) {
        RowBatch rows = labels(70_000);
        long compressed = sizeOf(tableOf(Effort.COMPRESS, rows, merges));
        TestTable table = tableOf(Effort.COPY, rows, merges);
        List<String> before = table.rows();
        assertThat(sizeOf(table)).isGreaterThan(2 * compressed);
        assertThat(table.lake.upkeepOf(table.definition, table.base)).isEqualTo(Upkeep.SETTLING);

        table.finish(table.startRewrite());

        assertThat(table.lake.upkeepOf(table.definition, table.base)).isEqualTo(Upkeep.NONE);
        assertThat(rawBytesOf(table)).isZero();
        assertThat(sizeOf(table)).isLessThan(compressed * 11 / 10);
        assertThat(table.rows()).isEqualTo(before);
        assertThat(table.lake.audit(table.base.metadataKey()).problems()).isEmpty();
    }

    @Test
    void aLargeTableIsNotWorthARoundForOneSmallRawFile() {
        TestTable table = tableOf(Effort.COMPRESS, labels(70_000), 1);
        table.effort = Effort.COPY;

        table.append(labels(200));

        assertThat(rawBytesOf(table)).isPositive();
        assertThat(table.lake.upkeepOf(table.definition, table.base)).isEqualTo(Upkeep.NONE);
    }

    @Test
    void aLargePassMakesSeveralFilesInOrderWhichAScanThenReadsFromMemory() {
        Schema schema = Schema.parse("id long, text string");
        RowBatch[] batches = IntStream.range(0, 100)
                .mapToObj(batch -> Rows.of(
                        schema, 1000, row -> List.of(1000L * batch + row, (batch + "/" + row + " ").repeat(12))))
                .toArray(RowBatch[]::new);
        var table = new TestTable(schema);
        table.lake.holdRecentFiles(64 << 20);
        table.effort = Effort.COPY;

        table.append(batches);

        assertThat(Rows.asText(table.scan(schema, null))).isEqualTo(Rows.asText(List.of(batches)));
        assertThat(table.store.dataReads()).isEmpty();
        assertThat(table.stock().files()).hasSizeGreaterThan(2).allMatch(file -> file.fileSizeInBytes() < 4 << 20);
    }

    @Test
    void aFewRowsAreCompressedAnyway() {
        assertThat(rawBytesOf(tableOf(Effort.COPY, labels(20), 1))).isZero();
    }

    @Test
    @ExpectedToFail(
            value = "The last append's snapshot keeps the raw file until the next append",
            withExceptions = MultipleFailuresError.class)
    void anIdleTableLetsGoOfTheRawFilesThatItHasCompressed() {
        TestTable table = tableOf(Effort.COPY, labels(70_000), 1);
        table.finish(table.startRewrite());
        assertThat(rawBytesOf(table)).isZero();

        for (int round = 0; round < 3; round++) {
            table.advance(Duration.ofDays(10));
            table.finish(table.startRewrite());
        }

        assertSoftly(fault -> fault.assertThat(table.store.objects.keySet())
                .filteredOn(key -> key.endsWith(".parquet"))
                .hasSize(1));
    }

    private static RowBatch labels(int rows) {
        return Rows.of(LABELS, rows, row -> List.of((long) row, "a label that repeats " + row % 7));
    }

    private static TestTable tableOf(Effort effort, RowBatch rows, int merges) {
        var table = new TestTable(rows.schema());
        table.effort = effort;
        for (int merge = 0; merge < merges; merge++) {
            table.append(rows);
        }
        return table;
    }

    private static long rawBytesOf(TestTable table) {
        return table.stock().files().stream()
                .mapToLong(file -> RawBytes.in(file.location()))
                .sum();
    }

    private static long sizeOf(TestTable table) {
        return Long.parseLong(table.summary().get("total-files-size"));
    }
}
