package io.tidewater.kafka;

import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Type;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.connect.data.Date;
import org.apache.kafka.connect.data.Decimal;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.data.Time;
import org.apache.kafka.connect.data.Timestamp;
import org.jspecify.annotations.Nullable;

/** Connect's types and values as Tidewater's. */
final class ConnectTypes {
    /** There is no column type for a time of day. */
    private static final DateTimeFormatter TIME_OF_DAY =
            DateTimeFormatter.ofPattern("HH:mm:ss.SSS").withZone(ZoneOffset.UTC);

    private ConnectTypes() {}

    static Type typeOf(Schema schema) {
        return typeOf(schema, Collections.newSetFromMap(new IdentityHashMap<>()));
    }

    /** Where a schema holds itself, as Avro's and Protobuf's may, the rest is kept as JSON text. */
    private static Type typeOf(Schema schema, Set<Schema> around) {
        Type meant = DebeziumTypes.typeOf(schema);
        if (meant != null) {
            return meant;
        } else if (!around.add(schema)) {
            return Type.STRING;
        }
        Type type = switch (schema.type()) {
            case BOOLEAN -> Type.BOOLEAN;
            case INT8, INT16 -> Type.INT;
            case INT32 ->
                is(schema, Date.LOGICAL_NAME) ? Type.DATE : is(schema, Time.LOGICAL_NAME) ? Type.STRING : Type.INT;
            case INT64 -> is(schema, Timestamp.LOGICAL_NAME) ? Type.TIMESTAMPTZ : Type.LONG;
            case FLOAT32 -> Type.FLOAT;
            case FLOAT64 -> Type.DOUBLE;
            case STRING -> Type.STRING;
            case BYTES -> is(schema, Decimal.LOGICAL_NAME) ? decimalOf(schema) : Type.BINARY;
            case ARRAY -> Type.list(typeOf(schema.valueSchema(), around));
            case MAP -> {
                Type key = typeOf(schema.keySchema(), around);
                yield Type.map(key.isNested() ? Type.STRING : key, typeOf(schema.valueSchema(), around));
            }
            case STRUCT ->
                new Type.Struct(schema.fields().stream()
                        .map(field -> Field.optional(field.name(), typeOf(field.schema(), around)))
                        .toList());
        };
        around.remove(schema);
        return type;
    }

    private static Type decimalOf(Schema schema) {
        int scale = Integer.parseInt(schema.parameters().getOrDefault(Decimal.SCALE_FIELD, "0"));
        int most = Type.Decimal.MAX_PRECISION;
        return scale > most ? Type.STRING : Type.decimal(most, Math.max(0, scale));
    }

    /** A transform may have put a date or a struct into a value that has no schema. */
    static @Nullable Object valueOf(@Nullable Schema schema, @Nullable Object value) {
        if (value == null || value instanceof String || value instanceof Number || value instanceof Boolean) {
            return value;
        } else if (value instanceof Struct struct) {
            var fields = new LinkedHashMap<String, @Nullable Object>(
                    2 * struct.schema().fields().size());
            for (var field : struct.schema().fields()) {
                // A null that the producer wrote is not the field's default.
                boolean mayBeNull =
                        field.schema().isOptional() && field.schema().defaultValue() != null;
                Object inner = mayBeNull ? struct.getWithoutDefault(field.name()) : struct.get(field);
                fields.put(field.name(), valueOf(field.schema(), inner));
            }
            return fields;
        } else if (value instanceof java.util.Date time) {
            return timeOf(schema, time);
        } else if (value instanceof ByteBuffer buffer) {
            byte[] bytes = new byte[buffer.remaining()];
            buffer.duplicate().get(bytes);
            return bytes;
        } else if (value instanceof Map<?, ?> map) {
            Schema keys = schema == null ? null : schema.keySchema();
            Schema values = schema == null ? null : schema.valueSchema();
            var entries = new LinkedHashMap<@Nullable Object, @Nullable Object>(2 * map.size());
            map.forEach((key, inner) -> entries.put(valueOf(keys, key), valueOf(values, inner)));
            return requireAll(entries, map);
        } else if (value instanceof Collection<?> list) {
            Schema elements = schema == null ? null : schema.valueSchema();
            return list.stream().map(element -> valueOf(elements, element)).toList();
        }
        return value;
    }

    /** Gives the converted map, unless two of its keys have become one. */
    static Map<?, ?> requireAll(Map<?, ?> converted, Map<?, ?> given) {
        if (converted.size() < given.size()) {
            throw new BadRowException("two keys of a map stand for the same value");
        }
        return converted;
    }

    /** Gives the name of an optional field that has its schema's default, or null if there is none. */
    static @Nullable String findDefault(String name, @Nullable Schema schema, @Nullable Object value) {
        if (schema == null || value == null) {
            return null;
        } else if (schema.isOptional() && Objects.deepEquals(value, schema.defaultValue())) {
            return name;
        }
        String found = null;
        if (value instanceof Struct struct) {
            for (var fields = struct.schema().fields().iterator(); found == null && fields.hasNext(); ) {
                var field = fields.next();
                found = findDefault(field.name(), field.schema(), struct.getWithoutDefault(field.name()));
            }
        } else if ((value instanceof Map<?, ?> map ? map.values() : value) instanceof Collection<?> inner) {
            for (var values = inner.iterator(); found == null && values.hasNext(); ) {
                found = findDefault(name, schema.valueSchema(), values.next());
            }
        }
        return found;
    }

    @SuppressWarnings("JavaUtilDate") // Its java.sql subclasses refuse toInstant.
    private static Object timeOf(@Nullable Schema schema, java.util.Date time) {
        Instant instant = Instant.ofEpochMilli(time.getTime());
        if (is(schema, Date.LOGICAL_NAME)) {
            return LocalDate.ofInstant(instant, ZoneOffset.UTC);
        }
        return is(schema, Time.LOGICAL_NAME) ? TIME_OF_DAY.format(instant) : instant;
    }

    private static boolean is(@Nullable Schema schema, String logicalName) {
        return schema != null && logicalName.equals(schema.name());
    }
}
