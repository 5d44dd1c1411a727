package io.tidewater.api.rows;

import io.tidewater.api.schema.Lexer;
import io.tidewater.api.schema.Type;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Base64;
import java.util.Locale;
import java.util.UUID;
import java.util.function.ToDoubleFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Primitive values as text, the same in filters, JSON and CSV: ISO 8601 for times, and Base64 for bytes. */
public final class ValueText {
    /** Far more digits than any type holds. Parsing a number takes time quadratic in its length. */
    private static final int MAX_NUMBER_LENGTH = 1_000;

    private static final Pattern UUID_TEXT = Pattern.compile(
            "(\\p{XDigit}{8})(-?)(\\p{XDigit}{4})\\2(\\p{XDigit}{4})\\2(\\p{XDigit}{4})\\2(\\p{XDigit}{12})");

    private ValueText() {}

    /** The text of a slot that is not null. */
    public static String format(Type type, Column column, int index) {
        Object value = Values.getPresent(type, column, index);
        if (value instanceof BigDecimal decimal) {
            return decimal.toPlainString();
        }
        if (value instanceof LocalDateTime time) {
            return DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time);
        }
        return value instanceof byte[] bytes ? Base64.getEncoder().encodeToString(bytes) : value.toString();
    }

    /** An object that {@link ColumnBuilder#append} takes for this type, and checks for size. */
    public static Object parse(Type type, String text) {
        return parse(type, text, Numbers::forDouble);
    }

    private static Object parse(Type type, String text, ToDoubleFunction<Number> toDouble) {
        try {
            return switch (type.kind()) {
                case STRING -> text;
                case BOOLEAN -> parseBoolean(text);
                case INT, LONG -> isShortInteger(text) ? (Object) Long.valueOf(text) : parseNumber(text);
                case DECIMAL -> parseNumber(text);
                case FLOAT -> parseFloating(text, Numbers::forFloat);
                case DOUBLE -> parseFloating(text, toDouble);
                case DATE, TIMESTAMP, TIMESTAMPTZ -> parseTime(type, text);
                case BINARY -> Base64.getDecoder().decode(text);
                case UUID -> UUID.fromString(match(UUID_TEXT, text).replaceFirst("$1-$3-$4-$5-$6"));
                case LIST, MAP, STRUCT -> throw new IllegalArgumentException();
            };
        } catch (IllegalArgumentException | DateTimeException e) {
            throw new BadRowException(Lexer.show(text) + " is not a valid " + type + hint(type));
        }
    }

    /** The same for a value that is only compared with a column's, and so may be rounded whatever it is. */
    public static Object parseLiteral(Type type, String text) {
        return parse(type, text, Numbers::toDouble);
    }

    private static String hint(Type type) {
        return switch (type.kind()) {
            case BOOLEAN -> " (write true or false)";
            case INT, LONG -> " (write digits without separators)";
            case FLOAT, DOUBLE, DECIMAL -> " (write it like 1234.5)";
            case DATE -> " (write it like 2024-01-31)";
            case TIMESTAMP -> " (write it like 2024-01-31 23:59:00.123456, without a time zone)";
            case TIMESTAMPTZ -> " (write it like 2024-01-31T23:59:00.123456Z)";
            case BINARY -> " (write it in Base64)";
            case STRING, UUID, LIST, MAP, STRUCT -> "";
        };
    }

    private static boolean parseBoolean(String text) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "true", "t", "yes", "y", "1" -> true;
            case "false", "f", "no", "n", "0" -> false;
            default -> throw new IllegalArgumentException();
        };
    }

    private static boolean isShortInteger(String text) {
        for (int i = text.startsWith("-") ? 1 : 0; i < text.length(); i++) {
            if (text.charAt(i) < '0' || text.charAt(i) > '9') {
                return false;
            }
        }
        return text.length() <= 18;
    }

    private static BigDecimal parseNumber(String text) {
        if (text.length() > MAX_NUMBER_LENGTH) {
            throw new IllegalArgumentException();
        }
        return new BigDecimal(text);
    }

    private static Number parseFloating(String text, ToDoubleFunction<Number> fit) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "nan" -> Double.NaN;
            case "inf", "+inf", "infinity", "+infinity" -> Double.POSITIVE_INFINITY;
            case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
            default -> {
                // BigDecimal refuses Java's "1d" and hexadecimal, which parseDouble takes, but has no negative zero.
                BigDecimal number = parseNumber(text);
                if (number.signum() == 0 && text.startsWith("-")) {
                    yield -0.0;
                }
                yield fit.applyAsDouble(number);
            }
        };
    }

    /** A date alone means midnight, and a timestamptz without a zone is in UTC. */
    private static Object parseTime(Type type, String text) {
        boolean zoned = type.kind() == Type.Kind.TIMESTAMPTZ;
        long plain = PlainText.micros(text.toCharArray(), 0, text.length(), zoned);
        if (plain != PlainText.NOT_PLAIN && type.kind() != Type.Kind.DATE) {
            Instant instant = Times.instant(plain);
            return zoned ? instant : LocalDateTime.ofInstant(instant, ZoneOffset.UTC);
        }

        TimeText time = TimeText.read(text);
        if (time == null || (!zoned && time.zone() != null)) {
            throw new IllegalArgumentException();
        }
        if (type.kind() != Type.Kind.DATE) {
            return zoned ? time.instant() : time.local();
        }
        if (!time.local().toLocalTime().equals(LocalTime.MIDNIGHT)) {
            throw new IllegalArgumentException();
        }
        return time.date();
    }

    private static Matcher match(Pattern pattern, String text) {
        Matcher matcher = pattern.matcher(text);
        if (!matcher.matches()) {
            throw new IllegalArgumentException();
        }
        return matcher;
    }
}
