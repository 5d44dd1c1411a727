package io.tidewater.formats.csv;

import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.schema.Lexer;
import io.tidewater.api.schema.Type;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * How a file writes dates and numbers. Without being told, a reader takes only the spellings that have one reading.
 * This turns the others into those.
 */
public record Notation(
        @Nullable DateOrder dateOrder, @Nullable DecimalMark decimalMark) {
    private static final Pattern YEAR_LAST = Pattern.compile("(\\d\\d?)([-/.])(\\d\\d?)\\2(\\d{4})(?: (.+))?");
    private static final Pattern TWELVE_HOURS = Pattern.compile("(0?[1-9]|1[0-2])(:[\\d:.]+) ?([AaPp])[Mm]");

    /** One in English, and a thousand in German. */
    private static final Pattern AMBIGUOUS_INTEGER = Pattern.compile("-?[1-9]\\d{0,2}\\.000");

    private static final Pattern MARKED_NUMBER = Pattern.compile("-?\\d[\\d.]*,[\\d.,]+");

    private static final Pattern DIGITS_AND_MARKS = Pattern.compile("[-+]?[\\d.,\\h]+(?:[eE][-+]?\\d+)?");

    public enum DateOrder {
        DMY,
        MDY
    }

    /** The other of the two marks, or a space, may then group thousands. */
    public enum DecimalMark {
        POINT('.', ','),
        COMMA(',', '.');

        private final char mark;
        private final Pattern grouping;
        private final Pattern number;

        DecimalMark(char mark, char other) {
            this.mark = mark;
            grouping = Pattern.compile("[" + other + "\\h]");
            number = Pattern.compile("-?(?:[1-9]\\d{0,2}(?:%s\\d{3}){1,12}|\\d+)(?:[%s]\\d+)?(?:[eE][-+]?\\d+)?"
                    .formatted(grouping, mark));
        }

        /** Null if the text is a number in another notation. */
        private @Nullable String toPlain(String text) {
            if (number.matcher(text).matches()) {
                return grouping.matcher(text).replaceAll("").replace(mark, '.');
            }
            return DIGITS_AND_MARKS.matcher(text).matches()
                            && grouping.matcher(text).find()
                    ? null
                    : text;
        }
    }

    /** The plain spelling of a cell in a column of this type. */
    String toPlain(String text, Type type) {
        return switch (type.kind()) {
            case INT, LONG, FLOAT, DOUBLE, DECIMAL -> toPlainNumber(text, type);
            case DATE, TIMESTAMP, TIMESTAMPTZ -> toPlainTime(text);
            case BOOLEAN, STRING, BINARY, UUID, LIST, MAP, STRUCT -> text;
        };
    }

    /** The plain spelling of a cell of unknown type, or null if it can be no number: 1.5 among decimal commas. */
    @Nullable
    String toPlain(String text) {
        String number = decimalMark == null ? text : decimalMark.toPlain(text);
        String time = toPlainTime(text);
        return time.equals(text) ? number : time;
    }

    /** The flag that would have made sense of a refused cell. */
    @Nullable
    String hintFor(String text) {
        if (dateOrder == null && YEAR_LAST.matcher(text).matches()) {
            return "give --date-order dmy or mdy";
        }
        return decimalMark == null && MARKED_NUMBER.matcher(text).matches()
                ? "give --decimal-mark comma or point"
                : null;
    }

    private String toPlainNumber(String text, Type type) {
        if (decimalMark != null) {
            String plain = decimalMark.toPlain(text);
            if (plain == null) {
                throw new BadRowException(
                        Lexer.show(text) + " is not a number with the decimal mark \"" + decimalMark.mark + "\"");
            }
            return plain;
        }
        if ((type.kind() == Type.Kind.INT || type.kind() == Type.Kind.LONG)
                && text.endsWith(".000")
                && AMBIGUOUS_INTEGER.matcher(text).matches()) {
            throw new BadRowException("the point in " + Lexer.show(text)
                    + " may mark decimals or thousands: give --decimal-mark comma or point");
        }
        return text;
    }

    private String toPlainTime(String text) {
        if (dateOrder == null) {
            return text;
        }
        Matcher parts = YEAR_LAST.matcher(text);
        if (!parts.matches()) {
            return text;
        }
        String day = parts.group(dateOrder == DateOrder.DMY ? 1 : 3);
        String month = parts.group(dateOrder == DateOrder.DMY ? 3 : 1);
        String time = parts.group(5) == null ? "" : " " + toTwentyFourHours(parts.group(5));
        return parts.group(4) + "-" + twoDigits(month) + "-" + twoDigits(day) + time;
    }

    private static String toTwentyFourHours(String time) {
        Matcher parts = TWELVE_HOURS.matcher(time);
        if (!parts.matches()) {
            return time;
        }
        int hour = Integer.parseInt(parts.group(1)) % 12 + (parts.group(3).equalsIgnoreCase("p") ? 12 : 0);
        return hour + parts.group(2);
    }

    private static String twoDigits(String number) {
        return number.length() == 1 ? "0" + number : number;
    }
}
