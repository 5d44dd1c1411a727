package io.tidewater.formats.batch;

import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.rows.Column;
import io.tidewater.api.rows.ColumnBuilder;
import io.tidewater.api.rows.Layout;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.rows.ValueText;
import io.tidewater.api.rows.Values;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.api.schema.Type.Kind;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Fits rows of any schema to a table's, by column name. Missing optional columns are null and unknown ones are refused.
 * A value changes type if it fits: a number to any numeric type, a date or time to another, and text to what it spells.
 */
public final class Conversion {
    private static final Set<Kind> NUMBERS = EnumSet.of(Kind.INT, Kind.LONG, Kind.FLOAT, Kind.DOUBLE, Kind.DECIMAL);
    private static final Set<Kind> TIMES = EnumSet.of(Kind.DATE, Kind.TIMESTAMP, Kind.TIMESTAMPTZ);
    private static final Set<Kind> BYTES = EnumSet.of(Kind.STRING, Kind.BINARY);

    private final Budget budget;

    private Conversion(Budget budget) {
        this.budget = budget;
    }

    /** A valid batch of the target schema, or a failure that names row, column and reason. */
    public static RowBatch byName(RowBatch batch, Schema target) {
        return byName(batch, target, new Budget());
    }

    /** The same, paying for the columns that it makes from the budget. */
    public static RowBatch byName(RowBatch batch, Schema target, Budget budget) {
        List<Column> columns = new Conversion(budget)
                .byName(batch.schema().fields(), batch.columns(), target.fields(), batch.rowCount(), null);
        RowBatch converted = new RowBatch(target, batch.rowCount(), columns);
        BatchCodec.checkValues(converted);
        return converted;
    }

    private List<Column> byName(
            List<Field> source, List<Column> columns, List<Field> target, int size, @Nullable Column parent) {
        int[] positions = new ColumnNames(target)
                .positionsIn(source.stream().map(Field::name).toList());
        List<Column> converted = new ArrayList<>(target.size());
        for (int i = 0; i < positions.length; i++) {
            int at = positions[i];
            Field field = target.get(i);
            converted.add(at < 0 ? nulls(field, size) : field(source.get(at).type(), columns.get(at), field, parent));
        }
        return converted;
    }

    private Column field(Type from, Column column, Field target, @Nullable Column parent) {
        try {
            int nulls = 0;
            for (int i = 0; column.nulls() != null && i < column.size(); i++) {
                if (column.isNull(i) && target.required() && (parent == null || !parent.isNull(i))) {
                    throw BadRowException.nullInRequired().atRow(i);
                }
                nulls += column.isNull(i) ? 1 : 0;
            }
            // A library that sees only nulls cannot know the type, so any will do.
            return nulls == column.size() ? nulls(target, nulls) : convert(from, column, target);
        } catch (BadRowException e) {
            throw e.within(target.name());
        }
    }

    private Column nulls(Field field, int count) {
        ColumnBuilder column = new ColumnBuilder(field);
        budget.appendNulls(column, count);
        return column.build();
    }

    private Column convert(Type from, Column column, Field target) {
        Type to = target.type();
        if (column instanceof Column.Structs structs && to.kind() == Kind.STRUCT) {
            return new Column.Structs(
                    byName(from.children(), structs.children(), to.children(), column.size(), column), column.nulls());
        }
        if (column instanceof Column.Repeated repeated && Layout.of(to) == Layout.REPEATED) {
            return repeated(from, repeated, to);
        }
        if (from.equals(to)
                || (BYTES.contains(from.kind()) && BYTES.contains(to.kind()))
                || (from.kind() == Kind.TIMESTAMP && to.kind() == Kind.TIMESTAMPTZ)) {
            return column;
        }
        ColumnBuilder out = new ColumnBuilder(target);
        IntConsumer appendSlot = slotConverter(from, column, out);
        budget.spendSlots(column.size());
        for (int i = 0; i < column.size(); i++) {
            try {
                if (column.isNull(i)) {
                    out.appendNull();
                } else {
                    appendSlot.accept(i);
                }
            } catch (BadRowException e) {
                throw e.atRow(i);
            }
        }
        return out.build();
    }

    private static IntConsumer slotConverter(Type from, Column column, ColumnBuilder out) {
        Type to = out.field().type();
        if (NUMBERS.contains(from.kind()) && NUMBERS.contains(to.kind())) {
            return i -> out.append(Values.get(from, column, i));
        }
        if ((from.kind() == Kind.STRING && !to.isNested())
                || (from.kind() == Kind.UUID && to.kind() == Kind.STRING)
                || (TIMES.contains(from.kind()) && TIMES.contains(to.kind()))) {
            return i -> out.append(ValueText.parse(to, ValueText.format(from, column, i)));
        }
        if (from.kind() == Kind.BINARY && to.kind() == Kind.UUID && column instanceof Column.Bytes bytes) {
            return i -> {
                if (bytes.length(i) != Layout.WIDE_BYTES) {
                    throw new BadRowException("a uuid has 16 bytes, not " + bytes.length(i));
                }
                out.appendRange(bytes, i, i + 1);
            };
        }
        throw mismatch(from, to);
    }

    private Column repeated(Type from, Column.Repeated column, Type to) {
        List<Field> fields = from.children();
        List<Column> children = column.children();
        if (to.kind() == Kind.MAP && children.size() == 1 && children.get(0) instanceof Column.Structs entries) {
            // Polars has no maps, and holds them as lists of key-value structs.
            fields = fields.get(0).type().children();
            children = entries.children();
        }
        if (children.size() != to.children().size()) {
            throw mismatch(from, to);
        }
        try {
            List<Column> converted = new ArrayList<>();
            for (int i = 0; i < children.size(); i++) {
                converted.add(field(
                        fields.get(i).type(), children.get(i), to.children().get(i), null));
            }
            return new Column.Repeated(column.offsets(), converted, column.nulls());
        } catch (BadRowException e) {
            int owner = 0;
            while (column.offsets()[owner + 1] <= e.row()) {
                owner++;
            }
            throw e.row() < 0 ? e : e.atRow(owner);
        }
    }

    private static BadRowException mismatch(Type from, Type to) {
        return new BadRowException("the input has " + from + ", and the table has " + to);
    }
}
