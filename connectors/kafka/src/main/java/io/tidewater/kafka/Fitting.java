package io.tidewater.kafka;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.ColumnNames;
import io.tidewater.api.rows.NewColumns;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.rows.RowBatchBuilder;
import io.tidewater.api.rows.ValueText;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Lexer;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.SchemaHistory;
import io.tidewater.api.schema.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.connect.data.Struct;
import org.jspecify.annotations.Nullable;

/**
 * Reads records for one table. Nobody chooses when a task opens its streams, so a connector counts as a writer that is always open:
 * a former name goes to its renamed column, or nowhere if that was dropped. JSON gives bytes in Base64.
 */
final class Fitting {
    private static final int TOP = 0;

    /** A name within the field that has this id. */
    private record Name(int parent, String text) {
        static Name of(int parent, String name) {
            return new Name(parent, name.strip().toLowerCase(Locale.ROOT));
        }
    }

    /** A name as a record has it. */
    private record Spelling(int parent, String text) {}

    private final Schema schema;
    private final Field top;

    /** By exact name too, since names that differ only by blanks can stand side by side. The first takes any other spelling. */
    private final Map<Name, Map<String, Integer>> lastIds = new HashMap<>();

    private final Map<Integer, Field> fields = new HashMap<>();
    private final Set<Spelling> formerNamesMet = new HashSet<>();
    private final boolean hasFormerNames;
    private final boolean hasBytes;

