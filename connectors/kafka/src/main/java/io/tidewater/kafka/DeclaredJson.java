package io.tidewater.kafka;

import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.ValueText;
import io.tidewater.api.schema.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.connect.data.Decimal;
import org.jspecify.annotations.Nullable;

/**
 * Checks JSON against the schema that it comes with. Kafka's converter wraps and cuts numbers to their declared types, and reads a
 * value of another kind as zero, false or null. It ignores a member that is not declared.
 *
 * @param mayLeaveOut whether the schema is the operator's, who may want only some members
 * @param readsNames whether the converter reads the names of NaN and the infinities
 */
record DeclaredJson(boolean mayLeaveOut, boolean readsNames) {
    /** Throws unless the value fits. */
    void check(@Nullable Object declared, @Nullable Object value) {
        if (!(declared instanceof Map<?, ?> schema) || value == null) {
            return;
        }
        String type = String.valueOf(schema.get("type"));
        boolean isNamed = readsNames
                && (type.equals("float") || type.equals("double"))
                && value instanceof String name
                && ExactJsonConverter.NAMED_NUMBERS.contains(name);
        if (!isNamed && !fits(type, schema.get("name"), value)) {
            throw new BadRowException((value instanceof JsonNumber ? value : "the value") + " does not fit " + type
                    + ", which the record's schema declares");
        }
        if (value instanceof Map<?, ?> members && schema.get("fields") instanceof List<?> fields) {
            fields.forEach(field -> checkMember((Map<?, ?>) field, members));
            requireDeclared(fields, members);
        } else if (value instanceof Map<?, ?> entries) {
            entries.values().forEach(inner -> check(schema.get("values"), inner));
        } else if (value instanceof List<?> elements) {
            var keys = new HashSet<@Nullable Object>();
            for (Object element : elements) {
                if (type.equals("map") && element instanceof List<?> pair && pair.size() == 2) {
                    if (!keys.add(asKey(schema.get("keys"), pair.get(0)))) {
                        throw new BadRowException("a key appears twice in the map that the record's schema declares");
                    }
                    var inPairs = new DeclaredJson(mayLeaveOut, false);
                    inPairs.check(schema.get("keys"), pair.get(0));
                    inPairs.check(schema.get("values"), pair.get(1));
                } else {
                    check(schema.get("items"), element);
                }
            }
        }
    }

    private void checkMember(Map<?, ?> field, Map<?, ?> members) {
        String name = String.valueOf(field.get("field"));
        try {
            check(field, members.get(name));
        } catch (BadRowException bad) {
            throw bad.within(name);
        }
    }

    private void requireDeclared(List<?> fields, Map<?, ?> members) {
        var others = new LinkedHashMap<Object, @Nullable Object>(members);
        fields.forEach(field -> others.remove(((Map<?, ?>) field).get("field")));
        others.forEach((name, value) -> {
            if (value != null && (!mayLeaveOut || isMisspelt(name.toString(), fields, members))) {
                throw new BadRowException(
                                "the record's schema declares no field of exactly this name, so its value would be lost")
                        .within(name.toString());
            }
        });
    }

    private static boolean isMisspelt(String name, List<?> fields, Map<?, ?> members) {
        return fields.stream()
                .map(field -> String.valueOf(((Map<?, ?>) field).get("field")))
                .anyMatch(declared -> declared.equalsIgnoreCase(name) && !members.containsKey(declared));
    }

    /** Different numbers may round to one key, and one decimal has many spellings, as a number or in Base64. */
    private static @Nullable Object asKey(@Nullable Object declared, @Nullable Object key) {
        if (declared instanceof Map<?, ?> schema && "bytes".equals(schema.get("type")) && key instanceof String text) {
            byte[] bytes = Base64.getMimeDecoder().decode(text);
            if (!Decimal.LOGICAL_NAME.equals(schema.get("name"))
                    || !(schema.get("parameters") instanceof Map<?, ?> parameters)) {
                return ByteBuffer.wrap(bytes);
            }
            int scale = Integer.parseInt(String.valueOf(parameters.get(Decimal.SCALE_FIELD)));
            var decimal = new BigDecimal(new BigInteger(bytes), scale);
            return new JsonNumber(decimal.toString(), decimal);
        }
        if (declared instanceof Map<?, ?> schema && key instanceof JsonNumber number) {
            return switch (String.valueOf(schema.get("type"))) {
                case "float" -> (Object) (number.floatValue() + 0f);
                case "double" -> (Object) (number.doubleValue() + 0.0);
                default -> key;
            };
        }
        return key;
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
