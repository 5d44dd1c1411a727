package io.tidewater.kafka;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.kafka.connect.data.Field;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.Struct;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether an event proves which row it changed. PostgreSQL logs only the columns of a table's replica identity, and Debezium
 * fills the others with stand-ins: a null, or else the column's default, or else a zero. If the identity is an index that lacks the
 * key, a delete therefore names a stand-in for its key, and a change of key looks like a plain update without an old row.
 */
final class OldRows {
    /** The zeros of types that are sent as text: JSON, a decimal, a UUID, a time, a timestamp and an interval. */
    private static final Pattern ZERO = Pattern.compile("\\{}|(1970-01-01T?)?([-0:.+]*|[0:.]+Z)|P0Y0M0DT0H0M0S");

    private OldRows() {}

    /** For an update or a delete. */
    static boolean provesKey(Struct event, Struct key) {
        return event.schema().field("before") != null
                && event.get("before") instanceof Struct before
                && (!mayBeStandIn(key) || isWhole(before));
    }

    /** An index that serves as the identity has no column that allows nulls. */
    private static boolean isWhole(Struct row) {
        return row.schema().fields().stream()
                .anyMatch(field -> field.schema().isOptional()
                        && !ExactJsonConverter.declaresDefault(field.schema())
                        && row.get(field) != null);
    }

    static boolean mayBeStandIn(Struct key) {
        for (Field field : key.schema().fields()) {
            Schema schema = field.schema();
            Object value = ConnectTypes.valueOf(schema, key.get(field));
            boolean mayBeDefault = schema.defaultValue() == null
                    ? ExactJsonConverter.declaresDefault(schema)
                    : Objects.deepEquals(value, ConnectTypes.valueOf(schema, schema.defaultValue()));
            if (mayBeDefault || isZero(value)) {
                return true;
            }
        }
        return false;
    }

    private static boolean isZero(@Nullable Object value) {
        if (value instanceof BigDecimal decimal) {
            return decimal.signum() == 0;
        } else if (value instanceof Number number) {
            return number.doubleValue() == 0;
        } else if (value instanceof String text) {
            return ZERO.matcher(text).matches();
        } else if (value instanceof byte[] bytes) {
            return IntStream.range(0, bytes.length).allMatch(i -> bytes[i] == 0);
        } else if (value instanceof Map<?, ?> variableScale) {
            return isZero(variableScale.get("value"));
        }
        return value == null || value.equals(false) || value.equals(Instant.EPOCH) || value.equals(LocalDate.EPOCH);
    }
}
