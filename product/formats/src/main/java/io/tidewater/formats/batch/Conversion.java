package io.tidewater.formats.batch;

import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.rows.Column;
import io.tidewater.api.rows.ColumnBuilder;
import io.tidewater.api.rows.ColumnNames;
import io.tidewater.api.rows.Rounding;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.rows.ValueRules;
import io.tidewater.api.rows.Values;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.api.schema.Type.Kind;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Fits rows of any schema to a table's, by column name. Missing optional columns are null and unknown ones are refused.
 * {@link ValueRules} converts each value.
 */
public final class Conversion {

    private final Budget budget;
    private final boolean declared;
    private final Rounding rounding;

    private Conversion(Budget budget, boolean declared, Rounding rounding) {
        this.budget = budget;
        this.rounding = rounding;
        this.declared = declared;
    }

    /** A valid batch of the target schema, or a failure that names row, column and reason. */
    public static RowBatch byName(RowBatch batch, Schema target) {
        return byName(batch, target, new Budget(), true, Rounding.USUAL);
    }

    /**
     * The same, paying for the columns that it makes from the budget.
     *
     * @param declared whether the rows' author chose their types, unlike a client that packs a program's objects
     */
    public static RowBatch byName(RowBatch batch, Schema target, Budget budget, boolean declared, Rounding rounding) {
        RowBatch converted = new Conversion(budget, declared, rounding).fit(batch, target);
        BatchCodec.checkValues(converted);
        return converted;
    }

    /** The same for declared rows, and a caller that validates the batch itself, since values that keep their type are not looked at. */
    public static RowBatch unchecked(RowBatch given, Schema target, Budget budget, Rounding rounding) {
        return new Conversion(budget, true, rounding).fit(given, target);
    }

    private RowBatch fit(RowBatch given, Schema target) {
        RowBatch batch = UnnamedIndex.without(given, target);
        List<Column> columns =
                byName(batch.schema().fields(), batch.columns(), target.fields(), batch.rowCount(), null);
        return new RowBatch(target, batch.rowCount(), columns);
    }

    private List<Column> byName(
            List<Field> source, List<Column> columns, List<Field> target, int size, @Nullable Column parent) {
        int[] positions = new ColumnNames(target)
                .positionsIn(source.stream().map(Field::name).toList());
        List<Column> converted = new ArrayList<>(target.size());
        for (int i = 0; i < positions.length; i++) {
            int at = positions[i];
            Field field = target.get(i);
            converted.add(at < 0 ? nulls(field, size) : field(source.get(at).type(), columns.get(at), field));
        }
        // Afterwards, so that one row's null does not hide a column that is of the wrong kind in every row.
        for (int i = 0; i < positions.length; i++) {
            checkRequired(converted.get(i), target.get(i), parent);
        }
        return converted;
    }

    private static void checkRequired(Column column, Field field, @Nullable Column parent) {
        for (int i = 0; field.required() && column.nulls() != null && i < column.size(); i++) {
            if (column.isNull(i) && (parent == null || !parent.isNull(i))) {
                throw BadRowException.nullInRequired().atRow(i).within(field.name());
            }
        }
    }

    private Column field(Type from, Column column, Field target) {
        try {
            int nulls = 0;
            while (nulls < column.size() && column.isNull(nulls)) {
                nulls++;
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
        if (column instanceof Column.Repeated repeated && from.kind() == to.kind()) {
            return repeated(from, repeated, to);
        }
        // These keep their bits, and the batch's last check covers their values.
        if (from.equals(to)
                || (from.kind() == Kind.STRING && to.kind() == Kind.BINARY)
                || (from.kind() == Kind.BINARY && to.kind() == Kind.STRING)
                || (from.kind() == Kind.TIMESTAMP && to.kind() == Kind.TIMESTAMPTZ)) {
            return column;
        }
        boolean taken = ValueRules.takes(to.kind(), from.kind());
        if (!taken && from.isNested()) {
            throw mismatch(from, to);
        }
        ColumnBuilder out = new ColumnBuilder(target, rounding);
        budget.spendSlots(slotsIn(column) * Math.max(Budget.slotsPerNull(to), Budget.widestItem(to)));
        for (int i = 0; i < column.size(); i++) {
            try {
                if (column.isNull(i)) {
                    out.appendNull();
                } else {
                    out.append(unlessACode(Values.getPresent(from, column, i), to));
                }
            } catch (BadRowException e) {
                throw taken ? e.atRow(i) : mismatch(from, to);
            }
        }
        return out.build();
    }

    private Object unlessACode(Object value, Type to) {
        return declared ? ValueRules.unlessACode(value, to) : value;
    }

    private static long slotsIn(Column column) {
        List<Column> children = switch (column) {
            case Column.Repeated repeated -> repeated.children();
            case Column.Structs structs -> structs.children();
            default -> List.of();
        };
        return column.size() + children.stream().mapToLong(Conversion::slotsIn).sum();
    }

    private Column repeated(Type from, Column.Repeated column, Type to) {
        try {
            List<Column> converted = new ArrayList<>();
            for (int i = 0; i < to.children().size(); i++) {
                Field part = to.children().get(i);
                converted.add(
                        field(from.children().get(i).type(), column.children().get(i), part));
                checkRequired(converted.get(i), part, null);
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
