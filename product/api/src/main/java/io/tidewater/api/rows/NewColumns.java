package io.tidewater.api.rows;

import io.tidewater.api.Limits;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.api.schema.Type.Kind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the columns and nested fields that rows bring and a schema lacks, and a type for each. An instance stands for
 * one place in the rows. Values that no one type holds are left for the value rules to refuse. Not thread-safe.
 */
public final class NewColumns {
    /** The first amounts that a writer sends may happen to be round, and a scale cannot be raised later. */
    private static final int LEAST_SCALE = 9;

    private static final long MOST_EXACT_IN_DOUBLE = 1L << 53;

    private final @Nullable NewColumns root;
    private final int depth;
    private final @Nullable Type known;
    private final Map<String, NewColumns> byName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    private final Map<String, NewColumns> members = new LinkedHashMap<>();

    /** A primitive type, or for a nested one only its kind. */
    private @Nullable Type seen;

    private @Nullable NewColumns key;
    private @Nullable NewColumns item;
    private boolean tooLongForDouble;
    private boolean fractional;
    private int found;

    public NewColumns(Schema schema) {
        this(null, 0, new Type.Struct(schema.fields()));
    }

    private NewColumns(@Nullable NewColumns root, int depth, @Nullable Type known) {
        this.root = root;
        this.depth = depth;
        this.known = known;
        this.seen = known;
        if (known instanceof Type.Struct struct) {
            struct.fields().forEach(field -> add(field.name(), child(field.type())));
        } else if (known != null && known.isNested()) {
            item = child(itemOf(known));
        }
    }

    /** The new columns, and the nested ones that lead to new fields. */
    public Optional<Schema> result() {
        try {
            return Optional.ofNullable(type()).map(row -> Schema.of(row.children()));
        } catch (TidewaterException noTableCanHaveThem) {
            return Optional.empty();
        }
    }

    /** Takes a row, or any value here, in the classes that {@link Values} lists. */
    public void see(@Nullable Object value) {
        if (value instanceof Map<?, ?> map) {
            boolean named = known != null || map.keySet().stream().allMatch(CharSequence.class::isInstance);
            if (named ? seeObject() : becomes(Type.map(Type.STRING, Type.STRING))) {
                map.forEach((name, inner) -> {
                    if (!named) {
                        key().ifPresent(keys -> keys.see(name));
                    }
                    member(String.valueOf(name)).ifPresent(place -> place.see(inner));
                });
            }
        } else if (value instanceof Collection<?> list) {
            seeList().ifPresent(place -> list.forEach(place::see));
        } else if (value != null && known == null) {
            tooLongForDouble |=
                    value instanceof Long number && (number > MOST_EXACT_IN_DOUBLE || number < -MOST_EXACT_IN_DOUBLE);
            Optional.ofNullable(typeOf(value)).ifPresent(this::seePrimitive);
        }
    }

    /** Takes an input that states its own types. */
    public void declare(Type type) {
        if (!type.isNested()) {
            seePrimitive(type);
        } else if (becomes(type)) {
            if (type instanceof Type.Struct struct) {
                struct.fields().forEach(field -> member(field.name()).ifPresent(place -> place.declare(field.type())));
                return;
            }
            if (type instanceof Type.MapOf map) {
                key().ifPresent(keys -> keys.declare(map.key().type()));
            }
            item().ifPresent(place -> place.declare(itemOf(type)));
        }
    }

    /** Notes an object here, and says whether its {@link #member}s matter. */
    public boolean seeObject() {
        return seen instanceof Type.MapOf || becomes(Type.struct());
    }

    /** Notes a list here, and gives the place of its elements if they matter. */
    public Optional<NewColumns> seeList() {
        return becomes(Type.list(Type.STRING)) ? item() : Optional.empty();
    }

    /** The place of an object's member, unless no column can have its name. */
    public Optional<NewColumns> member(String name) {
        if (seen instanceof Type.MapOf) {
            return item();
        }
        NewColumns member = byName.get(name.strip());
        if (member == null && Schema.isColumnName(name.strip()) && hasRoom()) {
            member = child(null);
            add(name.strip(), member);
        }
        return Optional.ofNullable(member);
    }

    private void add(String name, NewColumns member) {
        byName.putIfAbsent(name.strip(), member);
        members.put(name, member);
    }

