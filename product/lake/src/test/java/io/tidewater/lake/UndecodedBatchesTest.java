package io.tidewater.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.core.port.Block;
import io.tidewater.core.port.Lake.Effort;
import io.tidewater.lake.parquet.FlatBatches;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Small batches without nested columns go to pages without being decoded. */
class UndecodedBatchesTest {
    private static final Schema TIMES = Schema.parse("note string, at timestamptz");

    @ParameterizedTest
    @EnumSource(Effort.class)
    void everyTypeReadsBackFromPacksAndFromTheLog(Effort effort) {
        var random = new Random(1);
        var required = Schema.parse(Rows.PRIMITIVES.toString().replaceAll(", (?=[a-z])", " not null, "));
        for (Schema schema : List.of(Rows.PRIMITIVES, required)) {
            var table = new TestTable(schema);
            table.effort = effort;
            List<RowBatch> written = Stream.of(1, 0, 7, 8, 9, 1, 40, 300, 2, 64, 33, 1)
                    .map(rows -> Rows.edges(schema, rows, random))
                    .toList();
            List<Block> logged = written.stream().map(table::logged).toList();
            assertThat(FlatBatches.of(schema, logged)).isNotNull();
            var blocks = new ArrayList<>(logged.subList(0, 3));
            blocks.addAll(table.lake.blocks().encode(table.definition, logged.subList(3, 8)));
            blocks.addAll(logged.subList(8, logged.size()));

            table.appendBlocks(blocks);

            assertThat(table.stock().rows()).isEqualTo(Rows.asText(written)).isEqualTo(table.rows());
        }
    }

    @ParameterizedTest
    @EnumSource(Effort.class)
    void aColumnMayFillSeveralPages(Effort effort) {
        var schema = Schema.parse("text string, flag boolean");
        var table = new TestTable(schema);
        table.effort = effort;
        var random = new Random(2);
        List<RowBatch> written = Stream.generate(() -> Rows.of(
                        schema, 30_000, row -> Arrays.asList(row % 2 == 0 ? null : "r" + random.nextInt(), true)))
                .limit(4)
                .toList();
        assertThat(FlatBatches.of(schema, written.stream().map(table::logged).toList()))
                .isNotNull();

        table.append(written.toArray(RowBatch[]::new));

        assertThat(table.stock().rows()).isEqualTo(Rows.asText(written));
    }

    @Test
    void batchesThatCrossMidnightOrLackATimeStillGetAFileForEachPartition() {
        var table = new TestTable(TIMES, "day(at)");
        Instant midnight = Instant.parse("2030-06-15T00:00:00Z");

        assertThat(table.encode(at(midnight), at(midnight.plusSeconds(86_399)))).hasSize(1);
        assertThat(table.encode(at(midnight), at(midnight.minusNanos(1000)))).hasSize(2);
        assertThat(table.encode(at(midnight), at(null))).hasSize(2);
    }

    @Test
    void aBatchThatIsCutShortOrGoesOnFailsThePass() {
        var table = new TestTable(TIMES);
        byte[] batch = table.logged(at(Instant.EPOCH)).bytes().array();
        for (int length : new int[] {batch.length - 1, batch.length + 1}) {
            var damaged = new Block(0, Block.Form.BATCH, ByteBuffer.wrap(Arrays.copyOf(batch, length)));

            assertThatThrownBy(() -> table.join(List.of(damaged))).isInstanceOf(BadRowException.class);
        }
    }

    private static RowBatch at(Instant time) {
        return Rows.of(TIMES, 1, _ -> Arrays.asList("a note", time));
    }
}
