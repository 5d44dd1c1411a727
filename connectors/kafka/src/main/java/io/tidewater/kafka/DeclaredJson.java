package io.tidewater.kafka;

import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.ValueText;
import io.tidewater.api.schema.Type;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.connect.data.Decimal;
import org.apache.kafka.connect.data.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Guards against what Kafka's converter does to JSON with a schema. It wraps and cuts numbers to their declared types, reads a
 * value of another kind as zero, false or null, drops the sign of a zero, and replaces a null by its field's default.
 */
final class DeclaredJson {
    private final boolean mayHideNulls;

    /** In the record's bytes, some field that has a default is null, and should stay so. */
    private boolean hasNull;

    private boolean hasNegativeZero;

    private DeclaredJson(boolean mayHideNulls) {
        this.mayHideNulls = mayHideNulls;
    }

    /** Throws unless the payload fits its schema. */
    static Map<?, ?> restore(Schema schema, Map<?, ?> values, Map<?, ?> envelope, Conversion conversion) {
        var json = new DeclaredJson(conversion.mayHideNulls());
        json.check(envelope.get("schema"), envelope.get("payload"));
        return json.hasNull || json.hasNegativeZero
                ? json.restoreMembers(schema, values, conversion.move(envelope.get("payload")))
                : values;
    }

    private void check(@Nullable Object declared, @Nullable Object value) {
        if (!(declared instanceof Map<?, ?> schema)) {
            return;
        }
        if (value == null) {
            hasNull |= mayHideNulls && schema.get("default") != null && Boolean.TRUE.equals(schema.get("optional"));
            return;
        }
        hasNegativeZero |= isNegativeZero(value);
        String type = String.valueOf(schema.get("type"));
        if (!fits(type, schema.get("name"), value)) {
            throw new BadRowException((value instanceof JsonNumber ? value : "the value") + " does not fit " + type
                    + ", which the record's schema declares");
        }
        if (value instanceof Map<?, ?> members && schema.get("fields") instanceof List<?> fields) {
            fields.forEach(field -> checkMember((Map<?, ?>) field, members));
        } else if (value instanceof Map<?, ?> entries) {
            entries.values().forEach(inner -> check(schema.get("values"), inner));
        } else if (value instanceof List<?> elements) {
            var keys = new HashSet<@Nullable Object>();
            for (Object element : elements) {
                if (type.equals("map") && element instanceof List<?> pair && pair.size() == 2) {
                    if (!keys.add(pair.get(0))) {
                        throw new BadRowException("a key appears twice in the map that the record's schema declares");
                    }
                    check(schema.get("keys"), pair.get(0));
                    check(schema.get("values"), pair.get(1));
                } else {
                    check(schema.get("items"), element);
                }
            }
        }
    }

    /** A member that is left out means its default, and is marked so that it does not pass for one that a transform has moved. */
    @SuppressWarnings("unchecked") // The members of a JSON object.
    private void checkMember(Map<?, ?> field, Map<?, ?> members) {
        String name = String.valueOf(field.get("field"));
        try {
            if (members.containsKey(name)) {
                check(field, members.get(name));
            } else {
                ((Map<String, @Nullable Object>) members).put(name, field.get("default"));
            }
        } catch (BadRowException bad) {
            throw bad.within(name);
        }
    }

    private static boolean fits(String type, @Nullable Object logicalName, Object value) {
        return switch (type) {
            case "int8" -> value instanceof JsonNumber number && is(number, number.byteValue());
            case "int16" -> value instanceof JsonNumber number && is(number, number.shortValue());
            case "int32" -> value instanceof JsonNumber number && is(number, number.intValue());
            case "int64" -> value instanceof JsonNumber number && is(number, number.longValue());
            case "float" -> value instanceof JsonNumber number && Float.isFinite(number.floatValue());
            case "double" -> value instanceof JsonNumber number && isDouble(number);
            case "bytes" ->
                value instanceof String || (value instanceof JsonNumber && Decimal.LOGICAL_NAME.equals(logicalName));
            case "boolean" -> value instanceof Boolean;
            case "string" -> value instanceof String;
            case "array" -> value instanceof List;
            default -> true;
        };
    }