    private Optional<NewColumns> key() {
        key = key == null && hasRoom() ? child(null) : key;
        return Optional.ofNullable(key);
    }

    private Optional<NewColumns> item() {
        item = item == null && hasRoom() ? child(null) : item;
        return Optional.ofNullable(item);
    }

    private NewColumns child(@Nullable Type type) {
        return new NewColumns(root == null ? this : root, depth + 1, type);
    }

    /** Room for more than a node will add, so that it is the node that refuses, and says why. */
    private boolean hasRoom() {
        NewColumns top = root == null ? this : root;
        return depth <= Limits.MAX_NESTING && top.found++ <= Limits.MAX_GAINED_COLUMNS;
    }

    private boolean becomes(Type nested) {
        seen = seen == null ? nested : seen;
        return seen.kind() == nested.kind();
    }

    private void seePrimitive(Type type) {
        fractional |= type.kind() == Kind.DOUBLE || type.kind() == Kind.FLOAT;
        if (seen == null) {
            seen = type;
        } else if (known == null && !seen.isNested() && !seen.equals(type)) {
            seen = holding(seen, type);
        }
    }

    private static Type holding(Type first, Type second) {
        if (ValueRules.isNumber(first.kind()) && ValueRules.isNumber(second.kind())) {
            int scale = Math.max(scaleOf(first), scaleOf(second));
            return scale < 0 ? Type.LONG : Type.decimal(Type.Decimal.MAX_PRECISION, scale);
        }
        boolean later = second.kind() == Kind.STRING
                || (first.kind() == Kind.DATE && ValueRules.takes(second.kind(), Kind.DATE));
        return later ? second : first;
    }

    /** A list's element, or a map's value. */
    private static Type itemOf(Type collection) {
        return collection.children().get(collection.children().size() - 1).type();
    }

    private static int scaleOf(Type number) {
        return number instanceof Type.Decimal decimal ? decimal.scale() : -1;
    }

    /** Null while nothing here needs a column: a null tells no type, and is lost by having none. */
    private @Nullable Type type() {
        if (seen == null || (known != null && !known.isNested())) {
            return null;
        }
        return switch (seen.kind()) {
            case STRUCT -> structType();
            case LIST -> itemType().map(Type::list).orElse(null);
            case MAP -> {
                Type keys = Objects.requireNonNullElse(key == null ? null : key.type(), Type.STRING);
                yield itemType().map(values -> Type.map(keys, values)).orElse(null);
            }
            default -> withFractions(seen);
        };
    }

    /** A double would round a long id or a decimal without a word, so beside those it is the fractions that must fit. */
    private Type withFractions(Type type) {
        if (!fractional || type.kind() != Kind.LONG) {
            return type;
        }
        return tooLongForDouble ? Type.decimal(Type.Decimal.MAX_PRECISION, LEAST_SCALE) : Type.DOUBLE;
    }

    private Optional<Type> itemType() {
        Optional<Type> type = Optional.ofNullable(item == null ? null : item.type());
        return known == null ? type.or(() -> Optional.of(Type.STRING)) : type;
    }

    private @Nullable Type structType() {
        var fields = new ArrayList<Field>();
        members.forEach((name, member) ->
                Optional.ofNullable(member.type()).ifPresent(type -> fields.add(Field.optional(name, type))));
        if (fields.isEmpty() && known == null) {
            // An object is a value even if it holds none, and a struct must have a field.
            members.keySet().forEach(name -> fields.add(Field.optional(name, Type.STRING)));
            return fields.isEmpty() ? Type.map(Type.STRING, Type.STRING) : new Type.Struct(fields);
        }
        return fields.isEmpty() ? null : new Type.Struct(fields);
    }

    private static @Nullable Type typeOf(Object value) {
        if (value instanceof BigDecimal decimal) {
            return Type.decimal(
                    Type.Decimal.MAX_PRECISION,
                    Math.min(Type.Decimal.MAX_PRECISION, Math.max(LEAST_SCALE, decimal.scale())));
        } else if (value instanceof BigInteger big && big.bitLength() >= Long.SIZE) {
            return Type.decimal(Type.Decimal.MAX_PRECISION, 0);
        }
        Kind kind = ValueRules.kindOf(Times.withoutZone(value), Kind.MAP);
        return kind == null ? null : new Type.Simple(kind == Kind.DECIMAL ? Kind.LONG : kind);
    }
}
