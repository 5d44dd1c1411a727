package io.tidewater.api.rows;

import com.fasterxml.jackson.core.io.NumberInput;
import io.tidewater.api.schema.Type;

/**
 * Reads the spellings that programs write, straight from characters and without making an object. It refuses nothing:
 * what it does not take is left to {@link ValueText}, and what it takes has the value that {@link ValueText} gives it.
 */
public final class PlainText {
    /** What the parsers give for a spelling that they do not take. */
    static final long NOT_PLAIN = Long.MIN_VALUE;

    private static final int LONG_DIGITS = 18;
    private static final int LONGEST_FLOATING = 40;
    static final int DATE_LENGTH = "2024-01-31".length();
    private static final int TIME_LENGTH = "2024-01-31 23:59:00".length();
    private static final int DAYS_BEFORE_1970 = 719_468;
    private static final int UUID_LENGTH = 36;
    private static final int MOST_OFFSET_HOURS = 17;

    /** A double has 29 bits more than a float. */
    private static final long HALF_A_FLOAT_STEP = 1L << 28;

    private PlainText() {}

    /** Appends the value of the characters {@code from} up to {@code to}, and says whether it did. */
    public static boolean append(char[] text, int from, int to, ColumnBuilder out) {
        Type type = out.field().type();
        Type.Kind kind = type.kind();
        if (kind == Type.Kind.STRING) {
            return out.appendAscii(text, from, to);
        }
        if (from == to) {
            return false;
        }
        return switch (kind) {
            case LONG -> appendLong(integer(text, from, to), out);
            case INT -> appendInt(integer(text, from, to), out);
            case DECIMAL -> appendDecimal(unscaled(text, from, to, (Type.Decimal) type), out);
            case FLOAT, DOUBLE -> appendFloating(text, from, to, kind, out);
            case DATE -> to - from == DATE_LENGTH && appendInt(day(text, from), out);
            case TIMESTAMP, TIMESTAMPTZ -> appendLong(micros(text, from, to, kind == Type.Kind.TIMESTAMPTZ), out);
            case BOOLEAN -> appendBoolean(text, from, to, out);
            case UUID -> to - from == UUID_LENGTH && appendUuid(text, from, out);
            case STRING, BINARY, LIST, MAP, STRUCT -> false;
        };
    }

    private static boolean appendLong(long value, ColumnBuilder out) {
        if (value != NOT_PLAIN) {
            out.appendLong(value);
        }
        return value != NOT_PLAIN;
    }

    private static boolean appendInt(long value, ColumnBuilder out) {
        if (value == (int) value) {
            out.appendInt((int) value);
        }
        return value == (int) value;
    }

    private static boolean appendDecimal(long unscaled, ColumnBuilder out) {
        if (unscaled == NOT_PLAIN || out.layout() == Layout.LONGS) {
            return appendLong(unscaled, out);
        }
        byte[] wide = new byte[Layout.WIDE_BYTES];
        LittleEndian.putLong(wide, 0, unscaled >> (Long.SIZE - 1));
        LittleEndian.putLong(wide, Long.BYTES, Long.reverseBytes(unscaled));
        out.appendBytes(wide);
        return true;
    }

    /** pandas writes the integers of a column that has a gap as {@code 12.0}. */
    private static long integer(char[] text, int from, int to) {
        boolean negative = text[from] == '-';
        int first = negative ? from + 1 : from;
        int end = to - first > 2 && text[to - 2] == '.' && text[to - 1] == '0' ? to - 2 : to;
        if (end == first || end - first > LONG_DIGITS + 1) {
            return NOT_PLAIN;
        }
        long value = 0;
        for (int at = first; at < end; at++) {
            if (!isDigit(text[at])) {
                return NOT_PLAIN;
            }
            value = 10 * value + (text[at] - '0');
        }
        // Nineteen digits fit in 64 bits, so an overflow shows in the sign.
        return value < 0 ? NOT_PLAIN : negative ? -value : value;
    }

