package io.tidewater.api.rows;

import io.tidewater.api.schema.Lexer;
import io.tidewater.api.schema.Type;
import io.tidewater.api.schema.Type.Kind;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.Collection;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Which values go into which columns, and as what. Every input meets these rules: Java objects directly, and files, HTTP
 * bodies and Python's values once they are read. {@code proof/values/cases.jsonl} is the table of their results.
 */
public final class ValueRules {
    private static final Pattern LEADING_ZERO = Pattern.compile("[-+]?0\\d");

    private ValueRules() {}

    /** Whether a column of one kind takes some values of another. Each value must still fit. */
    public static boolean takes(Kind column, Kind value) {
        boolean text = value == Kind.STRING;
        return switch (column) {
            case INT, LONG, FLOAT, DOUBLE, DECIMAL -> text || isNumber(value);
            case BOOLEAN -> text || isNumber(value) || value == Kind.BOOLEAN;
            case DATE, TIMESTAMP -> text || value == Kind.DATE || value == Kind.TIMESTAMP;
            case TIMESTAMPTZ -> value == Kind.TIMESTAMPTZ || takes(Kind.TIMESTAMP, value);
            // A float has no digits of its own: pandas holds the id 501 as 501.0 if its column has a gap.
            case STRING ->
                value != Kind.FLOAT && value != Kind.DOUBLE && (takes(Kind.UUID, value) || takes(Kind.BOOLEAN, value));
            case BINARY -> text || value == Kind.BINARY;
            case UUID -> text || value == Kind.BINARY || value == Kind.UUID;
            case LIST, STRUCT -> value == column;
            case MAP -> value == Kind.MAP || value == Kind.LIST;
        };
    }

    public static boolean isNumber(Kind kind) {
        return kind == Kind.INT
                || kind == Kind.LONG
                || kind == Kind.FLOAT
                || kind == Kind.DOUBLE
                || kind == Kind.DECIMAL;
    }

    /** For a value whose input declares its type. Text such as 00501 is then no number. */
    public static Object unlessACode(Object value, Type to) {
        if (value instanceof String text
                && isNumber(to.kind())
                && LEADING_ZERO.matcher(text).lookingAt()) {
            throw new BadRowException("the input declares " + Lexer.show(text) + " to be text, and as a " + to
                    + " it would lose its leading zeros: give the table a string column, or cast the input's");
        }
        return value;
    }

    /** The value in the class that the type is given in. A number keeps its class, and {@link Numbers} fits it. */
    static @Nullable Object convert(Object given, Type type) {
        Kind to = type.kind();
        Object value = to == Kind.TIMESTAMPTZ ? Times.withoutZone(given) : given;
        Kind from = kindOf(value, to);
        if (from == to || (value instanceof Number && isNumber(to))) {
            return value;
        }
        if (from == Kind.DOUBLE && Double.isNaN(((Number) value).doubleValue())) {
            // Where no number belongs, it can only be the mark that pandas leaves for a missing value.
            return null;
        }
        if (to == Kind.STRING && (from == Kind.LIST || from == Kind.MAP)) {
            return JsonText.of(value);
        }
        if (from == null || !takes(to, from)) {
            throw new BadRowException("expected " + type + ", found " + describe(value));
        }
        if (from == Kind.STRING) {
            return fromText(value.toString(), type);
        }
        if (value instanceof byte[] bytes) {
            return fromBytes(bytes, to);
        }
        if (value instanceof Number number) {
            return to == Kind.BOOLEAN ? (Object) toBoolean(number) : toText(number);
        }
        if (value instanceof LocalDate date) {
            return fromTime(date.atStartOfDay(), to);
        }
        if (value instanceof LocalDateTime time) {
            return fromTime(time, to);
        }
        return to == Kind.STRING ? value.toString() : value;
    }

    static @Nullable Kind kindOf(Object value, Kind wanted) {
        if (value instanceof CharSequence) {
            return Kind.STRING;
        } else if (value instanceof Number) {
            return value instanceof Double || value instanceof Float ? Kind.DOUBLE : Kind.DECIMAL;
        } else if (value instanceof Boolean) {
            return Kind.BOOLEAN;
        } else if (value instanceof Instant) {
            return Kind.TIMESTAMPTZ;
        } else if (value instanceof LocalDateTime) {
            return Kind.TIMESTAMP;
        } else if (value instanceof LocalDate) {
            return Kind.DATE;
        } else if (value instanceof byte[]) {
            return Kind.BINARY;
        } else if (value instanceof UUID) {
            return Kind.UUID;
        } else if (value instanceof Map) {
            return wanted == Kind.STRUCT ? Kind.STRUCT : Kind.MAP;
        }
        return value instanceof Collection ? Kind.LIST : null;
    }

    static String describe(Object value) {
        if (value instanceof Map || value instanceof Collection || value instanceof byte[]) {
            return value instanceof Map ? "named values" : value instanceof Collection ? "a list" : "bytes";
        }
        Kind kind = kindOf(Times.withoutZone(value), Kind.MAP);
        String name;
        if (kind == null) {
            name = value.getClass().getSimpleName();
        } else if (kind == Kind.TIMESTAMPTZ) {
            name = "time with a zone";
        } else {
            name = isNumber(kind) ? "number" : kind == Kind.STRING ? "text" : new Type.Simple(kind).toString();
        }
        return "the " + name + " " + Lexer.show(value.toString());
    }

    private static Object fromText(String text, Type type) {
        if (type.kind() != Kind.BINARY) {
            return ValueText.parse(type, text);
        }
        Utf8.checkEncodable(text);
        return text.getBytes(StandardCharsets.UTF_8);
    }

    private static Object fromBytes(byte[] bytes, Kind to) {
        if (to == Kind.STRING) {
            if (!Utf8.isValid(bytes, 0, bytes.length)) {
                throw new BadRowException("the text is not valid UTF-8");
            }
            return new String(bytes, StandardCharsets.UTF_8);
        }
        if (bytes.length != Layout.WIDE_BYTES) {
            throw new BadRowException("a uuid has 16 bytes, not " + bytes.length);
        }
        ByteBuffer bits = ByteBuffer.wrap(bytes);
        return new UUID(bits.getLong(), bits.getLong());
    }

    private static boolean toBoolean(Number number) {
        double rounded = number.doubleValue();
        if ((rounded != 0 && rounded != 1) || Numbers.toDecimal(number).compareTo(BigDecimal.valueOf(rounded)) != 0) {
            throw Numbers.doesNotFit(number, Type.BOOLEAN);
        }
        return rounded == 1;
    }

    /** A decimal is written without an exponent, unless its zeros would be more than any column holds. */
    private static String toText(Number number) {
        return number instanceof BigDecimal decimal && Math.abs((long) decimal.scale()) <= Type.Decimal.MAX_PRECISION
                ? decimal.toPlainString()
                : number.toString();
    }

    private static Object fromTime(LocalDateTime time, Kind to) {
        if (to != Kind.DATE) {
            return to == Kind.TIMESTAMP ? time : time.toInstant(ZoneOffset.UTC);
        }
        if (!time.toLocalTime().equals(LocalTime.MIDNIGHT)) {
            throw new BadRowException(Lexer.show(time.toString()) + " is not a valid date: it has a time of day");
        }
        return time.toLocalDate();
    }
}