    /** The table's schemas, oldest first. */
    Fitting(List<Schema> schemas) {
        schema = schemas.get(schemas.size() - 1);
        top = topOf(schema);
        for (int id = 0; id < schemas.size(); id++) {
            if (id + 1 == schemas.size() || !schemas.get(id + 1).isExtensionOf(schemas.get(id))) {
                noteNamesIn(topOf(schemas.get(id)));
            }
        }
        schema.allFields().forEach(field -> fields.put(field.id(), field));
        hasFormerNames = new SchemaHistory(schemas).firstWithCurrentNames() > 0;
        hasBytes = schema.allFields().anyMatch(field -> field.type().kind() == Type.Kind.BINARY);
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

    boolean hasMetFormerNames() {
        return !formerNamesMet.isEmpty();
    }

    /** Forgets the former names that it has met, or throws if one of them has passed to another column. */
    void confirmFormerNames(Fitting newest) {
        for (Spelling name : formerNamesMet) {
            if (!Objects.equals(idOf(name), newest.idOf(name))) {
                throw new TidewaterException(
                        ErrorCode.SCHEMA_CONFLICT,
                        "the name " + Lexer.show(name.text()) + " has passed to another column");
            }
        }
        formerNamesMet.clear();
    }

    /** Whether it could be stored once the table had gained these columns. */
    boolean fits(Row row, Schema all) {
        try {
            RowBatchBuilder alone = RowBatch.builder(all);
            alone.addRow(valuesOf(row));
            return alone.sizeBytes() <= TableFeed.MOST_ROW_BYTES;
        } catch (BadRowException misfit) {
            return false;
        }
    }

    /** What the rows have and the table lacks, unless no table could take them. */
    Optional<Schema> newColumns(List<Row> rows) {
        var found = new NewColumns(schema);
        try {
            for (Row row : rows) {
                if (row.record().value() instanceof Struct struct) {
                    found.declare(type(top, ConnectTypes.typeOf(struct.schema())));
                } else {
                    show(valuesOf(row), found);
                }
            }
        } catch (BadRowException misfit) {
            return Optional.empty();
        }
        return found.result();
    }

    private static void show(@Nullable Object value, NewColumns place) {
        if (value instanceof JsonNumber) {
            place.seeNumber(value.toString());
        } else if (value instanceof List<?> elements) {
            place.seeList().ifPresent(inner -> elements.forEach(element -> show(element, inner)));
        } else if (value instanceof Map<?, ?> members
                && members.keySet().stream().allMatch(String.class::isInstance)) {
            if (place.seeObject()) {
                members.forEach((name, member) -> place.member((String) name).ifPresent(inner -> show(member, inner)));
            }
        } else {
            place.see(value);
        }
    }

    @SuppressWarnings("unchecked") // The client reads any other key as its text.
    Map<String, ?> valuesOf(Row row) {
        return hasFormerNames || (hasBytes && row.isJson())
                ? (Map<String, ?>) members(top, row.values(), row.isJson())
                : row.values();
    }

    /** A value of the wrong shape is left for the value rules to refuse. */
    private @Nullable Object value(Field field, @Nullable Object value, boolean json) {
        Type type = field.type();
        try {
            if (type instanceof Type.Struct && value instanceof Map<?, ?> members) {
                return members(field, members, json);
            } else if (type instanceof Type.ListOf list && value instanceof List<?> elements) {
                return elements.stream()
                        .map(element -> value(list.element(), element, json))
                        .toList();
            } else if (type instanceof Type.MapOf map && value instanceof Map<?, ?> entries) {
                var own = new LinkedHashMap<@Nullable Object, @Nullable Object>();
                entries.forEach((key, inner) -> own.put(value(map.key(), key, json), value(map.value(), inner, json)));
                return own;
            } else if (type instanceof Type.MapOf && value instanceof List<?> entries) {
                return entries.stream().map(each -> entry(field, each, json)).toList();
            }
            return json && type.kind() == Type.Kind.BINARY && value instanceof String text
                    ? ValueText.parse(type, text)
                    : value;
        } catch (BadRowException bad) {
            throw bad.within(field.name());
        }
    }

    private @Nullable Object entry(Field map, @Nullable Object entry, boolean json) {
        List<Field> parts = map.type().children();
        if (entry instanceof List<?> pair && pair.size() == 2) {
            return Arrays.asList(value(parts.get(0), pair.get(0), json), value(parts.get(1), pair.get(1), json));
        }
        return entry instanceof Map<?, ?> named ? members(map, named, json) : entry;
    }

    private Map<?, ?> members(Field parent, Map<?, ?> given, boolean json) {
        var members = new LinkedHashMap<@Nullable Object, @Nullable Object>();
        given.forEach((name, value) -> {
            Integer id = idOf(parent, name);
            Field field = fields.get(id);
            if (id != null
                    && value != null
                    && hasFormerNames
                    && (field == null || !field.name().equals(name))) {
                formerNamesMet.add(new Spelling(parent.id(), String.valueOf(name)));
            }
            if (id == null) {
                members.put(name, value);
            } else if (field != null && value != null) {
                Object own = value(field, value, json);
                Object other = members.put(field.name(), own);
                // A producer may send both names for a while.
                if (other != null && !Objects.deepEquals(other, own)) {
                    throw ColumnNames.repeated(field.name());
                }
            }
        });
        return members;
    }

    /** A record's own type, in the table's names. */
    private Type type(Field parent, Type declared) {
        if (!declared.isNested() || declared.kind() != parent.type().kind()) {
            return declared;
        }
        var children = new ArrayList<Field>();
        for (Field child : declared.children()) {
            Integer id = idOf(parent, child.name());
            Field field = fields.get(id);
            if (id == null) {
                children.add(child);
            } else if (field != null) {
                children.add(field.withType(type(field, child.type())));
            }
        }
        return declared.withChildren(children);
    }

    private @Nullable Integer idOf(Field parent, @Nullable Object name) {
        return idOf(new Spelling(parent.id(), String.valueOf(name)));
    }

    private @Nullable Integer idOf(Spelling name) {
        Map<String, Integer> ids = lastIds.get(Name.of(name.parent(), name.text()));
        return ids == null
                ? null
                : ids.getOrDefault(name.text(), ids.values().iterator().next());
    }
}
