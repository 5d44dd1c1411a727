package io.tidewater.api.rows;

import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Lexer;
import io.tidewater.api.schema.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Values as Java objects: Boolean, Integer, Long, Float, Double, BigDecimal, LocalDate, LocalDateTime (timestamp),
 * Instant (timestamptz), String, byte[], UUID, List, Map, and a Map by field name for a struct. On the way in, {@link
 * ValueRules} says which other classes a column takes.
 */
public final class Values {
    private Values() {}

    public static @Nullable Object get(Type type, Column column, int index) {
        return column.isNull(index) ? null : getPresent(type, column, index);
    }

    /** The value in a slot that is not null. */
    public static Object getPresent(Type type, Column column, int index) {
        return switch (type.kind()) {
            case BOOLEAN -> ((Column.Booleans) column).values()[index];
            case INT -> ((Column.Ints) column).values()[index];
            case LONG -> ((Column.Longs) column).values()[index];
            case FLOAT -> ((Column.Floats) column).values()[index];
            case DOUBLE -> ((Column.Doubles) column).values()[index];
            case DECIMAL ->
                column instanceof Column.Longs longs
                        ? BigDecimal.valueOf(longs.values()[index], ((Type.Decimal) type).scale())
                        : new BigDecimal(new BigInteger(bytes(column, index)), ((Type.Decimal) type).scale());
            case DATE -> LocalDate.ofEpochDay(((Column.Ints) column).values()[index]);
            case TIMESTAMP -> LocalDateTime.ofInstant(instant(column, index), ZoneOffset.UTC);
            case TIMESTAMPTZ -> instant(column, index);
            case STRING -> {
                Column.Bytes text = (Column.Bytes) column;
                yield new String(text.data(), text.offsets()[index], text.length(index), StandardCharsets.UTF_8);
            }
            case BINARY -> bytes(column, index);
            case UUID -> {
                ByteBuffer bits = ByteBuffer.wrap(bytes(column, index));
                yield new UUID(bits.getLong(), bits.getLong());
            }
            case LIST -> items(type, (Column.Repeated) column, 0, index);
            case MAP -> {
                Column.Repeated entries = (Column.Repeated) column;
                yield zip(items(type, entries, 0, index), items(type, entries, 1, index));
            }
            case STRUCT -> struct(type.children(), (Column.Structs) column, index);
        };
    }

    private static Instant instant(Column column, int index) {
        return Times.instant(((Column.Longs) column).values()[index]);
    }

    private static byte[] bytes(Column column, int index) {
        Column.Bytes bytes = (Column.Bytes) column;
        return Arrays.copyOfRange(bytes.data(), bytes.offsets()[index], bytes.offsets()[index + 1]);
    }

    private static List<@Nullable Object> items(Type type, Column.Repeated column, int child, int index) {
        List<@Nullable Object> items = new ArrayList<>();
        for (int i = column.offsets()[index]; i < column.offsets()[index + 1]; i++) {
            items.add(get(type.children().get(child).type(), column.children().get(child), i));
        }
        return items;
    }

    private static Map<Object, @Nullable Object> zip(List<?> keys, List<?> values) {
        Map<Object, @Nullable Object> map = new LinkedHashMap<>();
        for (int i = 0; i < keys.size(); i++) {
            map.put(keys.get(i), values.get(i));
        }
        return map;
    }

    private static Map<String, @Nullable Object> struct(List<Field> fields, Column.Structs column, int index) {
        Map<String, @Nullable Object> values = new LinkedHashMap<>();
        for (int i = 0; i < fields.size(); i++) {
            values.put(
                    fields.get(i).name(),
                    get(fields.get(i).type(), column.children().get(i), index));
        }
        return values;
    }

    static void append(ColumnBuilder column, @Nullable Object given) {
        append(column, given, false);
    }

