package io.tidewater.api.rows;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Lexer;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.SchemaHistory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Rows of one schema, held by column. Immutable. */
public final class RowBatch {
    private final Schema schema;
    private final int rowCount;
    private final List<Column> columns;

    /** Wraps columns that are laid out as {@link Column} describes. Fails if a required column has a null. */
    public RowBatch(Schema schema, int rowCount, List<Column> columns) {
        this.schema = schema;
        this.rowCount = rowCount;
        this.columns = List.copyOf(columns);
        if (columns.size() != schema.size()) {
            throw new IllegalArgumentException(columns.size() + " columns for the schema " + schema);
        }
        for (int i = 0; i < columns.size(); i++) {
            check(schema.field(i), columns.get(i));
        }
    }

    private void check(Field field, Column column) {
        if (column.size() != rowCount) {
            throw new BadRowException("has " + column.size() + " values for " + rowCount + " rows")
                    .within(field.name());
        }
        for (int row = 0; field.required() && column.nulls() != null && row < rowCount; row++) {
            if (column.isNull(row)) {
                throw BadRowException.nullInRequired().within(field.name()).atRow(row);
            }
        }
    }

    public static RowBatchBuilder builder(Schema schema) {
        return builder(schema, 0);
    }

    /** The same for a writer that has asked to have nanoseconds cut, or whose table gains columns. */
    public static RowBatchBuilder builder(Schema schema, Rounding rounding) {
        return new RowBatchBuilder(schema, 0, rounding);
    }

    public static RowBatchBuilder builder(Schema schema, int expectedRows) {
        return new RowBatchBuilder(schema, expectedRows, Rounding.USUAL);
    }

    public static RowBatch empty(Schema schema) {
        return builder(schema).build();
    }

    /** Joins one or more batches of the same schema. */
    public static RowBatch concat(List<RowBatch> batches) {
        RowBatch first = batches.get(0);
        if (batches.size() == 1) {
            return first;
        }
        int rows =
                Math.toIntExact(batches.stream().mapToLong(RowBatch::rowCount).sum());
        RowBatchBuilder joined = builder(first.schema, rows);
        for (RowBatch batch : batches) {
            if (!batch.schema.equals(first.schema)) {
                throw new IllegalArgumentException("cannot join (" + first.schema + ") and (" + batch.schema + ")");
            }
            joined.appendRange(batch, 0, batch.rowCount);
        }
        return joined.build(rows);
    }

    public Schema schema() {
        return schema;
    }

    public int rowCount() {
        return rowCount;
    }

    public List<Column> columns() {
        return columns;
    }

    public Column column(int index) {
        return columns.get(index);
    }

    public Column column(String name) {
        return columns.get(schema.fields().indexOf(schema.field(name)));
    }

    /** One value as a Java object. {@link Values} lists the classes. */
    public @Nullable Object get(int row, int column) {
        return Values.get(schema.field(column).type(), columns.get(column), row);
    }

    public @Nullable Object get(int row, String column) {
        return Values.get(schema.field(column).type(), column(column), row);
    }

    /** One row's values by column name, in the schema's order. */
    public Map<String, @Nullable Object> row(int row) {
        Map<String, @Nullable Object> values = new LinkedHashMap<>();
        for (int i = 0; i < columns.size(); i++) {
            values.put(schema.field(i).name(), get(row, i));
        }
        return values;
    }

    public List<Map<String, @Nullable Object>> rows() {
        List<Map<String, @Nullable Object>> rows = new ArrayList<>(rowCount);
        for (int row = 0; row < rowCount; row++) {
            rows.add(row(row));
        }
        return rows;
    }

    /** A copy of rows {@code from} up to, but not including, {@code to}. */
    public RowBatch slice(int from, int to) {
        Objects.checkFromToIndex(from, to, rowCount);
        if (to - from == rowCount) {
            return this;
        }
        RowBatchBuilder slice = builder(schema, to - from);
        slice.appendRange(this, from, to);
        return slice.build(to - from);
    }

    /** A copy of these rows, in this order. */
    public RowBatch select(int[] rows) {
        RowBatchBuilder selected = builder(schema, rows.length);
        for (int start = 0, end = 1; start < rows.length; start = end++) {
            while (end < rows.length && rows[end] == rows[end - 1] + 1) {
                end++;
            }
            selected.appendRange(this, rows[start], rows[end - 1] + 1);
        }
        return selected.build(rows.length);
    }

    /** These rows in another version or selection of the schema: by field id, reordered, dropped, null or widened. */
    public RowBatch project(Schema target) {
        return target.equals(schema)
                ? this
                : new RowBatch(
                        target, rowCount, Projection.PLAIN.apply(schema.fields(), columns, target.fields(), rowCount));
    }

    /**
     * These rows with every float as a double, if building them rounded any number to a float. Otherwise this batch. A
     * writer sends that, since only the table's owner knows whether a column has been widened.
     */
    public RowBatch unrounded() {
        return hasRounded(columns) ? asGivenIn(schema.withDoubles()) : this;
    }

    /**
     * Rows that a writer built in one of a table's schemas, as they would be stored in its newest. Like a node, it rounds
     * nothing that a widened column holds, and refuses rows of a dropped column whose name another has taken.
     */
    public RowBatch movedTo(SchemaHistory table) {
        int own = table.schemas().lastIndexOf(schema);
        if (own < 0) {
            throw new IllegalArgumentException("the table never had the columns (" + schema + ")");
        }
        if (schema.equals(table.current())) {
            return this;
        }
        table.replacedName(own).ifPresent(name -> {
            throw new TidewaterException(
                    ErrorCode.SCHEMA_CONFLICT,
                    "column " + Lexer.show(name)
                            + " was dropped after these rows were made, and another column now has its name");
        });
        return asGivenIn(table.current());
    }

    /** As {@link #project}, but a float that becomes a double gets back the digits that it was given with. */
    RowBatch asGivenIn(Schema later) {
        return new RowBatch(
                later, rowCount, Projection.AS_GIVEN.apply(schema.fields(), columns, later.fields(), rowCount));
    }

    private static boolean hasRounded(List<Column> columns) {
        for (Column column : columns) {
            if ((column instanceof Column.Floats floats && floats.unrounded() != null)
                    || (column instanceof Column.Repeated repeated && hasRounded(repeated.children()))
                    || (column instanceof Column.Structs structs && hasRounded(structs.children()))) {
                return true;
            }
        }
        return false;
    }

    /** Roughly what the rows take in memory. */
    public long sizeBytes() {
        return sizeBytes(columns);
    }

    private static long sizeBytes(List<Column> columns) {
        long total = 0;
        for (Column column : columns) {
            boolean wide = column instanceof Column.Longs || column instanceof Column.Doubles;
            total += column.size() * (wide ? 9L : 5L);
            if (column instanceof Column.Bytes bytes) {
                total += bytes.offsets()[bytes.size()];
            } else if (column instanceof Column.Repeated repeated) {
                total += sizeBytes(repeated.children());
            } else if (column instanceof Column.Structs structs) {
                total += sizeBytes(structs.children());
            }
        }
        return total;
    }

    /** Batches are equal if they have the same schema and, bit for bit, the same values. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof RowBatch batch
                && schema.equals(batch.schema)
                && Arrays.equals(BatchCodec.encode(this), BatchCodec.encode(batch));
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(BatchCodec.encode(this));
    }

    @Override
    public String toString() {
        return rowCount + " rows of (" + schema + "), starting "
                + slice(0, Math.min(rowCount, 10)).rows();
    }
}
