package io.tidewater.lake;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.rows.Column;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An open bug: a list that is left out costs as much as one with a value for every field. */
class KnownWideListsTest {
    private static final int ROWS = 500_000;

    /** Compares this thread's own processor time, which neither the machine's speed nor its load changes in proportion. */
    @Test
    @ExpectedToFail(value = "N51: a null list is written once for each leaf", withExceptions = AssertionError.class)
    void theWidthOfAListThatIsLeftOutAddsLittleWork() {
        long narrow = IntStream.range(0, 5).mapToLong(_ -> workToPack(1)).min().orElseThrow();

        assertThat(workToPack(1_000) / narrow)
                .as("times the work for one field")
                .isLessThan(20);
    }

    private static long workToPack(int fields) {
        String struct =
                IntStream.range(0, fields).mapToObj(i -> "f" + i + " int").collect(Collectors.joining(", "));
        var table = new TestTable("id int, items list<struct<" + struct + ">>");
        RowBatch rows = new RowBatch(Schema.parse("id int"), ROWS, List.of(new Column.Ints(new int[ROWS], null)))
                .project(table.schema());
        var threads = ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadCpuTime();
        table.packed(rows);
        return threads.getCurrentThreadCpuTime() - before;
    }
}
