package io.tidewater.lake;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.tidewater.api.rows.Column;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.core.port.Block;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A list that is null or empty has a level in every leaf below it, however few bytes the row takes. */
class WideListsTest {
    private static final int ROWS = 500_000;

    @Test
    void aWideListThatIsLeftOutTakesNoMemoryForEachRowAndField() {
        int fields = 1_000;
        var table = tableOf(fields);
        var ids = new RowBatch(Schema.parse("id int"), ROWS, List.of(new Column.Ints(new int[ROWS], null)));
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();

        table.packed(ids.project(table.schema()));

        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan((long) ROWS * fields / 2);
    }

    @Test
    void aWideListThatFewRowsHaveIsPackedInLittleRoom() {
        var table = tableOf(1_000);
        var rows = RowBatch.builder(table.schema());
        for (int id = 0; id < ROWS; id++) {
            rows.addRow(id, id % 50_000 == 7 ? List.of(Map.of("f3", id)) : null);
        }

        assertThat(table.packed(rows.build())).allMatch(block -> block.form() == Block.Form.COLUMNS);
    }

    @Test
    void aWideListThatIsByTurnsNullAndEmptyIsPackedInLittleRoom() {
        var table = tableOf(1_000);
        var builder = RowBatch.builder(table.schema());
        for (int id = 0; id < 20_000; id++) {
            builder.addRow(id, id % 2 == 0 ? List.of() : null);
        }
        RowBatch rows = builder.build();

        var blocks = table.packed(rows);

        assertThat(blocks).allMatch(block -> block.form() == Block.Form.COLUMNS);
        table.appendBlocks(blocks);
        assertThat(table.rows())
                .isEqualTo(Rows.asText(List.of(rows)))
                .isEqualTo(table.stock().rows());
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 40, 700})
    void runsOfLikeRowsComeBackAsTheyWereWritten(int longestRun) {
        var table = new TestTable("id int, box struct<items list<struct<n int, tags list<string>>>>");
        List<Object> kinds = Arrays.asList(
                null,
                Map.of(),
                Map.of("items", List.of()),
                Map.of("items", Collections.nCopies(35, null)),
                Map.of("items", List.of(Map.of("n", 1), Map.of("tags", List.of()))),
                Map.of("items", List.of(Map.of("tags", Arrays.asList("a", null)))));
        var random = new Random(longestRun);
        var builder = RowBatch.builder(table.schema());
        while (builder.rowCount() < 20_000) {
            Object kind = kinds.get(random.nextInt(kinds.size()));
            for (int left = 1 + random.nextInt(longestRun); left > 0; left--) {
                builder.addRow(builder.rowCount(), kind);
            }
        }
        RowBatch rows = builder.build();

        table.appendBlocks(table.packed(rows.slice(0, 9_001), rows.slice(9_001, rows.rowCount())));

        List<String> written = Rows.asText(List.of(rows));
        assertThat(table.rows()).isEqualTo(written);
        assertThat(table.stock().rows()).isEqualTo(written);
    }

    static TestTable tableOf(int fields) {
        String struct =
                IntStream.range(0, fields).mapToObj(i -> "f" + i + " int").collect(Collectors.joining(", "));
        return new TestTable("id int, items list<struct<" + struct + ">>");
    }
}
