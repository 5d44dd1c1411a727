package io.tidewater.api.rows;

import io.tidewater.api.schema.Type;
import java.util.Arrays;

/**
 * Compares a slot of one column with a slot of another, neither null. Text and bytes sort as unsigned bytes. As in
 * Spark and DuckDB, the two zeros are equal, and NaN equals itself and is above every number.
 */
public interface ValueOrder {
    int compare(int left, int right);

    /** The order between two columns of one primitive type. */
    static ValueOrder of(Type type, Column left, Column right) {
        if (left instanceof Column.Longs a && right instanceof Column.Longs b) {
            return (i, j) -> Long.compare(a.values()[i], b.values()[j]);
        }
        if (left instanceof Column.Ints a && right instanceof Column.Ints b) {
            return (i, j) -> Integer.compare(a.values()[i], b.values()[j]);
        }
        if (left instanceof Column.Doubles a && right instanceof Column.Doubles b) {
            return (i, j) -> Double.compare(a.values()[i] + 0.0, b.values()[j] + 0.0);
        }
        if (left instanceof Column.Floats a && right instanceof Column.Floats b) {
            return (i, j) -> Float.compare(a.values()[i] + 0.0f, b.values()[j] + 0.0f);
        }
        if (left instanceof Column.Booleans a && right instanceof Column.Booleans b) {
            return (i, j) -> Boolean.compare(a.values()[i], b.values()[j]);
        }
        Column.Bytes a = (Column.Bytes) left;
        Column.Bytes b = (Column.Bytes) right;
        ValueOrder unsigned = (i, j) -> Arrays.compareUnsigned(
                a.data(), a.offsets()[i], a.offsets()[i + 1], b.data(), b.offsets()[j], b.offsets()[j + 1]);
        if (type.kind() != Type.Kind.DECIMAL) {
            return unsigned;
        }
        return (i, j) -> {
            int bySign = Byte.compare(a.data()[a.offsets()[i]], b.data()[b.offsets()[j]]);
            return bySign != 0 ? bySign : unsigned.compare(i, j);
        };
    }
}
