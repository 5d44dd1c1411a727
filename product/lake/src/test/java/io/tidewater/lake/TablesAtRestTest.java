package io.tidewater.lake;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.port.Lake;
import io.tidewater.core.port.Lake.Joining;
import io.tidewater.core.port.Lake.Upkeep;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Partitions that get no more rows end as one file. */
class TablesAtRestTest {
    private int nextId;

    @Test
    void eachDayThatHasEndedIsOneFile() {
        var table = new TestTable("id long, day date", "day");
        for (int day = 0; day < 10; day++) {
            for (int commit = 0; commit < 75; commit++) {
                append(table, 5, day, 1);
                table.maintain();
            }
        }
        for (int commit = 0; commit < 40; commit++) {
            append(table, 5, 10, 1);
            table.maintain();
        }
        table.delete("day = '1970-01-11'");

        assertThat(filesOf(table)).isEqualTo(10);
        assertThat(table.stock().rows()).hasSize(10 * 75 * 5).doesNotHaveDuplicates();
    }

    @Test
    void aLateRowDoesNotHaveItsDayWrittenAgain() {
        var table = new TestTable("id long, day date", "day");
        append(table, 10_000, 0, 1);
        append(table, 1, 0, 1);
        for (int commit = 0; commit < 50; commit++) {
            append(table, 1, 1, 1);
            table.maintain();
        }

        assertThat(table.rewrittenRows).isLessThan(10_000);
    }

    @Test
    void aBackfillAsksForARoundAtRestWhichJoinsItsFiles() {
        var table = new TestTable("id long, day date", "day");
        for (int rows : new int[] {4000, 1000, 300}) {
            append(table, rows, 0, 100);
        }
        assertThat(table.lake.upkeepOf(table.definition, table.base)).isEqualTo(Upkeep.SETTLING);

        table.joining = Joining.AT_REST;
        table.finish(table.startRewrite());

        assertThat(filesOf(table)).isEqualTo(100);
        assertThat(table.lake.upkeepOf(table.definition, table.base)).isEqualTo(Upkeep.NONE);
    }

    @Test
    void aFewFilesAreNotWorthARound() {
        var table = new TestTable("id long, day date", "day");
        append(table, 10, 0, 1);
        append(table, 10, 0, 2);

        assertThat(table.lake.upkeepOf(table.definition, table.base)).isEqualTo(Upkeep.NONE);
    }

    @Test
    void compactingTakesAsManyRoundsAsItNeedsHoweverUnevenTheFilesAre() {
        var table = new TestTable("id long, day date", "day");
        append(table, 70_000, 0, 700);
        append(table, 700, 0, 700);

        table.joining = Joining.ALL;
        int rounds = 0;
        for (boolean more = true; more; rounds++) {
            Lake.Rewrite round = table.startRewrite();
            table.finish(round);
            more = round.more();
        }

        assertThat(rounds).isEqualTo(2);
        assertThat(filesOf(table)).isEqualTo(700);
        assertThat(table.stock().rows()).hasSize(nextId);
    }

    private void append(TestTable table, int rows, int firstDay, int days) {
        table.append(Rows.of(
                table.schema(), rows, row -> List.of(nextId++, LocalDate.ofEpochDay(firstDay + row % days))));
    }

    private static int filesOf(TestTable table) {
        return Integer.parseInt(table.summary().get("total-data-files"));
    }
}
