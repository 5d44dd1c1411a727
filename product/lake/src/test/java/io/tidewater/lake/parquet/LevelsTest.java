package io.tidewater.lake.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.tidewater.api.rows.Column;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.core.port.Lake.Effort;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Counts the steps that levels take, on their way from a batch into a block and out of it again. */
class LevelsTest {
    private static final int ROWS = 50_000;

    @Test
    void aWideListThatIsLeftOutTakesFewerStepsThanItHasRows() {
        String struct =
                IntStream.range(0, 1_000).mapToObj(i -> "f" + i + " int").collect(Collectors.joining(", "));
        Schema schema = Schema.parse("id int, items list<struct<" + struct + ">>");
        RowBatch rows = new RowBatch(Schema.parse("id int"), ROWS, List.of(new Column.Ints(new int[ROWS], null)))
                .project(schema);

        try (var work = Workspace.borrow()) {
            long steps = WrittenSchema.of(schema).leaves().stream()
                    .skip(1)
                    .mapToLong(leaf -> stepsOf(leaf, rows, work))
                    .sum();

            assertThat(steps).isLessThan(ROWS);
        }
    }

    /** The run is longer than any buffer that a workspace keeps, so spelling it out would take new memory. */
    @Test
    void aRunIsNotSpeltOutToBeWritten() {
        int count = 1 << 26;
        var levels = new Levels();
        levels.add(1, count);
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

        try (var work = Workspace.borrow()) {
            long before = threads.getCurrentThreadAllocatedBytes();
            levels.write(2, work, new ByteSink(16));

            assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(count / Byte.SIZE);
        }
    }

    private static long stepsOf(Leaf leaf, RowBatch rows, Workspace work) {
        OpenPage page = work.page;
        page.clear();
        new ColumnSaver(leaf, work, new ByteSink(16), Effort.COMPRESS).add(rows, 0, ROWS, 1);
        assertThat(page.slots).isEqualTo(ROWS);
        long steps = entriesOf(page);

        var segment = new ByteSink(16);
        PageWriter.writeLevels(leaf, work, segment);
        page.clear();
        LooseValues.readLevels(leaf, ROWS, ByteBuffer.wrap(segment.toArray()), work);
        return steps + entriesOf(page);
    }

    private static int entriesOf(OpenPage page) {
        return page.repetitions.entries() + page.definitions.entries();
    }
}
