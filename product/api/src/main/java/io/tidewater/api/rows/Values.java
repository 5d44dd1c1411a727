package io.tidewater.api.rows;

import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Lexer;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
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
 * Instant (timestamptz), String, byte[], UUID, List, Map, and a Map by field name for a struct. On the way in, a number
 * of any class is taken if it fits, and so are OffsetDateTime and ZonedDateTime, and a List for a struct.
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

    static void append(ColumnBuilder column, @Nullable Object value) {
        Type type = column.field().type();
        if (value == null) {
            if (column.field().required()) {
                throw BadRowException.nullInRequired();
            }
            column.appendNull();
            return;
        }
        switch (type.kind()) {
            case BOOLEAN -> column.appendBoolean(as(Boolean.class, value, type));
            case INT -> column.appendInt(Numbers.toInt(as(Number.class, value, type)));
            case LONG -> column.appendLong(Numbers.toLong(as(Number.class, value, type)));
            case FLOAT -> column.appendFloat(Numbers.toFloat(as(Number.class, value, type)));
            case DOUBLE -> column.appendDouble(Numbers.toDouble(as(Number.class, value, type)));
            case DECIMAL -> Numbers.appendDecimal(column, as(Number.class, value, type));
            case DATE -> column.appendInt(Times.days(as(LocalDate.class, value, type)));
            case TIMESTAMP ->
                column.appendLong(
                        Times.micros(as(LocalDateTime.class, value, type).toInstant(ZoneOffset.UTC)));
            case TIMESTAMPTZ -> column.appendLong(Times.micros(as(Instant.class, Times.withoutZone(value), type)));
            case STRING ->
                column.appendString(as(CharSequence.class, value, type).toString());
            case BINARY -> column.appendBytes(as(byte[].class, value, type));
            case UUID -> {
                UUID uuid = as(UUID.class, value, type);
                column.appendBytes(ByteBuffer.allocate(Layout.WIDE_BYTES)
                        .putLong(uuid.getMostSignificantBits())
                        .putLong(uuid.getLeastSignificantBits())
                        .array());
            }
            case LIST -> {
                Collection<?> elements = as(Collection.class, value, type);
                elements.forEach(element -> appendNamed(column.child(0), element));
            }
            case MAP -> {
                Map<?, ?> entries = as(Map.class, value, type);
                entries.keySet().forEach(key -> appendNamed(column.child(0), key));
                entries.values().forEach(entry -> appendNamed(column.child(1), entry));
            }
            case STRUCT -> appendFields(type, column::child, value);
        }
        if (type.isNested()) {
            column.endValue();
        }
    }

    /** Appends a row or a struct, given by name or by position. */
    static void appendFields(Type struct, IntFunction<ColumnBuilder> columns, Object value) {
        List<Field> fields = struct.children();
        List<?> values = value instanceof List<?> list ? list : inOrder(fields, as(Map.class, value, struct));
        if (values.size() != fields.size()) {
            throw new BadRowException("expected " + fields.size() + " values, found " + values.size());
        }
        for (int i = 0; i < fields.size(); i++) {
            appendNamed(columns.apply(i), values.get(i));
        }
    }

    private static List<?> inOrder(List<Field> fields, Map<?, ?> byName) {
        List<@Nullable Object> values = new ArrayList<>(fields.size());
        int found = 0;
        for (Field field : fields) {
            Object value = byName.get(field.name());
            values.add(value);
            found += value != null || byName.containsKey(field.name()) ? 1 : 0;
        }
        if (found < byName.size()) {
            for (Object name : byName.keySet()) {
                if (fields.stream().noneMatch(field -> field.name().equals(name))) {
                    throw unknownColumn(String.valueOf(name), fields);
                }
            }
        }
        return values;
    }

    public static BadRowException unknownColumn(String name, List<Field> known) {
        return new BadRowException("the table has no such column; it has " + Schema.listNames(known)).within(name);
    }

    private static void appendNamed(ColumnBuilder column, @Nullable Object value) {
        try {
            append(column, value);
        } catch (BadRowException e) {
            throw e.within(column.field().name());
        }
    }

    private static <T> T as(Class<T> expected, Object value, Type type) {
        if (!expected.isInstance(value)) {
            throw new BadRowException("expected " + type + ", found the "
                    + value.getClass().getSimpleName() + " " + Lexer.show(String.valueOf(value)));
        }
        return expected.cast(value);
    }
}
