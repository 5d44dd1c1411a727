package io.tidewater.api.rows;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Carries columns from one version of a schema to another. Columns that do not change are shared, not copied. */
final class Projection {
    static final Projection PLAIN = new Projection(false);

    /** Also rounds doubles to floats, and gives floats back the digits that they lost to rounding. */
    static final Projection AS_GIVEN = new Projection(true);

    private final boolean asGiven;

    private Projection(boolean asGiven) {
        this.asGiven = asGiven;
    }

    List<Column> apply(List<Field> source, List<Column> columns, List<Field> target, int size) {
        Map<Integer, Integer> positions = new HashMap<>();
        for (int i = 0; i < source.size(); i++) {
            positions.put(source.get(i).id(), i);
        }
        List<Column> projected = new ArrayList<>(target.size());
        for (Field field : target) {
            Integer at = positions.get(field.id());
            try {
                projected.add(
                        at == null ? nulls(field, size) : convert(source.get(at).type(), columns.get(at), field));
            } catch (BadRowException e) {
                throw e.within(field.name());
            }
        }
        return projected;
    }

    private static Column nulls(Field field, int size) {
        ColumnBuilder column = new ColumnBuilder(field);
        column.reserve(size);
        for (int i = 0; i < size; i++) {
            column.appendNull();
        }
        return column.build();
    }

    private Column convert(Type from, Column column, Field target) {
        Type to = target.type();
        if (from.equals(to)) {
            return column;
        }
        if (from.kind() == to.kind() && column instanceof Column.Structs structs) {
            return new Column.Structs(
                    apply(from.children(), structs.children(), to.children(), column.size()), column.nulls());
        }
        if (from.kind() == to.kind() && column instanceof Column.Repeated repeated) {
            int size = repeated.children().get(0).size();
            return new Column.Repeated(
                    repeated.offsets(),
                    apply(from.children(), repeated.children(), to.children(), size),
                    column.nulls());
        }
        if (asGiven && column instanceof Column.Doubles doubles && to.equals(Type.FLOAT)) {
            return round(doubles);
        }
        if (!from.widensTo(to)) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, "cannot read " + from + " values as " + target);
        }
        return Layout.of(from) == Layout.of(to) ? column : widen(from, column, target);
    }

    private static Column round(Column.Doubles doubles) {
        float[] floats = new float[doubles.size()];
        for (int i = 0; i < floats.length; i++) {
            floats[i] = (float) doubles.values()[i];
            if (Float.isInfinite(floats[i]) && Double.isFinite(doubles.values()[i])) {
                throw Numbers.doesNotFit(doubles.values()[i], Type.FLOAT);
            }
        }
        return new Column.Floats(floats, doubles.nulls());
    }

    private Column widen(Type from, Column column, Field target) {
        ColumnBuilder wider = new ColumnBuilder(target);
        wider.reserve(column.size());
        for (int i = 0; i < column.size(); i++) {
            if (column.isNull(i)) {
                wider.appendNull();
            } else if (column instanceof Column.Ints ints) {
                wider.appendLong(ints.values()[i]);
            } else if (column instanceof Column.Floats floats) {
                wider.appendDouble(asGiven ? floats.asDouble(i) : floats.values()[i]);
            } else {
                wider.append(Values.get(from, column, i));
            }
        }
        return wider.build();
    }
}