    private Map<?, ?> restoreMembers(Schema schema, Map<?, ?> members, @Nullable Object original) {
        Map<?, ?> originals = original instanceof Map<?, ?> map ? map : pairsOf(schema, original);
        var restored = new LinkedHashMap<@Nullable Object, @Nullable Object>();
        members.forEach((name, value) -> {
            Schema own = schema.type() == Schema.Type.STRUCT
                    ? schema.field((String) name).schema()
                    : schema.valueSchema();
            try {
                Object key = plainKey(schema, name);
                restored.put(name, restoreValue(own, value, originals.containsKey(key), originals.get(key)));
            } catch (BadRowException bad) {
                throw bad.within(String.valueOf(name));
            }
        });
        return restored;
    }

    /** A map whose keys are not strings comes as a list of pairs. */
    private static Map<?, ?> pairsOf(Schema schema, @Nullable Object original) {
        var entries = new LinkedHashMap<@Nullable Object, @Nullable Object>();
        if (schema.type() == Schema.Type.MAP && original instanceof List<?> pairs) {
            for (Object element : pairs) {
                if (element instanceof List<?> pair && pair.size() == 2) {
                    entries.put(plainKey(schema, pair.get(0)), pair.get(1));
                }
            }
        }
        return entries;
    }

    /** Gives a number or a time the same form before and after the converter, which drops the sign of a zero. */
    private static @Nullable Object plainKey(Schema map, @Nullable Object key) {
        if (key instanceof LocalDate date) {
            return date.toEpochDay();
        } else if (key instanceof Instant time) {
            return time.toEpochMilli();
        } else if (key instanceof Number number) {
            return switch (map.keySchema().type()) {
                case INT8, INT16, INT32, INT64 -> (Object) number.longValue();
                case FLOAT32 -> (Object) (number.floatValue() + 0f);
                case FLOAT64 -> (Object) (number.doubleValue() + 0.0);
                default -> key;
            };
        }
        return key;
    }

    private @Nullable Object restoreValue(
            Schema schema, @Nullable Object value, boolean found, @Nullable Object original) {
        if (hasNull
                && value != null
                && schema.isOptional()
                && Objects.deepEquals(value, ConnectTypes.valueOf(schema, schema.defaultValue()))) {
            if (!found) {
                throw new BadRowException(
                        "this default may stand for a null. In the connector, name value.converter, and set "
                                + Conversion.REPLACE_NULL + " to false for it and each transform that has the setting."
                                + " Flatten has none. To store defaults for nulls, set the converter's to true");
            }
            if (original == null) {
                return null;
            }
        }
        if (isNegativeZero(original) && (Objects.equals(value, 0.0) || Objects.equals(value, 0f))) {
            return value instanceof Float ? (Object) (-0f) : (Object) (-0.0);
        } else if (value instanceof Map<?, ?> members) {
            return restoreMembers(schema, members, original);
        } else if (value instanceof List<?> elements) {
            List<?> originals = original instanceof List<?> list ? list : List.of();
            var restored = new ArrayList<@Nullable Object>();
            for (int i = 0; i < elements.size(); i++) {
                boolean has = i < originals.size();
                restored.add(restoreValue(schema.valueSchema(), elements.get(i), has, has ? originals.get(i) : null));
            }
            return restored;
        }
        return value;
    }

    private static boolean isNegativeZero(@Nullable Object value) {
        return value instanceof JsonNumber number
                && number.exact().signum() == 0
                && number.toString().startsWith("-");
    }

    private static boolean isDouble(JsonNumber number) {
        try {
            return Double.isFinite(number.doubleValue())
                    && ValueText.parse(Type.DOUBLE, number.toString()) instanceof Double;
        } catch (BadRowException rounded) {
            return false;
        }
    }

    private static boolean is(JsonNumber number, long read) {
        return number.exact().compareTo(BigDecimal.valueOf(read)) == 0;
    }
}
