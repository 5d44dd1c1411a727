package io.tidewater.api.rows;

import com.fasterxml.jackson.core.io.NumberInput;
import com.fasterxml.jackson.core.io.NumberOutput;
import io.tidewater.api.schema.Lexer;
import io.tidewater.api.schema.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.CharBuffer;

/** Fits numbers to columns. Only a float or double column rounds, and nothing overflows. */
final class Numbers {
    /** Any decimal number of this many digits comes back unchanged from the type. */
    private static final int FLOAT_DIGITS = 6;

    private static final int DOUBLE_DIGITS = 15;

    private static final int LONGEST_SHORTEST = 25;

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

    /**
     * The number as a double that rounds to its nearest float. The nearest double can lie exactly between two floats when
     * the number does not, and then it is the next one on the number's side.
     */
    static double forFloat(Number number) {
        float value = number.floatValue();
        if (Float.isInfinite(value) && Double.isFinite(toDouble(number))) {
            throw doesNotFit(number, Type.FLOAT);
        }
        double nearest = number.doubleValue();
        return (float) nearest == value ? nearest : Math.nextAfter(nearest, value);
    }

    static double toDouble(Number number) {
        double value = number.doubleValue();
        if (Double.isInfinite(value) && !isFloating(number)) {
            throw doesNotFit(number, Type.DOUBLE);
        }
        return value;
    }

    /**
     * The same for a value that is to be stored. A long whole number is probably an id, which rounding would turn into
     * another, and the column may have been made a double for values that came before it.
     */
    static double forDouble(Number number) {
        double value = toDouble(number);
        if (mayBeRoundedWhole(value) && !isFloating(number)) {
            BigDecimal given = toDecimal(number);
            if (given.scale() >= 0 && given.stripTrailingZeros().scale() <= 0 && !isPrintedDouble(given)) {
                throw doesNotFit(number, Type.DOUBLE)
                        .withHint("it would be rounded: use a long or decimal column, or round it first");
            }
        }
        return value;
    }

    /** For a double that writers brought. {@code given} is the number or its text, and {@code read} what that was read as. */
    static void refuseIfRounded(Object given, Number read) {
        if (given instanceof Double || given instanceof Float || !Double.isFinite(read.doubleValue())) {
            return;
        }
        BigDecimal digits = new BigDecimal(given.toString());
        if (!isPrintedDouble(digits) && !isPrintedDouble(digits.stripTrailingZeros())) {
            throw doesNotFit(given, Type.DOUBLE)
                    .withHint("it would be rounded, and a column that the table gained keeps every digit:"
                            + " round it first, or put such values in a decimal column");
        }
    }

    /** A quick proof that a double keeps every digit of the characters that it was read from. */
    static boolean isSpeltBy(double value, char[] text, int from, int to) {
        return (to - from <= DOUBLE_DIGITS && Math.abs(value) >= Double.MIN_NORMAL)
                || NumberOutput.toString(value, true).contentEquals(CharBuffer.wrap(text, from, to - from));
    }

    /** Whether a plain number is the shortest text of some double, which is how most programs print one. */
    static boolean isShortestOfADouble(char[] text, int from, int to) {
        return to - from <= LONGEST_SHORTEST
                && isSpeltBy(NumberInput.parseDouble(text, from, to - from, true), text, from, to);
    }

    static boolean mayBeRoundedWhole(double value) {
        return Math.abs(value) >= 0x1p53;
    }

    /** Whether it is a double's shortest digits, or that double rounded to as many digits as it has, as by {@code %.17g}. */
    static boolean isPrintedDouble(BigDecimal number) {
        double nearest = number.doubleValue();
        if (!Double.isFinite(nearest)) {
            return false;
        }
        if (toDecimal(nearest).compareTo(number) == 0) {
            return true;
        }
        BigDecimal error = new BigDecimal(nearest).subtract(number).abs();
        return error.add(error).compareTo(number.ulp()) <= 0;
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
            BigDecimal value = meant(number, type).stripTrailingZeros();
            long wholeDigits = value.signum() == 0 ? 0 : (long) value.precision() - value.scale();
            if (value.scale() > type.scale() || wholeDigits > type.precision() - type.scale()) {
                throw doesNotFit(number, type);
            }
            return value.setScale(type.scale()).unscaledValue();
        } catch (ArithmeticException | NumberFormatException e) {
            throw doesNotFit(number, type);
        }
    }

    /**
     * A float or double stands for its exact value, as in a long column. A fraction stands for its shortest digits, as
     * 19.99 does, if they are so few that the type keeps any such number, or if the column cannot hold the exact value.
     */
    private static BigDecimal meant(Number number, Type.Decimal type) {
        BigDecimal spelt = toDecimal(number);
        if (!isFloating(number)) {
            return spelt;
        }
        var exact = new BigDecimal(number.doubleValue());
        boolean few =
                spelt.stripTrailingZeros().precision() <= (number instanceof Float ? FLOAT_DIGITS : DOUBLE_DIGITS);
        return exact.scale() > 0 && (few || exact.scale() > type.scale()) ? spelt : exact;
    }

    /** The JDK's own text of a float or double is not always the shortest before version 19. */
    static BigDecimal toDecimal(Number number) {
        if (number instanceof Double value) {
            return new BigDecimal(NumberOutput.toString(value.doubleValue(), true));
        } else if (number instanceof Float value) {
            return new BigDecimal(NumberOutput.toString(value.floatValue(), true));
        }
        return number instanceof BigDecimal decimal ? decimal : new BigDecimal(number.toString());
    }

    static boolean isFloating(Number number) {
        return number instanceof Double || number instanceof Float;
    }

    static BadRowException doesNotFit(Object value, Type type) {
        return new BadRowException(Lexer.show(value.toString()) + " does not fit in " + type);
    }
}
