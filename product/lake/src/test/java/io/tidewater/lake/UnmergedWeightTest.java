package io.tidewater.lake;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.rows.Column;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.table.Generation;
import io.tidewater.core.pack.UnmergedRows;
import io.tidewater.core.port.Block;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** What a scan is charged for unmerged rows that have lists. */
class UnmergedWeightTest {
    private static final String COLUMNS = "id long, url string, tags list<string>";

    @Test
    void aFewShortListsWeighLittle() {
        var table = new TestTable(COLUMNS);
        RowBatch rows = Rows.of(table.schema(), 300, i -> List.of((long) i, "/".repeat(100), List.of("a", "b")));

        assertThat(chargeFor(table, rows)).isBetween(rows.sizeBytes(), 1L << 20);
    }

    @Test
    void longListsOfNullsWeighWhatTheyDecodeTo() {
        var table = new TestTable("id long, values list<long>");
        RowBatch rows = Rows.of(table.schema(), 10, i -> List.of((long) i, Collections.nCopies(500_000, null)));

        assertThat(chargeFor(table, rows)).isGreaterThan(rows.sizeBytes());
    }

    @Test
    void slotsAreCountedInEveryTypeWhetherLoggedOrPacked() {
        var table = new TestTable(Rows.EVERYTHING);
        RowBatch rows = Rows.edges(Rows.EVERYTHING, 500, new Random(1));
        long[] decoded =
                rows.columns().stream().mapToLong(UnmergedWeightTest::mostSlots).toArray();
        Block packed = table.packed(rows).getFirst();

        assertThat(table.lake.blocks().slotsOf(table.schema(), table.logged(rows)))
                .isEqualTo(decoded);
        assertThat(packed.form()).isEqualTo(Block.Form.COLUMNS);
        long[] ofPacked = table.lake.blocks().slotsOf(table.schema(), packed);
        for (int column = 0; column < decoded.length; column++) {
            // In pages, a list that is empty or null has a slot too.
            assertThat(ofPacked[column]).isBetween(decoded[column], 4 * decoded[column]);
        }
    }

    private static long mostSlots(Column column) {
        List<Column> children = column instanceof Column.Structs structs
                ? structs.children()
                : column instanceof Column.Repeated repeated ? repeated.children() : List.of();
        return children.stream().mapToLong(UnmergedWeightTest::mostSlots).reduce(column.size(), Math::max);
    }

    private static long chargeFor(TestTable table, RowBatch rows) {
        var logged = new Generation.LoggedRows(1, 0, table.logged(rows).bytes());
        var generation = new Generation(1, rows.rowCount(), logged.sizeBytes(), 0, List.of(), List.of(logged));
        return UnmergedRows.batches(table.definition, generation, List.of(), table.lake.blocks())
                .mostSlotBytes();
    }
}
