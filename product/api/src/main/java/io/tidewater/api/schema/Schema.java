package io.tidewater.api.schema;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32;

/** A table's columns. On the wire it is Iceberg's schema JSON, and {@code toString} is the inverse of {@link #parse}. */
public record Schema(List<Field> fields) {
    /** Takes the fields' ids as they are, and checks nothing. */
    public Schema {
        fields = List.copyOf(fields);
    }

    /** Numbers the fields as Iceberg does for a new table, and validates the result. */
    public static Schema of(List<Field> fields) {
        return new Schema(numbered(fields, idsAfter(0))).validate();
    }

    public static Schema of(Field... fields) {
        return of(List.of(fields));
    }

    /** Reads columns such as {@code id long not null, url string, tags list<string>}. */
    public static Schema parse(String columns) {
        return of(SchemaSyntax.parseFields(columns));
    }

    /** Reads Iceberg's schema JSON. It also takes a string for {@link #parse}, so that other clients need no parser. */
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static Schema fromJson(JsonNode json) {
        return json.isTextual() ? parse(json.textValue()) : new Schema(SchemaJson.readFields(json, 0));
    }

    @JsonValue
    public JsonNode toJson() {
        return SchemaJson.write(new Type.Struct(fields));
    }

    public int size() {
        return fields.size();
    }

    public Field field(int index) {
        return fields.get(index);
    }

