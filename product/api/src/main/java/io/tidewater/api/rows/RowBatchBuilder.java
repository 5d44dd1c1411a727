package io.tidewater.api.rows;

import io.tidewater.api.schema.Schema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Builds batches from Java objects a row at a time, or without boxing through {@link #column}. A row that is refused
 * leaves no trace. Not thread-safe.
 */
public final class RowBatchBuilder {
    private final Schema schema;
    private final Rounding rounding;
    private final List<ColumnBuilder> columns = new ArrayList<>();

    RowBatchBuilder(Schema schema, int expectedRows, Rounding rounding) {
        this.schema = schema;
        this.rounding = rounding;
        for (int i = 0; i < schema.size(); i++) {
            ColumnBuilder column = new ColumnBuilder(schema.field(i), rounding);
            column.reserve(expectedRows);
            columns.add(column);
        }
    }

    public Schema schema() {
        return schema;
    }

    /** Append the same number of values to every column, in any order. */
    public ColumnBuilder column(int index) {
        return columns.get(index);
    }

    /** Adds one value for each column, in the schema's order, and a struct as a Map or likewise as a List. {@link Values} lists the classes. */
    public RowBatchBuilder addRow(@Nullable Object... values) {
        return add(() -> Arrays.asList(values), true);
    }

    /** Adds values by column name. Missing optional columns are null, and unknown names are refused. */
    public RowBatchBuilder addRow(Map<String, ?> values) {
        return add(() -> Values.inOrder(schema.fields(), values), false);
    }

    private RowBatchBuilder add(Supplier<List<?>> values, boolean byPosition) {
        int row = rowCount();
        boolean whole = false;
        try {
            Values.appendFields(schema.fields(), columns::get, values.get(), byPosition);
            whole = true;
            return this;
        } catch (BadRowException e) {
            throw e.atRow(row);
        } finally {
            // The caller's own lists, maps and numbers may throw anything while they are read.
            if (!whole) {
                columns.forEach(column -> column.truncate(row));
            }
        }
    }

    public int rowCount() {
        return columns.isEmpty() ? 0 : columns.get(0).size();
    }

    /** Roughly what the rows so far take in memory. Their encoding is no larger, but for a few bytes a column. */
    public long sizeBytes() {
        long bytes = 0;
        for (ColumnBuilder column : columns) {
            bytes += column.sizeBytes();
        }
        return bytes;
    }

    /** A builder of a later schema, which takes over the rows so far. */
    public RowBatchBuilder movedTo(Schema later) {
        RowBatch soFar = build().asGivenIn(later);
        var next = new RowBatchBuilder(later, soFar.rowCount(), rounding);
        next.appendRange(soFar, 0, soFar.rowCount());
        return next;
    }

    /** Hands over the rows, and starts again empty. */
    public RowBatch build() {
        return build(rowCount());
    }

    /** A batch without columns, as a count reads it, still has rows. */
    RowBatch build(int rowCount) {
        List<Column> built = new ArrayList<>(columns.size());
        for (ColumnBuilder column : columns) {
            built.add(column.build());
        }
        return new RowBatch(schema, rowCount, built);
    }

    void appendRange(RowBatch source, int from, int to) {
        for (int i = 0; i < columns.size(); i++) {
            columns.get(i).appendRange(source.column(i), from, to);
        }
    }
}
