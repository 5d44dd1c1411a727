package io.tidewater.spark;

import io.tidewater.api.rows.Times;
import io.tidewater.api.schema.Type;
import io.tidewater.engine.Input;
import io.tidewater.engine.Input.Copier;
import io.tidewater.engine.Input.Getter;
import io.tidewater.engine.Input.Member;
import io.tidewater.engine.Rows;
import io.tidewater.engine.TypedRows;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.spark.sql.catalyst.expressions.SpecializedGetters;
import org.apache.spark.sql.catalyst.util.ArrayData;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.BinaryType;
import org.apache.spark.sql.types.BooleanType;
import org.apache.spark.sql.types.ByteType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DateType;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.DoubleType;
import org.apache.spark.sql.types.FloatType;
import org.apache.spark.sql.types.IntegerType;
import org.apache.spark.sql.types.LongType;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.NullType;
import org.apache.spark.sql.types.ShortType;
import org.apache.spark.sql.types.StringType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.types.TimestampNTZType;
import org.apache.spark.sql.types.TimestampType;
import org.apache.spark.unsafe.types.UTF8String;
import org.jspecify.annotations.Nullable;

/** Reads Spark's own rows. */
final class SparkRows implements Input.Holders<SpecializedGetters> {
    private static final Copier<SpecializedGetters> INTS = (row, at, column) -> column.appendInt(row.getInt(at));
    private static final Copier<SpecializedGetters> LONGS = (row, at, column) -> column.appendLong(row.getLong(at));

    private SparkRows() {}

    static Rows.Factory<SpecializedGetters> of(StructType schema) {
        return TypedRows.factory(new SparkRows(), members(schema));
    }

    @Override
    public boolean isNull(SpecializedGetters holder, int position) {
        return holder.isNullAt(position);
    }

    @Override
    public int size(SpecializedGetters array) {
        return ((ArrayData) array).numElements();
    }

    /** A bare null has no type, and is the same as a column that is left out. */
    private static List<Member<SpecializedGetters>> members(StructType struct) {
        StructField[] fields = struct.fields();
        return IntStream.range(0, fields.length)
                .filter(at -> !(fields[at].dataType() instanceof NullType))
                .mapToObj(at -> Member.of(fields[at].name(), at, () -> input(fields[at].dataType())))
                .toList();
    }

    private static Input<SpecializedGetters> input(DataType type) {
        if (type instanceof ArrayType array) {
            return new Input.ListOf<>(input(array.elementType()), SpecializedGetters::getArray);
        } else if (type instanceof MapType map) {
            return new Input.MapOf<>(
                    input(map.keyType()),
                    input(map.valueType()),
                    (row, at) -> row.getMap(at).keyArray(),
                    (row, at) -> row.getMap(at).valueArray());
        } else if (type instanceof StructType struct) {
            int size = struct.fields().length;
            return new Input.Struct<>(members(struct), (row, at) -> row.getStruct(at, size));
        } else if (type instanceof BooleanType) {
            return scalar(
                    Type.BOOLEAN,
                    SpecializedGetters::getBoolean,
                    (row, at, column) -> column.appendBoolean(row.getBoolean(at)));
        } else if (type instanceof ByteType) {
            return scalar(Type.INT, (row, at) -> (int) row.getByte(at), null);
        } else if (type instanceof ShortType) {
            return scalar(Type.INT, (row, at) -> (int) row.getShort(at), null);
        } else if (type instanceof IntegerType) {
            return scalar(Type.INT, SpecializedGetters::getInt, INTS);
        } else if (type instanceof LongType) {
            return scalar(Type.LONG, SpecializedGetters::getLong, LONGS);
        } else if (type instanceof FloatType) {
            return scalar(
                    Type.FLOAT,
                    SpecializedGetters::getFloat,
                    (row, at, column) -> column.appendFloat(row.getFloat(at)));
        } else if (type instanceof DoubleType) {
            return scalar(
                    Type.DOUBLE,
                    SpecializedGetters::getDouble,
                    (row, at, column) -> column.appendDouble(row.getDouble(at)));
        } else if (type instanceof DecimalType decimal && decimal.scale() >= 0) {
            return decimal(Type.decimal(decimal.precision(), decimal.scale()));
        } else if (type instanceof DateType) {
            return scalar(Type.DATE, (row, at) -> LocalDate.ofEpochDay(row.getInt(at)), INTS);
        } else if (type instanceof TimestampNTZType) {
            return scalar(
                    Type.TIMESTAMP,
                    (row, at) -> LocalDateTime.ofInstant(Times.instant(row.getLong(at)), ZoneOffset.UTC),
                    LONGS);
        } else if (type instanceof TimestampType) {
            return scalar(Type.TIMESTAMPTZ, (row, at) -> Times.instant(row.getLong(at)), LONGS);
        } else if (type instanceof StringType || type instanceof NullType) {
            return scalar(
                    Type.STRING,
                    (row, at) -> textOrBytes(row.getUTF8String(at)),
                    (row, at, column) ->
                            column.appendBytes(row.getUTF8String(at).getBytes()));
        } else if (type instanceof BinaryType) {
            return scalar(Type.BINARY, SpecializedGetters::getBinary, null);
        }
        throw Input.unsupported(type.simpleString());
    }

    /** Spark's text may hold any bytes, which decoding would change. */
    private static Object textOrBytes(UTF8String text) {
        return text.isValid() ? text.toString() : text.getBytes();
    }

    private static Input<SpecializedGetters> decimal(Type.Decimal type) {
        int precision = type.precision();
        int scale = type.scale();
        Copier<SpecializedGetters> unscaled = (row, at, column) ->
                column.appendLong(row.getDecimal(at, precision, scale).toUnscaledLong());
        return scalar(
                type,
                (row, at) -> row.getDecimal(at, precision, scale).toJavaBigDecimal(),
                type.fitsLong() ? unscaled : null);
    }

    private static Input<SpecializedGetters> scalar(
            Type type, Getter<SpecializedGetters, Object> value, @Nullable Copier<SpecializedGetters> exact) {
        return new Input.Scalar<>(type, value, exact);
    }
}
