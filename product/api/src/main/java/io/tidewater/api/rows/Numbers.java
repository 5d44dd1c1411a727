package io.tidewater.api.rows;

import io.tidewater.api.schema.Lexer;
import io.tidewater.api.schema.Type;
import java.math.BigDecimal;
import java.math.BigInteger;

/** Fits numbers to columns. Only a float or double column rounds, and nothing overflows. */
final class Numbers {
    private Numbers() {}

    static int toInt(Number number) {
        long value = toLong(number, Type.INT);
        if (value != (int) value) {
            throw doesNotFit(number, Type.INT);
        }
        return (int) value;
    }

    static long toLong(Number number) {
        return toLong(number, Type.LONG);
    }

    private static long toLong(Number number, Type type) {
        if (number instanceof Long || number instanceof Integer) {
            return number.longValue();
        }
        try {
            return (isFloating(number) ? new BigDecimal(number.doubleValue()) : toDecimal(number)).longValueExact();
        } catch (ArithmeticException | NumberFormatException e) {
            throw doesNotFit(number, type);
        }
    }

    static float toFloat(Number number) {
        float value = number.floatValue();
        if (Float.isInfinite(value) && Double.isFinite(toDouble(number))) {
            throw doesNotFit(number, Type.FLOAT);
        }
        return value;
    }

    static double toDouble(Number number) {
        double value = number.doubleValue();
        if (Double.isInfinite(value) && !isFloating(number)) {
            throw doesNotFit(number, Type.DOUBLE);
        }
        return value;
    }

    static void appendDecimal(ColumnBuilder column, Number number) {
        Type.Decimal type = (Type.Decimal) column.field().type();
        BigInteger unscaled = unscaled(number, type);
        if (type.fitsLong()) {
            column.appendLong(unscaled.longValue());
            return;
        }
        byte[] shortest = unscaled.toByteArray();
        column.appendBytes(Layout.signExtended(shortest, 0, shortest.length));
    }

    private static BigInteger unscaled(Number number, Type.Decimal type) {
        try {
            // The digits are counted before scaling, which would spell out every zero of 1e999999999.
            BigDecimal value = toDecimal(number).stripTrailingZeros();
            long wholeDigits = value.signum() == 0 ? 0 : (long) value.precision() - value.scale();
            if (value.scale() > type.scale() || wholeDigits > type.precision() - type.scale()) {
                throw doesNotFit(number, type);
            }
            return value.setScale(type.scale()).unscaledValue();
        } catch (ArithmeticException | NumberFormatException e) {
            throw doesNotFit(number, type);
        }
    }

    static BigDecimal toDecimal(Number number) {
        return number instanceof BigDecimal decimal ? decimal : new BigDecimal(number.toString());
    }

    private static boolean isFloating(Number number) {
        return number instanceof Double || number instanceof Float;
    }

    static BadRowException doesNotFit(Object value, Type type) {
        return new BadRowException(Lexer.show(value.toString()) + " does not fit in " + type);
    }
}
