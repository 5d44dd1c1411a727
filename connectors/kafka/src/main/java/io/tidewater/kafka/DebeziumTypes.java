package io.tidewater.kafka;

import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.Times;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Type;
import io.tidewater.api.schema.Type.Kind;
import io.tidewater.client.stream.FormerNames;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.apache.kafka.connect.data.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Debezium sends dates and times as counts, and some decimals as structs, under a schema name that says what they mean. A new column
 * gets that meaning. One that an earlier release made of the plain count or struct goes on taking that.
 */
final class DebeziumTypes {
    private static final Set<Kind> TIMES = Set.of(Kind.DATE, Kind.TIMESTAMP, Kind.TIMESTAMPTZ);

    /** PostgreSQL's limit. A larger scale is written with an exponent. */
    private static final int MOST_PLAIN_SCALE = 16_383;

    /** @param sentAs the type that Debezium gives a schema of this name, unless a transform has cast it */
    private record Meaning(Schema.Type sentAs, Type column, Function<Object, Object> reader) {}

    private static final Map<String, Meaning> MEANINGS = Map.of(
            "io.debezium.data.Uuid", new Meaning(Schema.Type.STRING, Type.UUID, text -> text),
            "io.debezium.time.Date",
                    new Meaning(Schema.Type.INT32, Type.DATE, days -> LocalDate.ofEpochDay((int) days)),
            "io.debezium.time.Timestamp", timestamp(ChronoUnit.MILLIS),
            "io.debezium.time.MicroTimestamp", timestamp(ChronoUnit.MICROS),
            "io.debezium.time.NanoTimestamp", timestamp(ChronoUnit.NANOS),
            "io.debezium.time.ZonedTimestamp", new Meaning(Schema.Type.STRING, Type.TIMESTAMPTZ, text -> text),
            "io.debezium.time.Time", timeOfDay(Schema.Type.INT32, ChronoUnit.MILLIS, 3),
            "io.debezium.time.MicroTime", timeOfDay(Schema.Type.INT64, ChronoUnit.MICROS, 6),
            "io.debezium.time.NanoTime", timeOfDay(Schema.Type.INT64, ChronoUnit.NANOS, 9),
            // No decimal column holds every scale, so a new one keeps the digits as text.
            "io.debezium.data.VariableScaleDecimal",
                    new Meaning(Schema.Type.STRUCT, Type.STRING, DebeziumTypes::decimalOf));

    private DebeziumTypes() {}

    private static Meaning timestamp(ChronoUnit unit) {
        return new Meaning(
                Schema.Type.INT64,
                Type.TIMESTAMP,
                count -> LocalDate.EPOCH.atStartOfDay().plus((long) count, unit));
    }

    /** MySQL's times may be negative, and have hundreds of hours. */
    private static Meaning timeOfDay(Schema.Type sentAs, ChronoUnit unit, int digits) {
        return new Meaning(sentAs, Type.STRING, count -> {
            Duration given = Duration.of(((Number) count).longValue(), unit);
            Duration time = given.abs();
            String text = String.format(
                    Locale.ROOT,
                    "%02d:%02d:%02d.%09d",
                    time.toHours(),
                    time.toMinutesPart(),
                    time.toSecondsPart(),
                    time.toNanosPart());
            return (given.isNegative() ? "-" : "") + text.substring(0, text.length() - 9 + digits);
        });
    }

    private static Object decimalOf(Object struct) {
        if (((Map<?, ?>) struct).get("value") instanceof byte[] digits
                && digits.length > 0
                && ((Map<?, ?>) struct).get("scale") instanceof Integer scale) {
            var decimal = new BigDecimal(new BigInteger(digits), scale);
            return Math.abs((long) scale) > MOST_PLAIN_SCALE ? decimal.toString() : decimal.toPlainString();
        }
        throw new BadRowException("a decimal of variable scale needs a scale and a value");
    }

    /** The type of a new column, or null unless the schema is one of Debezium's. */
    static @Nullable Type typeOf(Schema schema) {
        Meaning meaning = meaningOf(schema);
        return meaning == null ? null : meaning.column();
    }

    private static @Nullable Meaning meaningOf(Schema schema) {
        Meaning meaning = schema.name() == null ? null : MEANINGS.get(schema.name());
        return meaning != null && meaning.sentAs() == schema.type() ? meaning : null;
    }

    /**
     * Gives a value, as {@link ConnectTypes#valueOf} made it, with each of Debezium's read for its column.
     *
     * @param column is null if the table has yet to gain it
     */
    static @Nullable Object read(Schema schema, @Nullable Object value, @Nullable Field column, FormerNames names) {
        Meaning meaning = meaningOf(schema);
        Type type = column == null ? null : column.type();
        if (value == null) {
            return null;
        } else if (meaning != null) {
            return type == null || takes(type, meaning) ? apply(meaning, value) : value;
        } else if (type != null && !type.isNested()) {
            return value;
        } else if (value instanceof Collection<?> elements && mayHoldOne(schema.valueSchema())) {
            Field element = type instanceof Type.ListOf list ? list.element() : null;
            return elements.stream()
                    .map(each -> read(schema.valueSchema(), each, element, names))
                    .toList();
        } else if (value instanceof Map<?, ?> entries && schema.type() == Schema.Type.MAP) {
            Type.MapOf map = type instanceof Type.MapOf own ? own : null;
            var read = new LinkedHashMap<@Nullable Object, @Nullable Object>();
            entries.forEach((key, inner) -> read.put(
                    read(schema.keySchema(), key, map == null ? null : map.key(), names),
                    read(schema.valueSchema(), inner, map == null ? null : map.value(), names)));
            return ConnectTypes.requireAll(read, entries);
        } else if (value instanceof Map<?, ?> members) {
            Map<Object, @Nullable Object> read = null;
            for (var field : schema.fields()) {
                if (mayHoldOne(field.schema()) && (column == null || !names.wasDropped(column, field.name()))) {
                    Field own = column == null
                            ? null
                            : names.find(column, field.name()).orElse(null);
                    read = Objects.requireNonNullElseGet(read, () -> new LinkedHashMap<>(members));
                    read.put(field.name(), read(field.schema(), members.get(field.name()), own, names));
                }
            }
            return Objects.requireNonNullElse(read, value);
        }
        return value;
    }

    private static boolean mayHoldOne(Schema schema) {
        return !schema.type().isPrimitive() || meaningOf(schema) != null;
    }

    private static boolean takes(Type column, Meaning meaning) {
        if (meaning.sentAs() == Schema.Type.STRUCT) {
            return !column.isNested();
        }
        return TIMES.contains(column.kind()) || column.equals(meaning.column());
    }

    private static Object apply(Meaning meaning, Object value) {
        try {
            return meaning.reader().apply(value);
        } catch (DateTimeException | ArithmeticException tooFar) {
            throw Times.outOfRange();
        }
    }
}