    private static long unscaled(char[] text, int from, int to, Type.Decimal type) {
        int first = text[from] == '-' ? from + 1 : from;
        int point = endOfDigits(text, first, to);
        int fraction = point < to && text[point] == '.' ? point + 1 : point;
        if (point == first
                || endOfDigits(text, fraction, to) < to
                || to - fraction > type.scale()
                || point - first + type.scale() > Math.min(LONG_DIGITS, type.precision())) {
            return NOT_PLAIN;
        }
        long value = 0;
        for (int at = first; at < fraction + type.scale(); at++) {
            if (at < point || at >= fraction) {
                value = 10 * value + (at < to ? text[at] - '0' : 0);
            }
        }
        return first == from ? value : -value;
    }

    private static boolean appendFloating(char[] text, int from, int to, Type.Kind kind, ColumnBuilder out) {
        if (to - from > LONGEST_FLOATING || !isFloating(text, from, to)) {
            return false;
        }
        double value = NumberInput.parseDouble(text, from, to - from, true);
        if (kind == Type.Kind.DOUBLE
                && Double.isFinite(value)
                && !Numbers.mayBeRoundedWhole(value)
                && (!out.keepsEveryDigit() || Numbers.isSpeltBy(value, text, from, to))) {
            out.appendDouble(value);
            return true;
        }
        if (kind == Type.Kind.FLOAT && roundsAsItsText(value)) {
            out.appendRounded(value);
            return true;
        }
        return false;
    }

    /** Rounding twice goes wrong only where the nearest double lies half way between two floats. */
    private static boolean roundsAsItsText(double value) {
        double size = Math.abs(value);
        long droppedBits = Double.doubleToRawLongBits(value) & (2 * HALF_A_FLOAT_STEP - 1);
        return size == 0 || (size >= Float.MIN_NORMAL && size <= Float.MAX_VALUE && droppedBits != HALF_A_FLOAT_STEP);
    }

    /** Digits, perhaps with a fraction and a short exponent. The parser alone would also take {@code 1d} and {@code 0x1p3}. */
    private static boolean isFloating(char[] text, int from, int to) {
        int first = text[from] == '-' ? from + 1 : from;
        int at = endOfDigits(text, first, to);
        if (at == first) {
            return false;
        }
        at = at < to && text[at] == '.' ? endOfDigits(text, at + 1, to) : at;
        if (at == to || (text[at] != 'e' && text[at] != 'E')) {
            return at == to;
        }
        at += at + 1 < to && (text[at + 1] == '-' || text[at + 1] == '+') ? 2 : 1;
        return at < to && to - at <= 3 && endOfDigits(text, at, to) == to;
    }

    static long day(char[] text, int at) {
        int century = twoDigits(text, at);
        int ofCentury = twoDigits(text, at + 2);
        int year = 100 * century + ofCentury;
        int month = twoDigits(text, at + 5);
        int day = twoDigits(text, at + 8);
        if (text[at + 4] != '-' || text[at + 7] != '-' || (century | ofCentury) < 0 || year == 0) {
            return NOT_PLAIN;
        }
        if (month < 1 || month > 12 || day < 1) {
            return NOT_PLAIN;
        }
        int months = 12 * year + month - 1;
        long result = firstDayOf(months) + day - 1;
        return result < firstDayOf(months + 1) ? result : NOT_PLAIN;
    }

    /**
     * The first day of the month that is so many after January of the year 0. The JDK's calendar branches on the month, so a file
     * in order of time would have its reader compiled anew for each month. This counts years from March, and needs no branch.
     */
    private static long firstDayOf(int months) {
        int year = (months - 2) / 12;
        int month = (months - 2) % 12;
        return 365L * year + year / 4 - year / 100 + year / 400 + (153 * month + 2) / 5 - DAYS_BEFORE_1970;
    }

