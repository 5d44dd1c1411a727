package io.tidewater.bench.data;

import io.tidewater.api.rows.Column;
import io.tidewater.api.rows.ColumnBuilder;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.api.table.PrimaryKey;
import io.tidewater.bench.plan.Keys;
import io.tidewater.bench.plan.Plan;
import io.tidewater.bench.plan.Stream;
import io.tidewater.bench.plan.Table;
import io.tidewater.bench.workload.ColumnSpec;
import io.tidewater.bench.workload.Workload.Group;
import io.tidewater.bench.workload.Workload.Past;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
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
    private final @Nullable Keys keys;

    public RowMaker(Plan plan, Group group) {
        this.plan = plan;
        this.past = group.past();
        this.schema = ColumnSpec.schemaOf(group.columns());
        this.columns =
                ColumnMaker.makersOf(group.columns(), plan.dice().of("column").of(group.name()));
        this.keys = null;
    }

    private RowMaker(RowMaker plain, Keys keys) {
        this.plan = plain.plan;
        this.past = plain.past;
        this.columns = plain.columns;
        this.keys = keys;
        var optional = new Schema(plain.schema.fields().stream()
                .map(field -> new Field(field.id(), field.name(), field.type(), false))
                .toList());
        this.schema = PrimaryKey.of(Keys.COLUMN).complete(optional.addColumn(Keys.COLUMN, Type.LONG));
    }

    /** The maker for one of the group's tables. */
    public RowMaker of(Table table) {
        Keys own = plan.keysOf(table);
        return own == null ? this : new RowMaker(this, own);
    }

    public PrimaryKey.@Nullable ByName primaryKey() {
        return keys == null ? null : PrimaryKey.of(Keys.COLUMN);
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
        List<Column> made = ColumnMaker.makeAll(columns, slots, null);
        return new RowBatch(schema, rowIds.length, keys == null ? made : withKeys(made, keys, rowIds));
    }

    private List<Column> withKeys(List<Column> others, Keys keys, long[] rowIds) {
        var key = new ColumnBuilder(schema.field(Keys.COLUMN));
        var deletes = new ColumnBuilder(schema.field(PrimaryKey.DELETE_COLUMN));
        for (long rowId : rowIds) {
            key.appendLong(keys.keyOf(rowId));
            deletes.appendBoolean(keys.deletes(rowId));
        }
        var all = new ArrayList<>(others);
        Collections.addAll(all, key.build(), deletes.build());
        return all;
    }
}