    /** The column of this name, in any letter case, or a failure that lists the columns. */
    public Field field(String name) {
        int index = indexOf(name);
        if (index < 0) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST, "no column " + Lexer.show(name) + ": the columns are " + listNames(fields));
        }
        return fields.get(index);
    }

    /** The same for a name that may be in double quotes, and whose column must not be nested. */
    public Field primitiveColumn(String text) {
        String name = text.strip();
        boolean quoted = name.length() > 2 && name.startsWith("\"") && name.endsWith("\"");
        Field field = field(quoted ? name.substring(1, name.length() - 1).replace("\"\"", "\"") : name);
        if (field.type().isNested()) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST, "the column is a " + field.type() + ", not of a primitive type");
        }
        return field;
    }

    /** The position of the column of this name, in any letter case, or -1. */
    public int indexOf(String name) {
        for (int i = 0; i < fields.size(); i++) {
            if (fields.get(i).name().equalsIgnoreCase(name)) {
                return i;
            }
        }
        return -1;
    }

    public List<String> names() {
        return fields.stream().map(Field::name).toList();
    }

    /** The first of the fields' names, for a message. */
    public static String listNames(List<Field> fields) {
        List<String> shown = fields.stream()
                .limit(30)
                .map(field -> Lexer.quoteName(field.name()))
                .toList();
        return String.join(", ", shown) + (shown.size() < fields.size() ? ", ..." : "");
    }

    /** These columns in this order, with their ids unchanged. */
    public Schema select(List<String> names) {
        return new Schema(names.stream().map(this::field).distinct().toList());
    }

    /** The highest field id at any depth. */
    public int highestId() {
        return highestId(fields);
    }

    /** Returns this schema if a table can have it. Call it on any schema that arrives from outside. */
    public Schema validate() {
        SchemaRules.validate(this);
        return this;
    }

    /**
     * This schema with an optional column at the end, or for a path such as {@code context.locale}, at the end of that
     * struct. A name with a dot in it goes in double quotes.
     */
    public Schema addColumn(String path, Type type) {
        ColumnPath column = ColumnPath.parse(path);
        List<Field> added = numbered(List.of(Field.optional(column.name(), type)), idsAfter(highestId()));
        return new Schema(column.add(fields, added.get(0))).validate();
    }

    /** This schema with one column, or a field at a path, of a wider type. See {@link Type#widensTo}. */
    public Schema widen(String path, Type wider) {
        Schema next = new Schema(pathOf(path).retype(fields, wider));
        next.checkEvolvesFrom(this);
        return next;
    }

    /** This schema with another name for a column, or for the field at a path. */
    public Schema renameColumn(String path, String name) {
        String parent = String.join(".", pathOf(path).parents()) + ".";
        if (!pathOf(path).parents().isEmpty() && name.startsWith(parent)) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST,
                    "give the new name without the path: " + Lexer.show(name.substring(parent.length())));
        }
        return new Schema(pathOf(path).replace(fields, field -> List.of(field.withName(name)))).validate();
    }

    /** This schema without a column, or without the field at a path. */
    public Schema dropColumn(String path) {
        return new Schema(pathOf(path).replace(fields, field -> List.of())).validate();
    }

    /** This schema with the field that has this id made optional. The fields around it and inside it stay as they are. */
    public Schema allowNull(int fieldId) {
        return new Schema(allowNull(new Type.Struct(fields), fieldId).children());
    }

    private static Type allowNull(Type parent, int fieldId) {
        if (parent instanceof Type.MapOf map && map.key().id() == fieldId) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, "the key of a map can never be null");
        }
        return parent.withChildren(parent.children().stream()
                .map(child ->
                        child.id() == fieldId ? child.asOptional() : child.withType(allowNull(child.type(), fieldId)))
                .toList());
    }

    /** The first field, at any depth, that was required in an earlier version of this schema and is optional here. */
    public Optional<Field> madeOptionalSince(Schema earlier) {
        Set<Integer> required =
                earlier.allFields().filter(Field::required).map(Field::id).collect(Collectors.toSet());
        return allFields()
                .filter(field -> !field.required() && required.contains(field.id()))
                .findFirst();
    }

    /** The column of this name or the field at this path, or a failure that says what there is. */
    public Field fieldAt(String path) {
        return pathOf(path).find(fields);
    }

    private ColumnPath pathOf(String path) {
        return indexOf(path) >= 0 ? new ColumnPath(List.of(), path) : ColumnPath.parse(path);
    }

    /** The fields at every depth, each before its children. */
    public Stream<Field> allFields() {
        return fields.stream()
                .flatMap(field ->
                        Stream.concat(Stream.of(field), new Schema(field.type().children()).allFields()));
    }

    /** The field with this id, at any depth. */
    public Optional<Field> findField(int id) {
        return allFields().filter(field -> field.id() == id).findFirst();
    }

    /** The names that lead to the field with this id, or none if there is no such field. */
    public List<String> pathTo(int id) {
        for (Field field : fields) {
            List<String> below = new Schema(field.type().children()).pathTo(id);
            if (field.id() == id || !below.isEmpty()) {
                return Stream.concat(Stream.of(field.name()), below.stream()).toList();
            }
        }
        return List.of();
    }

    /** This schema with every float, at any depth, as a double. */
    public Schema withDoubles() {
        return new Schema(withDoubles(fields));
    }

    private static List<Field> withDoubles(List<Field> fields) {
        List<Field> wide = new ArrayList<>(fields.size());
        for (Field field : fields) {
            Type type = field.type();
            if (type.isNested()) {
                wide.add(field.withType(type.withChildren(withDoubles(type.children()))));
            } else {
                wide.add(type.equals(Type.FLOAT) ? field.withType(Type.DOUBLE) : field);
            }
        }
        return wide;
    }

    /** Whether it has every field of an earlier schema, under the same name. */
    public boolean isExtensionOf(Schema earlier) {
        return earlier.size() <= size()
                && IntStream.range(0, earlier.size()).allMatch(i -> {
                    Field was = earlier.field(i);
                    Field is = field(i);
                    return was.id() == is.id()
                            && was.name().equals(is.name())
                            && (!was.type().isNested()
                                    || new Schema(is.type().children())
                                            .isExtensionOf(new Schema(was.type().children())));
                });
    }

    /** Whether a float of an earlier version of this schema is a double here. */
    public boolean widensAFloatOf(Schema earlier) {
        return widensAFloat(earlier.fields, fields);
    }

    /** Fields keep their order, and new ones come last. */
    private static boolean widensAFloat(List<Field> earlier, List<Field> later) {
        int next = 0;
        for (Field old : earlier) {
            if (next < later.size() && later.get(next).id() == old.id()) {
                Type from = old.type();
                Type to = later.get(next++).type();
                if (from.equals(Type.FLOAT) ? to.equals(Type.DOUBLE) : widensAFloat(from.children(), to.children())) {
                    return true;
                }
            }
        }
        return false;
    }

    public static boolean isColumnName(String name) {
        try {
            of(Field.optional(name, Type.STRING));
            return true;
        } catch (TidewaterException refused) {
            return false;
        }
    }

    /** Fails unless this is a valid schema that only adds optional fields to the previous one, or widens its types. */
    public void checkEvolvesFrom(Schema previous) {
        SchemaRules.checkEvolution("", previous.fields, fields, previous.highestId());
        validate();
    }

    @Override
    public String toString() {
        return SchemaSyntax.format(fields);
    }

    /**
     * Tells this schema from another that has been given the same id, as can happen after an accepted loss. Clients and nodes of different
     * releases compare it, so it must not change.
     */
    public long hash() {
        var crc = new CRC32();
        crc.update(toString().getBytes(StandardCharsets.UTF_8));
        return crc.getValue();
    }

    private static int highestId(List<Field> fields) {
        int highest = 0;
        for (Field field : fields) {
            highest = Math.max(
                    highest, Math.max(field.id(), highestId(field.type().children())));
        }
        return highest;
    }

    static IntSupplier idsAfter(int last) {
        return IntStream.iterate(last + 1, id -> id + 1).iterator()::nextInt;
    }

    /** Siblings are numbered before their children, which is Iceberg's order. */
    static List<Field> numbered(List<Field> fields, IntSupplier nextId) {
        int[] ids = IntStream.generate(nextId).limit(fields.size()).toArray();
        List<Field> result = new ArrayList<>();
        for (int i = 0; i < ids.length; i++) {
            Field field = fields.get(i);
            Type type = field.type().withChildren(numbered(field.type().children(), nextId));
            result.add(new Field(ids[i], field.name(), type, field.required()));
        }
        return result;
    }
}