    /** ISO 8601 with seconds, and perhaps a zone if {@code zoned}. */
    static long micros(char[] text, int from, int to, boolean zoned) {
        if (to - from < TIME_LENGTH
                || (text[from + 10] != 'T' && text[from + 10] != ' ')
                || text[from + 13] != ':'
                || text[from + 16] != ':') {
            return NOT_PLAIN;
        }
        long day = day(text, from);
        int hour = twoDigits(text, from + 11);
        int minute = twoDigits(text, from + 14);
        int second = twoDigits(text, from + 17);
        if (day == NOT_PLAIN || (hour | minute | second) < 0 || hour > 23 || minute > 59 || second > 59) {
            return NOT_PLAIN;
        }
        int at = from + TIME_LENGTH;
        long nanos = 0;
        if (at + 1 < to && text[at] == '.' && isDigit(text[at + 1])) {
            at++;
            for (int place = 0; place < 9; place++) {
                nanos = 10 * nanos + (at < to && isDigit(text[at]) ? text[at++] - '0' : 0);
            }
        }
        long offset = at == to ? 0 : zoned ? offsetSeconds(text, at, to) : NOT_PLAIN;
        if (offset == NOT_PLAIN || nanos % 1_000 != 0) {
            return NOT_PLAIN;
        }
        long seconds = hour * 3_600L + minute * 60L + second - offset;
        long micros = day * Times.MICROS_PER_DAY + seconds * Times.MICROS_PER_SECOND + nanos / 1_000;
        return micros < Times.FIRST_MICRO || micros > Times.LAST_MICRO ? NOT_PLAIN : micros;
    }

    /** {@code Z}, {@code +02}, {@code +0200} or {@code +02:00}. */
    private static long offsetSeconds(char[] text, int at, int to) {
        int length = to - at;
        if (length == 1 && text[at] == 'Z') {
            return 0;
        }
        if ((text[at] != '+' && text[at] != '-')
                || !(length == 3 || length == 5 || (length == 6 && text[at + 3] == ':'))) {
            return NOT_PLAIN;
        }
        int hours = twoDigits(text, at + 1);
        int minutes = length == 3 ? 0 : twoDigits(text, to - 2);
        if ((hours | minutes) < 0 || hours > MOST_OFFSET_HOURS || minutes > 59) {
            return NOT_PLAIN;
        }
        return (hours * 3_600L + minutes * 60L) * (text[at] == '-' ? -1 : 1);
    }

    private static boolean appendBoolean(char[] text, int from, int to, ColumnBuilder out) {
        String word = to - from == "true".length() ? "true" : "false";
        if (to - from != word.length()) {
            return false;
        }
        for (int i = 0; i < word.length(); i++) {
            if (Character.toLowerCase(text[from + i]) != word.charAt(i)) {
                return false;
            }
        }
        out.appendBoolean(word.equals("true"));
        return true;
    }

    private static boolean appendUuid(char[] text, int from, ColumnBuilder out) {
        byte[] bytes = new byte[Layout.WIDE_BYTES];
        for (int i = 0, at = from; i < bytes.length; i++, at += 2) {
            if ((i == 4 || i == 6 || i == 8 || i == 10) && text[at++] != '-') {
                return false;
            }
            int value = Character.digit(text[at], 16) << 4 | Character.digit(text[at + 1], 16);
            // Other scripts have digits too.
            if (value < 0 || (text[at] | text[at + 1]) > Byte.MAX_VALUE) {
                return false;
            }
            bytes[i] = (byte) value;
        }
        out.appendBytes(bytes);
        return true;
    }

    static int endOfDigits(char[] text, int from, int to) {
        int at = from;
        while (at < to && isDigit(text[at])) {
            at++;
        }
        return at;
    }

    /** Negative unless both are digits. */
    private static int twoDigits(char[] text, int at) {
        return isDigit(text[at]) && isDigit(text[at + 1]) ? 10 * (text[at] - '0') + (text[at + 1] - '0') : -1;
    }

    private static boolean isDigit(char c) {
        return c >= '0' && c <= '9';
    }
}
