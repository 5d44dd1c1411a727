package io.tidewater.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.filter.Filter;
import io.tidewater.api.rows.Column;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.DefinitionChange;
import io.tidewater.lake.merge.RowSorter;
import io.tidewater.lake.scan.Handover;
import io.tidewater.lake.stamp.Stamps;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SortingTest {
    private static final int ROWS_A_COMMIT = 60_000;

    private final TestTable table = new TestTable("id long not null, origin int, note string");
    private final Random random = new Random(1);
    private long nextId;

    /** The notes make the rows fill several of the sorter's windows. */
    @Test
    void aFileIsSortedFromEndToEndAndItsRowsKeepTheirStamps() {
        append();
        long first = table.base.timeline().sequence();
        append();
        append();
        assertThat(groupsFor("origin = 7")).isEqualTo(groupsFor("id >= 0"));

        table.change(new DefinitionChange.SortBy(List.of("origin", "id desc")));
        table.maintain();

        assertThat(table.stock().files()).hasSize(1);
        assertThat(table.stock().table.sortOrder().fields()).hasSize(2);
        RowBatch rows = RowBatch.concat(table.scan(table.schema().select(List.of("id", "origin")), null));
        assertThat(IntStream.range(0, rows.rowCount())
                        .mapToLong(row -> (rows.get(row, 1) instanceof Integer origin ? origin : -1) * nextId
                                - (long) rows.get(row, 0))
                        .toArray())
                .hasSize((int) nextId)
                .isSorted();
        assertThat(idsSince(first))
                .isEqualTo(LongStream.range(ROWS_A_COMMIT, nextId).toArray());
        assertThat(groupsFor("id >= 0")).isGreaterThan(10);
        assertThat(groupsFor("origin = 7")).isOne();
    }

    /** A merge decodes a row of every run at once, however well they compress. */
    @Test
    void aSorterIsFullOnceItHoldsAFewVeryLargeRows() {
        table.change(new DefinitionChange.SortBy(List.of("origin")));
        var stamps = new Stamps.Builder();
        stamps.add(1, 5);
        var sorter = new RowSorter(table.definition.rules().sorting(), table.schema(), stamps.build());
        RowBatch large = Rows.of(table.schema(), 1, _ -> List.of(1L, 1, "x".repeat(17 << 20)));

        sorter.add(List.of(large).iterator());
        assertThat(sorter.isFull()).isFalse();
        sorter.add(Collections.nCopies(4, large).iterator());
        assertThat(sorter.isFull()).isTrue();

        var _ = sorter.drain();
        assertThat(sorter.isFull()).isFalse();
    }

    @Test
    void aColumnMayBeNamedOnlyOnce() {
        for (String again : List.of("id", "ID desc", "\"id\" asc")) {
            assertThatThrownBy(() -> table.change(new DefinitionChange.SortBy(List.of("id", "origin", again))))
                    .hasMessageContaining("twice");
        }
    }

    @Test
    void manyNewRowsAreSortedWithoutWaitingForMoreCommits() {
        table.change(new DefinitionChange.SortBy(List.of("origin")));
        append();
        assertThat(table.base.wantsMaintenance()).isFalse();
        append();

        table.maintain();

        assertThat(groupsFor("origin = 7")).isOne();
        assertThat(table.rewrittenRows).isEqualTo(nextId);
    }

    @Test
    void aDamagedFileIsSetAsideOnceAndThenFailsTheRoundsThatOnlyTryItAgain() {
        table.append(Rows.edges(table.schema(), 5, random));
        table.store.objects.replaceAll((key, bytes) -> key.endsWith(".parquet") ? new byte[bytes.length] : bytes);
        table.change(new DefinitionChange.SortBy(List.of("origin")));

        table.finish(table.startRewrite());

        assertThatThrownBy(table::startRewrite).hasMessageContaining(".parquet");
    }

    private void append() {
        String note = "x".repeat(250);
        table.append(Rows.of(
                table.schema(),
                ROWS_A_COMMIT,
                row -> Arrays.asList(nextId++, row % 100 == 0 ? null : random.nextInt(300), note)));
    }

    private int groupsFor(String where) {
        var groups = new ArrayList<Object>();
        table.lake
                .scan(
                        table.definition,
                        table.base,
                        List.of(),
                        new Schema(List.of()),
                        Filter.parse(where, table.schema()))
                .from(0, TestTable.plenty(), Handover.NONE)
                .forEachRemaining(groups::add);
        return groups.size();
    }

    private long[] idsSince(long sequence) {
        var scan = table.lake.scan(
                table.definition, table.base, List.of(), table.schema().select(List.of("id")), null, sequence);
        return TestTable.read(scan, 0).stream()
                .flatMapToLong(batch -> Arrays.stream(((Column.Longs) batch.column(0)).values()))
                .sorted()
                .toArray();
    }
}