    /** In a row that is itself given {@code byPosition}, a struct may be a list of its fields' values. */
    private static void append(ColumnBuilder column, @Nullable Object given, boolean byPosition) {
        Type type = column.field().type();
        if (byPosition && type.kind() == Type.Kind.STRUCT && given instanceof List<?> values) {
            appendFields(type.children(), column::child, values, true);
            column.endValue();
            return;
        }
        Object value = given == null ? null : ValueRules.convert(given, type);
        if (value == null) {
            if (column.field().required()) {
                throw BadRowException.nullInRequired();
            }
            column.appendNull();
            return;
        }
        switch (type.kind()) {
            case BOOLEAN -> column.appendBoolean((Boolean) value);
            case INT -> column.appendInt(Numbers.toInt((Number) value));
            case LONG -> column.appendLong(Numbers.toLong((Number) value));
            case FLOAT -> column.appendRounded(Numbers.forFloat((Number) value));
            case DOUBLE -> {
                if (column.keepsEveryDigit()) {
                    Numbers.refuseIfRounded(given instanceof CharSequence text ? text : value, (Number) value);
                }
                column.appendDouble(Numbers.forDouble((Number) value));
            }
            case DECIMAL -> Numbers.appendDecimal(column, (Number) value);
            case DATE -> column.appendInt(Times.days((LocalDate) value));
            case TIMESTAMP -> appendTime(column, ((LocalDateTime) value).toInstant(ZoneOffset.UTC), value);
            case TIMESTAMPTZ -> appendTime(column, (Instant) value, value);
            case STRING -> column.appendString(value.toString());
            case BINARY -> column.appendBytes((byte[]) value);
            case UUID ->
                column.appendBytes(ByteBuffer.allocate(Layout.WIDE_BYTES)
                        .putLong(((UUID) value).getMostSignificantBits())
                        .putLong(((UUID) value).getLeastSignificantBits())
                        .array());
            case LIST -> ((Collection<?>) value).forEach(element -> appendNamed(column.child(0), element, byPosition));
            case MAP ->
                appendEntries(
                        column, value instanceof Map<?, ?> map ? map.entrySet() : (Collection<?>) value, byPosition);
            case STRUCT ->
                appendFields(type.children(), column::child, inOrder(type.children(), (Map<?, ?>) value), byPosition);
        }
        if (type.isNested()) {
            column.endValue();
        }
    }

    private static void appendTime(ColumnBuilder column, Instant time, Object shown) {
        long micros = Times.micros(time);
        if (time.get(ChronoField.NANO_OF_SECOND) % 1_000 != 0
                && !column.rounding().cutsNanoseconds()) {
            throw Times.tooFine(Lexer.show(shown.toString()));
        }
        column.appendLong(micros);
    }

    /** Keys that differ as given may be the same once converted, so they are compared afterwards. */
    private static void appendEntries(ColumnBuilder map, Collection<?> entries, boolean byPosition) {
        List<Field> parts = map.field().type().children();
        ColumnBuilder keys = new ColumnBuilder(parts.get(0), map.rounding());
        for (Object entry : entries) {
            appendFields(parts, part -> part == 0 ? keys : map.child(1), pair(parts, entry), byPosition);
        }
        Column converted = keys.build();
        BatchValidator.checkDistinct(parts.get(0).type(), converted, 0, converted.size());
        map.child(0).appendRange(converted, 0, converted.size());
    }

    private static List<?> pair(List<Field> parts, @Nullable Object entry) {
        if (entry instanceof Map.Entry<?, ?> pair) {
            return Arrays.asList(pair.getKey(), pair.getValue());
        } else if (entry instanceof Map<?, ?> named) {
            return inOrder(parts, named);
        } else if (entry instanceof List<?> pair) {
            return pair;
        }
        throw new BadRowException(
                "expected a key and a value, found " + (entry == null ? "null" : ValueRules.describe(entry)));
    }

    /** Appends a row or a struct. */
    static void appendFields(
            List<Field> fields, IntFunction<ColumnBuilder> columns, List<?> values, boolean byPosition) {
        if (values.size() != fields.size()) {
            throw new BadRowException("expected " + fields.size() + " values, found " + values.size());
        }
        for (int i = 0; i < fields.size(); i++) {
            appendNamed(columns.apply(i), values.get(i), byPosition);
        }
    }

    /** A value for each field. Names that are spelt exactly, as nearly all are, need no {@link ColumnNames}. */
    static List<?> inOrder(List<Field> fields, Map<?, ?> byName) {
        @Nullable Object[] values = new Object[fields.size()];
        int found = 0;
        for (int i = 0; i < values.length; i++) {
            String name = fields.get(i).name();
            values[i] = byName.get(name);
            found += values[i] != null || byName.containsKey(name) ? 1 : 0;
        }
        if (found < byName.size()) {
            var names = new ColumnNames(fields);
            var given = byName.entrySet().stream()
                    .filter(entry -> entry.getValue() != null || names.has(String.valueOf(entry.getKey())))
                    .toList();
            int[] positions = names.positionsIn(
                    given.stream().map(entry -> String.valueOf(entry.getKey())).toList());
            for (int i = 0; i < values.length; i++) {
                values[i] = positions[i] < 0 ? null : given.get(positions[i]).getValue();
            }
        }
        return Arrays.asList(values);
    }

    private static void appendNamed(ColumnBuilder column, @Nullable Object value, boolean byPosition) {
        try {
            append(column, value, byPosition);
        } catch (BadRowException e) {
            throw e.within(column.field().name());
        }
    }
}
