package io.tidewater.api.rows;

import io.tidewater.api.Limits;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the columns and nested fields that rows bring and a schema lacks, and a type for each. An instance stands for
 * one place in the rows, where a {@link TypeGuess} judges the values. Those that no one type holds are left for the value
 * rules to refuse. The order in which it is shown things decides no type. Not thread-safe.
 */
public final class NewColumns {
    /** The first amounts that a writer sends may happen to be round, and a scale cannot be raised later. */
    private static final int LEAST_SCALE = 9;

    private final @Nullable NewColumns root;
    private final int depth;
    private final @Nullable Type known;
    private final Map<String, NewColumns> byName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    private final Map<String, NewColumns> members = new LinkedHashMap<>();

    private final TypeGuess values = new TypeGuess();

    /** The known type, or else one whose kind is that of the nested values here. */
    private @Nullable Type seen;

    /** What was said by inputs that have this place, but no value in it. It counts only if none has a value. */
    private @Nullable NewColumns blank;

    private @Nullable NewColumns key;
    private @Nullable NewColumns item;
    private boolean mixed;
    private boolean wholeFiles;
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

    /** For whole files, whose decimals get the scale that they have there. */
    public static NewColumns ofFiles(Schema schema) {
        var columns = new NewColumns(schema);
        columns.wholeFiles = true;
        return columns;
    }

    /**
     * The type with every {@code int} as a {@code long} and every {@code float} as a {@code double}, at any depth. A column that
     * no person chose gets this type, because its writers may later widen their own, as Avro allows.
     */
    public static Type widened(Type type) {
        if (type.isNested()) {
            return type.withChildren(type.children().stream()
                    .map(child -> child.withType(widened(child.type())))
                    .toList());
        }
        return type.equals(Type.INT) ? Type.LONG : type.equals(Type.FLOAT) ? Type.DOUBLE : type;
    }

    /** The new columns, and the nested ones that lead to new fields. Any that no table could have is left out. */
    public Optional<Schema> result() {
        List<Field> columns = Stream.ofNullable(type())
                .flatMap(row -> row.children().stream())
                .filter(column -> asSchema(List.of(column)).isPresent())
                .toList();
        return columns.isEmpty() ? Optional.empty() : asSchema(columns);
    }

    private static Optional<Schema> asSchema(List<Field> columns) {
        try {
            return Optional.of(Schema.of(columns));
        } catch (TidewaterException noTableCanHaveThem) {
            return Optional.empty();
        }
    }

    /** Takes a row, or any value here, in the classes that {@link Values} lists. */
    public void see(@Nullable Object value) {
        if (value instanceof Map<?, ?> map) {
            boolean named = known != null || map.keySet().stream().allMatch(CharSequence.class::isInstance);
            if (map.isEmpty() && seen instanceof Type.MapOf) {
                return;
            }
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
            values.seeObject(value);
        }
    }

    /** Takes a number as JSON spells it. */
    public void seeNumber(String text) {
        if (known == null) {
            values.seeNumber(text);
        }
    }

    /** Takes a string of JSON. Only whole files show enough of them to prove that a column holds times. */
    public void seeString(String text) {
        if (known == null && top().wholeFiles) {
            values.seeQuoted(text);
        } else {
            see(text);
        }
    }

    /** Takes a column of text, which must be gained even if it is empty. */
    public void seeCells(TypeGuess cells) {
        values.join(cells);
        seeBlank(Type.STRING);
    }

    /** Takes rows that state their own types. */
    public void seeBatch(RowBatch rows) {
        seeColumns(rows.schema().fields(), rows.columns());
    }

    private void seeColumns(List<Field> fields, List<Column> columns) {
        for (int i = 0; i < fields.size(); i++) {
            Type type = fields.get(i).type();
            Column column = columns.get(i);
            member(fields.get(i).name()).ifPresent(place -> place.seeColumn(type, column));
        }
    }

    private void seeColumn(Type type, Column column) {
        if (known != null && !known.isNested()) {
            return;
        }
        int[] present = IntStream.range(0, column.size())
                .filter(at -> !column.isNull(at))
                .toArray();
        if (present.length == 0 && known == null) {
            seeBlank(type);
        } else if (!type.isNested()) {
            values.declare(type);
            for (int i = 0; i < present.length && ValueRules.isNumber(type.kind()); i++) {
                values.measure((Number) Values.getPresent(type, column, present[i]));
            }
        } else if (column instanceof Column.Structs structs && becomes(type)) {
            seeColumns(type.children(), structs.children());
        } else if (column instanceof Column.Repeated repeated && becomes(type)) {
            List<Column> children = repeated.children();
            if (type instanceof Type.MapOf map) {
                key().ifPresent(keys -> keys.seeColumn(map.key().type(), children.get(0)));
            }
            item().ifPresent(place -> place.seeColumn(itemOf(type), children.get(children.size() - 1)));
        }
    }

