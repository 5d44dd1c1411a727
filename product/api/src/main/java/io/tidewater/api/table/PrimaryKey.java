package io.tidewater.api.table;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Lexer;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The columns that identify a row, and the rule for which of a key's rows <em>stands</em>. Readers see only that row. A table gets
 * its key when it is created, and the key never changes. Columns are known by their ids, so a rename does not touch it.
 *
 * <p>The last row in the table's log stands, unless there is a version column or the table keeps the first.
 *
 * @param fieldIds the key's columns, in the key's order
 * @param versionFieldId if present, the row with the highest value in this column stands. Of equal ones, the last does
 * @param keepFirst whether a key's first row stands. Such a table has no version column, and its keys cannot be deleted by a row
 * @param deleteFieldId the column {@value #DELETE_COLUMN}. A row in which it is true is a <em>marker</em>: it says that its key has
 *     been deleted, and stands like any other row, but readers do not see it
 */
public record PrimaryKey(
        List<Integer> fieldIds,
        @Nullable Integer versionFieldId,
        boolean keepFirst,
        @Nullable Integer deleteFieldId) {

    /** Spark keeps the name {@code _deleted} for itself. */
    public static final String DELETE_COLUMN = "_delete";

    private static final int MOST_COLUMNS = 16;

    /** A key of these columns, under which each key's last row stands. */
    public static ByName of(String... columns) {
        return new ByName(List.of(columns), null, false);
    }

    /**
     * The key that a command or a request asks for, if it asks for one.
     *
     * @param keep {@code first} or {@code last}
     */
    public static @Nullable ByName asked(
            @Nullable List<String> columns, @Nullable String versionColumn, @Nullable String keep) {
        if (keep != null && !keep.equals("first") && !keep.equals("last")) {
            throw refusal("keep must be first or last, not " + Lexer.show(keep));
        }
        if (columns == null && (versionColumn != null || keep != null)) {
            throw refusal("a version column and keep choose among the rows of one key, so they need a key");
        }
        return columns == null ? null : new ByName(columns, versionColumn, "first".equals(keep));
    }

    /** A key as people give it, when they create a table. */
    public record ByName(List<String> columns, @Nullable String versionColumn, boolean keepFirst) {

        public ByName withVersionColumn(String column) {
            return new ByName(columns, column, keepFirst);
        }

        public ByName keepingFirst() {
            return new ByName(columns, versionColumn, true);
        }

        /** Such as {@code shop, id (the row with the highest lsn stands)}. */
        @Override
        public String toString() {
            String stands = keepFirst
                    ? "first row"
                    : versionColumn == null ? "last row" : "row with the highest " + Lexer.quoteName(versionColumn);
            return columns.stream().map(Lexer::quoteName).collect(Collectors.joining(", ")) + " (the " + stands
                    + " stands)";
        }

        /** Whether the table has this key, under its columns' present names or those that it was created with. */
        public boolean isOf(TableDefinition table) {
            PrimaryKey key = table.primaryKey();
            return key != null
                    && Stream.of(table.schema(), table.schemas().get(0))
                            .anyMatch(schema -> key.namedIn(schema).equals(speltAsIn(schema)));
        }

        private ByName speltAsIn(Schema schema) {
            UnaryOperator<String> spell =
                    name -> schema.indexOf(name) < 0 ? name : schema.field(name).name();
            return new ByName(
                    columns.stream().map(spell).toList(),
                    versionColumn == null ? null : spell.apply(versionColumn),
                    keepFirst);
        }

        /**
         * The schema that the table is created with, given the columns that were asked for. The key's columns and the version
         * become required, and {@value #DELETE_COLUMN} is added unless it is there or the table keeps the first row.
         */
        public Schema complete(Schema asked) {
            Set<Integer> needed = Stream.concat(columns.stream(), Stream.ofNullable(versionColumn))
                    .map(name -> asked.field(name).id())
                    .collect(Collectors.toSet());
            var schema = new Schema(asked.fields().stream()
                    .map(field -> needed.contains(field.id())
                            ? new Field(field.id(), field.name(), field.type(), true)
                            : field)
                    .toList());
            return keepFirst || schema.indexOf(DELETE_COLUMN) >= 0
                    ? schema
                    : schema.addColumn(DELETE_COLUMN, Type.BOOLEAN);
        }

        /** Fails as {@link ErrorCode#BAD_REQUEST} unless a table with this {@linkplain #complete completed} schema can have the key. */
        public PrimaryKey boundTo(Schema schema) {
            List<Integer> ids =
                    columns.stream().map(name -> keyColumn(schema.field(name))).toList();
            if (ids.isEmpty() || ids.size() > MOST_COLUMNS || Set.copyOf(ids).size() < ids.size()) {
                throw refusal("a key needs between 1 and " + MOST_COLUMNS + " columns, each named once");
            }
            if (keepFirst) {
                if (versionColumn != null || schema.indexOf(DELETE_COLUMN) >= 0) {
                    throw refusal("a table that keeps each key's first row can have neither a version column nor "
                            + DELETE_COLUMN);
                }
                return new PrimaryKey(ids, null, true, null);
            }
            Field delete = schema.field(DELETE_COLUMN);
            if (!delete.name().equals(DELETE_COLUMN) || !delete.type().equals(Type.BOOLEAN) || delete.required()) {
                throw refusal("a table with a key has its own column " + DELETE_COLUMN
                        + ", an optional boolean. Leave \"" + delete.name() + "\" out, or give it another name");
            }
            var key = new PrimaryKey(
                    ids, versionColumn == null ? null : version(schema.field(versionColumn), ids), false, delete.id());
            for (Field field : schema.fields()) {
                if (field.required() && !key.uses(field.id())) {
                    throw refusal("column \"" + field.name()
                            + "\" must allow nulls, because a row that deletes a key has no value for it");
                }
            }
            return key;
        }

        private static int keyColumn(Field field) {
            if (field.type().isNested()
                    || field.type().equals(Type.FLOAT)
                    || field.type().equals(Type.DOUBLE)) {
                throw refusal(
                        "column \"" + field.name() + "\" cannot be part of a key, because it is a " + field.type());
            }
            return field.id();
        }

        private static int version(Field field, List<Integer> keyIds) {
            if (!List.of(Type.INT, Type.LONG, Type.DATE, Type.TIMESTAMP, Type.TIMESTAMPTZ)
                    .contains(field.type())) {
                throw refusal("a version column holds whole numbers or times, and \"" + field.name() + "\" is a "
                        + field.type());
            }
            if (keyIds.contains(field.id())) {
                throw refusal("column \"" + field.name() + "\" cannot be both the version and part of the key");
            }
            return field.id();
        }
    }

    public PrimaryKey {
        fieldIds = List.copyOf(fieldIds);
    }

    /** Under the names that its columns have in this schema. */
    public ByName namedIn(Schema schema) {
        return new ByName(
                fieldIds.stream().map(id -> columnIn(schema, id).name()).toList(),
                versionFieldId == null ? null : columnIn(schema, versionFieldId).name(),
                keepFirst);
    }

    /** The columns that decide which row stands: the key's in their order, and then the version and {@value #DELETE_COLUMN}. */
    public Schema columnsIn(Schema schema) {
        return new Schema(allIds().map(id -> columnIn(schema, id)).toList());
    }

    /** Whether the field is one of {@link #columnsIn those}. */
    public boolean uses(int fieldId) {
        return allIds().anyMatch(id -> id == fieldId);
    }

    /** The filter that only the row with this key passes, given the text of its value in each of the key's columns. */
    public String filterFor(List<String> values, Schema schema) {
        List<String> names = namedIn(schema).columns();
        if (values.size() != names.size()) {
            throw refusal("give one value for each column of the key, in this order: " + String.join(", ", names));
        }
        return IntStream.range(0, names.size())
                .mapToObj(i -> '"' + names.get(i).replace("\"", "\"\"") + "\" = '"
                        + values.get(i).replace("'", "''") + "'")
                .collect(Collectors.joining(" and "));
    }

    /** Fails unless the table's next schema keeps the key's columns as the key needs them. They may be widened. */
    void requireKeptBy(Schema current, Schema next) {
        if (keepFirst && next.indexOf(DELETE_COLUMN) >= 0) {
            throw refusal("a table that keeps each key's first row deletes no keys, so it cannot have a column "
                    + DELETE_COLUMN);
        }
        for (Field column : columnsIn(current).fields()) {
            Field after = next.findField(column.id()).orElse(null);
            if (after == null
                    || after.required() != column.required()
                    || (Objects.equals(deleteFieldId, column.id())
                            && !after.name().equals(DELETE_COLUMN))) {
                throw refusal("column \"" + column.name() + "\" cannot be "
                        + (after == null ? "dropped" : column.required() ? "made optional" : "renamed")
                        + ", because the table's key needs it");
            }
        }
    }

    private Stream<Integer> allIds() {
        return Stream.concat(
                fieldIds.stream(), Stream.concat(Stream.ofNullable(versionFieldId), Stream.ofNullable(deleteFieldId)));
    }

    private static Field columnIn(Schema schema, int id) {
        return schema.fields().stream()
                .filter(field -> field.id() == id)
                .findFirst()
                .orElseThrow();
    }

    private static TidewaterException refusal(String message) {
        return new TidewaterException(ErrorCode.BAD_REQUEST, message);
    }
}
