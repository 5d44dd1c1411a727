package io.tidewater.client.stream;

import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.ColumnNames;
import io.tidewater.api.rows.Rounding;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.SchemaHistory;
import io.tidewater.api.schema.Type;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What names mean to a connector, which outlives its writers. A name goes to the column that had it last, or nowhere if that was
 * dropped. So a connector can always write in the table's newest schema.
 */
public final class FormerNames {
    private static final int TOP = 0;

    /** Reads a value that is not nested, or has the wrong shape for its column. */
    public interface Leaves {
        @Nullable
        Object read(Type type, @Nullable Object value);
    }

    /** A name within the field that has this id. */
    private record Name(int parent, String text) {
        static Name of(int parent, String name) {
            return new Name(parent, name.strip().toLowerCase(Locale.ROOT));
        }
    }

    private final Schema schema;
    private final Rounding rounding;
    private final Field top;

    /** By exact name too, since names that differ only by blanks can stand side by side. The first takes any other spelling. */
    private final Map<Name, Map<String, Integer>> lastIds = new HashMap<>();

    private final Map<Integer, Field> fields = new HashMap<>();
    private final boolean isEmpty;

    /** The schemas whose names count, oldest first. */
    public FormerNames(List<Schema> schemas) {
        this(schemas, Rounding.USUAL);
    }

    /** The same for a connector that builds its rows by the table's {@link #rounding}. */
    public FormerNames(List<Schema> schemas, Rounding rounding) {
        this.rounding = rounding;
        schema = schemas.get(schemas.size() - 1);
        top = topOf(schema);
        for (int id = 0; id < schemas.size(); id++) {
            if (id + 1 == schemas.size() || !schemas.get(id + 1).isExtensionOf(schemas.get(id))) {
                noteNamesIn(topOf(schemas.get(id)));
            }
        }
        schema.allFields().forEach(field -> fields.put(field.id(), field));
        isEmpty = new SchemaHistory(schemas).firstWithCurrentNames() == 0;
    }

    private static Field topOf(Schema schema) {
        return new Field(TOP, "row", new Type.Struct(schema.fields()), true);
    }

    private void noteNamesIn(Field parent) {
        var holders = new HashMap<Name, Map<String, Integer>>();
        for (Field field : parent.type().children()) {
            holders.computeIfAbsent(Name.of(parent.id(), field.name()), name -> new LinkedHashMap<>())
                    .put(field.name(), field.id());
            noteNamesIn(field);
        }
        holders.forEach((name, ids) -> {
            Map<String, Integer> earlier = lastIds.put(name, ids);
            // A column does not inherit the name of one that stood beside it.
            if (earlier != null && !Collections.disjoint(earlier.values(), ids.values())) {
                earlier.forEach(ids::putIfAbsent);
            }
        });
    }

    /** The newest. */
    public Rounding rounding() {
        return rounding;
    }

    public Schema schema() {
        return schema;
    }

    /** The parent of the top-level columns. */
    public Field top() {
        return top;
    }

    public boolean isEmpty() {
        return isEmpty;
    }

    public Optional<Field> find(Field parent, String name) {
        return Optional.ofNullable(fields.get(idOf(parent.id(), name)));
    }

    /** The id of the column that had this name last, even if it was dropped. */
    public Optional<Integer> lastId(Field parent, String name) {
        return Optional.ofNullable(idOf(parent.id(), name));
    }

    public boolean wasDropped(Field parent, String name) {
        Integer id = idOf(parent.id(), name);
        return id != null && !fields.containsKey(id);
    }

    /** One of these names that has since passed to another column. */
    public Optional<String> movedIn(FormerNames later) {
        return lastIds.entrySet().stream()
                .flatMap(name -> name.getValue().entrySet().stream()
                        .filter(held ->
                                !held.getValue().equals(later.idOf(name.getKey().parent(), held.getKey()))))
                .map(Map.Entry::getKey)
                .findAny();
    }

    private @Nullable Integer idOf(int parent, String name) {
        Map<String, Integer> ids = lastIds.get(Name.of(parent, name));
        return ids == null
                ? null
                : ids.getOrDefault(name, ids.values().iterator().next());
    }

    /** The row in the newest names. Unknown names and values of the wrong shape are left for the value rules to refuse. */
    @SuppressWarnings("unchecked") // The client reads any other key as its text.
    public Map<String, ?> rename(Map<String, ?> row, Leaves leaves) {
        return (Map<String, ?>) members(top, row, leaves);
    }

    private Map<?, ?> members(Field parent, Map<?, ?> given, Leaves leaves) {
        var members = new LinkedHashMap<@Nullable Object, @Nullable Object>();
        given.forEach((name, value) -> {
            Integer id = idOf(parent.id(), String.valueOf(name));
            Field field = fields.get(id);
            if (id == null) {
                members.put(name, value);
            } else if (field != null && value != null) {
                Object own = value(field, value, leaves);
                Object other = members.put(field.name(), own);
                // A producer may send both names for a while.
                if (other != null && !same(own, other)) {
                    throw ColumnNames.repeated(field.name());
                }
            }
        });
        return members;
    }

    private @Nullable Object value(Field field, @Nullable Object value, Leaves leaves) {
        Type type = field.type();
        try {
            if (type instanceof Type.Struct && value instanceof Map<?, ?> members) {
                return members(field, members, leaves);
            } else if (type instanceof Type.ListOf list && value instanceof Collection<?> elements) {
                return elements.stream()
                        .map(element -> value(list.element(), element, leaves))
                        .toList();
            } else if (type instanceof Type.MapOf map && value instanceof Map<?, ?> entries) {
                var own = new LinkedHashMap<@Nullable Object, @Nullable Object>();
                entries.forEach(
                        (key, inner) -> own.put(value(map.key(), key, leaves), value(map.value(), inner, leaves)));
                return own;
            } else if (type instanceof Type.MapOf && value instanceof Collection<?> entries) {
                return entries.stream().map(each -> entry(field, each, leaves)).toList();
            }
            return leaves.read(type, value);
        } catch (BadRowException bad) {
            throw bad.within(field.name());
        }
    }

    private @Nullable Object entry(Field map, @Nullable Object entry, Leaves leaves) {
        List<Field> parts = map.type().children();
        if (entry instanceof List<?> pair && pair.size() == 2) {
            return Arrays.asList(value(parts.get(0), pair.get(0), leaves), value(parts.get(1), pair.get(1), leaves));
        }
        return entry instanceof Map<?, ?> named ? members(map, named, leaves) : entry;
    }

    /** Compares bytes by their contents, at any depth. */
    private static boolean same(@Nullable Object one, @Nullable Object other) {
        if (one instanceof List<?> these && other instanceof List<?> those) {
            return these.size() == those.size()
                    && IntStream.range(0, these.size()).allMatch(i -> same(these.get(i), those.get(i)));
        } else if (one instanceof Map<?, ?> these && other instanceof Map<?, ?> those) {
            return these.size() == those.size() && these.entrySet().stream().allMatch(entry -> holds(those, entry));
        }
        return Objects.deepEquals(one, other);
    }

    private static boolean holds(Map<?, ?> map, Map.Entry<?, ?> entry) {
        return map.containsKey(entry.getKey())
                ? same(map.get(entry.getKey()), entry.getValue())
                : map.entrySet().stream()
                        .anyMatch(own -> same(own.getKey(), entry.getKey()) && same(own.getValue(), entry.getValue()));
    }
}