    /** Readers give a column of no type as text, so that says nothing even among the blank. */
    private void seeBlank(Type type) {
        blank = blank == null ? new NewColumns(null, depth, null) : blank;
        if (!type.equals(Type.STRING)) {
            blank.declare(type);
        }
    }

    /** Takes an input that states its own types. */
    public void declare(Type type) {
        if (!type.isNested()) {
            values.declare(type);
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
        return known instanceof Type.MapOf || becomes(Type.struct());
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

    private NewColumns top() {
        return root == null ? this : root;
    }

    private NewColumns child(@Nullable Type type) {
        return new NewColumns(top(), depth + 1, type);
    }

    /** Room for more than a node will add, so that it is the node that refuses, and says why. */
    private boolean hasRoom() {
        return depth <= Limits.MAX_NESTING && top().found++ <= Limits.MAX_GAINED_COLUMNS;
    }

    private boolean becomes(Type nested) {
        boolean onlyEmptyObjects = known == null && seen instanceof Type.Struct && members.isEmpty();
        seen = seen == null || (onlyEmptyObjects && nested instanceof Type.MapOf) ? nested : seen;
        mixed |= seen.kind() != nested.kind();
        return seen.kind() == nested.kind();
    }

    /** A list's element, or a map's value. */
    private static Type itemOf(Type collection) {
        return collection.children().get(collection.children().size() - 1).type();
    }

    /** Null while nothing here needs a column: a null tells no type, and is lost by having none. */
    private @Nullable Type type() {
        if (seen == null && !values.isEmpty()) {
            return widened(values.type(top().wholeFiles ? 0 : LEAST_SCALE));
        }
        if (seen == null) {
            return blank == null ? null : Objects.requireNonNullElse(blank.type(), Type.STRING);
        }
        if (known == null && (mixed || values.hasValues())) {
            return Type.STRING;
        }
        return switch (seen.kind()) {
            case STRUCT -> structType();
            case LIST -> itemType().map(Type::list).orElse(null);
            case MAP -> {
                Type keys = Objects.requireNonNullElse(key == null ? null : key.type(), Type.STRING);
                yield itemType().map(items -> Type.map(keys, items)).orElse(null);
            }
            default -> null;
        };
    }

    private Optional<Type> itemType() {
        Optional<Type> type = Optional.ofNullable(item == null ? null : item.type());
        return known == null ? type.or(() -> Optional.of(Type.STRING)) : type;
    }

    private @Nullable Type structType() {
        var fields = new ArrayList<Field>();
        members.forEach((name, member) ->
                Optional.ofNullable(member.type()).ifPresent(type -> fields.add(Field.optional(name, type))));
        removeClashes(fields);
        if (fields.isEmpty() && known == null) {
            // An object is a value even if it holds none, and a struct must have a field.
            members.keySet().forEach(name -> fields.add(Field.optional(name, Type.STRING)));
            return fields.isEmpty() ? Type.map(Type.STRING, Type.STRING) : new Type.Struct(fields);
        }
        return fields.isEmpty() ? null : new Type.Struct(fields);
    }

    /** A table cannot have both {@code "a.b"} and a field {@code b} of {@code a}. The earlier stays. */
    private void removeClashes(List<Field> fields) {
        if (fields.isEmpty() || members.keySet().stream().noneMatch(name -> name.contains("."))) {
            return;
        }
        var owners = new TreeMap<String, String>(String.CASE_INSENSITIVE_ORDER);
        for (Field field : known == null ? List.<Field>of() : known.children()) {
            pathsOf(field).forEach(path -> owners.put(path, field.name()));
        }
        for (Field field : List.copyOf(fields)) {
            if (pathsOf(field)
                    .allMatch(path -> owners.getOrDefault(path, field.name()).equals(field.name()))) {
                pathsOf(field).forEach(path -> owners.put(path, field.name()));
            } else {
                fields.remove(field);
            }
        }
    }

    private static Stream<String> pathsOf(Field field) {
        Stream<String> below = field.type().children().stream().flatMap(NewColumns::pathsOf);
        return Stream.concat(Stream.of(field.name()), below.map(path -> field.name() + "." + path));
    }
}
