package io.tidewater.kafka;

import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.ColumnNames;
import io.tidewater.api.rows.NewColumns;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.rows.RowBatchBuilder;
import io.tidewater.api.rows.ValueText;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.SchemaHistory;
import io.tidewater.api.schema.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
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
        static Name of(Field parent, @Nullable Object name) {
            return new Name(parent.id(), String.valueOf(name).strip().toLowerCase(Locale.ROOT));
        }
    }

    private final Schema schema;
    private final Field top;
    private final Map<Name, Integer> lastIds = new HashMap<>();
    private final Map<Integer, Field> fields = new HashMap<>();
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
        for (Field field : parent.type().children()) {
            lastIds.put(Name.of(parent, field.name()), field.id());
            noteNamesIn(field);
        }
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
        return lastIds.get(Name.of(parent, name));
    }
}
