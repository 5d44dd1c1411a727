package io.tidewater.bench.data;

import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.bench.plan.Plan;
import io.tidewater.bench.plan.Stream;
import io.tidewater.bench.workload.ColumnSpec;
import io.tidewater.bench.workload.Workload.Group;
import io.tidewater.bench.workload.Workload.Past;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Generates one group's rows: for writing, and again for checking what is read back. Thread-safe. */
public final class RowMaker {
    private static final Instant EPOCH = Instant.parse("2030-01-01T00:00:00Z");
    static final long EPOCH_MICROS = ChronoUnit.MICROS.between(Instant.EPOCH, EPOCH);

    private final Plan plan;
    private final Schema schema;
    private final @Nullable Past past;
    private final List<ColumnMaker> columns;

    public RowMaker(Plan plan, Group group) {
        this.plan = plan;
        this.past = group.past();
        this.schema = ColumnSpec.schemaOf(group.columns());
        this.columns =
                ColumnMaker.makersOf(group.columns(), plan.dice().of("column").of(group.name()));
    }

    /** The {@code due_at} of the rows that are flushed at this time. */
    public static Instant dueAt(long flushMicros) {
        return EPOCH.plus(flushMicros, ChronoUnit.MICROS);
    }

    public Schema schema() {
        return schema;
    }

    /** Rows that follow each other in one flush. */
    public RowBatch make(Stream stream, int flush, long firstRow, int count) {
        long[] rowIds = new long[count];
        Arrays.setAll(rowIds, row -> stream.rowId(firstRow + row));
        long[] dueMicros = new long[count];
        Arrays.fill(dueMicros, stream.flushes().timeOf(flush));
        return make(rowIds, dueMicros);
    }

    /** Rows that follow each other in a table's past. */
    public RowBatch makePast(int first, int count) {
        return remake(
                IntStream.range(first, first + count).mapToLong(Past::rowId).toArray());
    }

    /** The rows with these ids. An id of no stream and of no past gets the values that it would have at time 0. */
    RowBatch remake(long[] rowIds) {
        long[] dueMicros = new long[rowIds.length];
        for (int row = 0; row < rowIds.length; ) {
            int number = Stream.numberOf(rowIds[row]);
            if (number < 0 || number >= plan.streams().size()) {
                dueMicros[row] = number == -1 && past != null ? past.dueMicros(rowIds[row]) : 0;
                row++;
                continue;
            }
            Stream stream = plan.streams().get(number);
            int flush = stream.flushOf(Stream.rowOf(rowIds[row]));
            long from = stream.rowId(stream.rowsBefore(flush));
            long to = stream.rowId(stream.rowsBefore(flush + 1));
            do {
                dueMicros[row++] = stream.flushes().timeOf(flush);
            } while (row < rowIds.length && from <= rowIds[row] && rowIds[row] < to);
        }
        return make(rowIds, dueMicros);
    }

    private RowBatch make(long[] rowIds, long[] dueMicros) {
        var slots = new Slots(rowIds, rowIds, dueMicros);
        return new RowBatch(schema, rowIds.length, ColumnMaker.makeAll(columns, slots, null));
    }
}
