package io.tidewater.flink;

import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.schema.Type;
import io.tidewater.engine.Input;
import io.tidewater.engine.Input.Copier;
import io.tidewater.engine.Input.Getter;
import io.tidewater.engine.Input.Member;
import io.tidewater.engine.Rows;
import io.tidewater.engine.TypedRows;
import java.time.LocalDate;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.flink.table.data.ArrayData;
import org.apache.flink.table.data.DecimalData;
import org.apache.flink.table.data.MapData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.StringData;
import org.apache.flink.table.data.TimestampData;
import org.apache.flink.table.types.logical.DecimalType;
import org.apache.flink.table.types.logical.LogicalType;
import org.apache.flink.table.types.logical.RowType;

/** Reads the rows of Flink SQL. A holder is a {@link RowData} or an {@link ArrayData}, which have no interface in common. */
final class FlinkRows implements Input.Holders<Object> {
    private FlinkRows() {}

    static Rows.Factory<Object> of(RowType row) {
        return TypedRows.factory(new FlinkRows(), members(row));
    }

    @Override
    public boolean isNull(Object holder, int position) {
        return holder instanceof RowData row ? row.isNullAt(position) : ((ArrayData) holder).isNullAt(position);
    }

    @Override
    public int size(Object array) {
        return ((ArrayData) array).size();
    }

    private static List<Member<Object>> members(RowType row) {
        return IntStream.range(0, row.getFieldCount())
                .mapToObj(at -> Member.of(row.getFieldNames().get(at), at, () -> member(row.getTypeAt(at), at)))
                .toList();
    }

    private static Input<Object> member(LogicalType type, int position) {
        RowData.FieldGetter getter = RowData.createFieldGetter(type, position);
        return input(type, (row, at) -> getter.getFieldOrNull((RowData) row));
    }

    private static Input<Object> element(LogicalType type) {
        ArrayData.ElementGetter getter = ArrayData.createElementGetter(type);
        return input(type, (array, at) -> getter.getElementOrNull((ArrayData) array, at));
    }

    private static Input<Object> input(LogicalType type, Getter<Object, Object> own) {
        List<LogicalType> children = type.getChildren();
        return switch (type.getTypeRoot()) {
            case ARRAY -> new Input.ListOf<>(element(children.get(0)), own);
            case MAP ->
                new Input.MapOf<>(
                        element(children.get(0)),
                        element(children.get(1)),
                        (holder, at) -> ((MapData) own.get(holder, at)).keyArray(),
                        (holder, at) -> ((MapData) own.get(holder, at)).valueArray());
            case ROW -> new Input.Struct<>(members((RowType) type), own);
            case BOOLEAN ->
                exact(Type.BOOLEAN, own, (holder, at, column) -> column.appendBoolean((Boolean) own.get(holder, at)));
            case TINYINT, SMALLINT -> converted(Type.INT, own, value -> ((Number) value).intValue());
            case INTEGER ->
                exact(Type.INT, own, (holder, at, column) -> column.appendInt((Integer) own.get(holder, at)));
            case BIGINT -> exact(Type.LONG, own, (holder, at, column) -> column.appendLong((Long) own.get(holder, at)));
            case FLOAT ->
                exact(Type.FLOAT, own, (holder, at, column) -> column.appendFloat((Float) own.get(holder, at)));
            case DOUBLE ->
                exact(Type.DOUBLE, own, (holder, at, column) -> column.appendDouble((Double) own.get(holder, at)));
            case DECIMAL ->
                converted(
                        Type.decimal(((DecimalType) type).getPrecision(), ((DecimalType) type).getScale()),
                        own,
                        value -> ((DecimalData) value).toBigDecimal());
            case DATE -> converted(Type.DATE, own, value -> LocalDate.ofEpochDay((Integer) value));
            case TIMESTAMP_WITHOUT_TIME_ZONE ->
                converted(Type.TIMESTAMP, own, value -> inMicros(value).toLocalDateTime());
            case TIMESTAMP_WITH_LOCAL_TIME_ZONE ->
                converted(Type.TIMESTAMPTZ, own, value -> inMicros(value).toInstant());
            case CHAR, VARCHAR ->
                exact(
                        Type.STRING,
                        (holder, at) -> own.get(holder, at).toString(),
                        (holder, at, column) -> column.appendBytes(((StringData) own.get(holder, at)).toBytes()));
            case BINARY, VARBINARY -> converted(Type.BINARY, own, value -> value);
            default -> throw Input.unsupported(type.asSummaryString());
        };
    }

    /** A job of Flink SQL asks to have nanoseconds cut by a cast. */
    private static TimestampData inMicros(Object value) {
        var time = (TimestampData) value;
        if (time.getNanoOfMillisecond() % 1_000 != 0) {
            throw new BadRowException(time + " has nanoseconds, which no column holds, so cast it to a precision of 6");
        }
        return time;
    }

    private static Input<Object> exact(Type type, Getter<Object, Object> value, Copier<Object> copier) {
        return new Input.Scalar<>(type, value, copier);
    }

    private static Input<Object> converted(Type type, Getter<Object, Object> own, Function<Object, Object> convert) {
        return new Input.Scalar<>(type, (holder, at) -> convert.apply(own.get(holder, at)), null);
    }
}
