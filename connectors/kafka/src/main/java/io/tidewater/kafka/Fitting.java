package io.tidewater.kafka;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.NewColumns;
import io.tidewater.api.rows.Rounding;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.rows.RowBatchBuilder;
import io.tidewater.api.rows.ValueText;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Lexer;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.api.table.PrimaryKey;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.client.stream.FormerNames;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads records for one table. Nobody chooses when a task opens its streams, so every name that the table has had counts. JSON gives
 * bytes in Base64.
 */
final class Fitting {
    private final @Nullable TableDefinition table;
    private final boolean copiesDatabase;
    private final FormerNames names;
    private final Rounding rounding;
    private final boolean hasBytes;

    /** Release 0.4 made a float column of a float field, which its producer may since have promoted to a double. */
    private final boolean guardsFloats;

    /** The last row that passed {@link #check}. Most have the same key and schema as the one before. */
    private @Nullable Row checked;

    /** @param table is null if it is yet to be created */
    Fitting(@Nullable TableDefinition table, SinkSettings settings) {
        this.table = table;
        copiesDatabase = settings.copiesDatabase();
        names = new FormerNames(table == null ? List.of(new Schema(List.of())) : table.schemas());
        rounding = settings.roundingIn(table);
        guardsFloats = names.schema()
                .allFields()
                .anyMatch(field ->
                        field.type().equals(Type.FLOAT) && rounding.isGained().test(field.id()));
        hasBytes = names.schema().allFields().anyMatch(field -> field.type().kind() == Type.Kind.BINARY);
    }

    FormerNames names() {
        return names;
    }

    /** Throws if records that this has read would now go to other columns. */
    void confirmNames(Fitting newest) {
        names.movedIn(newest.names).ifPresent(name -> {
            throw new TidewaterException(
                    ErrorCode.SCHEMA_CONFLICT, "the name " + Lexer.show(name) + " has passed to another column");
        });
    }

    /** Stops the task unless the table has the row's key. A copy of a database must also have all its columns, null or not. */
    void check(Row row) {
        if (row.key().isEmpty()
                || (checked != null
                        && checked.key().equals(row.key())
                        && (!copiesDatabase || row.isTombstone() || Objects.equals(checked.schema(), row.schema())))) {
            return;
        }
        PrimaryKey key = Objects.requireNonNull(table).primaryKey();
        Set<Integer> given = row.key().stream()
                .map(name -> names.find(names.top(), name).map(Field::id).orElse(0))
                .collect(Collectors.toSet());
        if (key == null
                || !given.equals(Set.copyOf(key.fieldIds()))
                || (copiesDatabase && (key.keepFirst() || key.versionFieldId() != null))) {
            throw Stops.otherKey(row, table);
        } else if (copiesDatabase && Debezium.bringsColumns(row, names)) {
            throw new BadRowException("the source has a column that " + table.name() + " neither has nor can gain."
                    + " Add it, or exclude it in Debezium");
        }
        checked = row;
    }

    RowBatchBuilder builder(Schema schema) {
        return RowBatch.builder(schema, rounding);
    }

    /** Whether it could be stored once the table had gained these columns. */
    boolean fits(Row row, Schema all) {
        try {
            // Nanoseconds keep no column away, so that their refusal can name the setting that cuts them.
            RowBatchBuilder alone = RowBatch.builder(all, rounding.cuttingNanoseconds(true));
            alone.addRow(valuesOf(row));
            return alone.sizeBytes() <= TableFeed.MOST_ROW_BYTES;
        } catch (BadRowException misfit) {
            return false;
        }
    }

    /** What the rows have and the table lacks, unless no table could take them. */
    Optional<Schema> newColumns(List<Row> rows) {
        var found = new NewColumns(names.schema());
        try {
            for (Row row : rows) {
                if (copiesDatabase && table != null) {
                    var unused = Debezium.bringsColumns(row, names);
                }
                if (row.schema() != null) {
                    found.declare(type(names.top(), ConnectTypes.typeOf(row.schema())));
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

    @SuppressWarnings("unchecked") // A struct's members keep their names.
    Map<String, ?> valuesOf(Row row) {
        var values = row.schema() == null
                ? row.values()
                : (Map<String, ?>)
                        Objects.requireNonNull(DebeziumTypes.read(row.schema(), row.values(), names.top(), names));
        boolean decodes = hasBytes && row.isJson();
        if (names.isEmpty() && !decodes && !guardsFloats && !hasLeadingZeros(values)) {
            return values;
        }
        return names.rename(values, (type, value) -> {
            if (type.kind() == Type.Kind.STRING && value instanceof JsonNumber number && number.hasLeadingZeros()) {
                return number.spelling();
            } else if (guardsFloats
                    && type.equals(Type.FLOAT)
                    && value instanceof Double wide
                    && isRoundedAsFloat(wide)) {
                throw new BadRowException(
                        wide + " would be rounded: widen the column to double, with tidewater table widen-column");
            }
            return decodes && type.kind() == Type.Kind.BINARY && value instanceof String text
                    ? ValueText.parse(type, text)
                    : value;
        });
    }

    private static boolean isRoundedAsFloat(double wide) {
        return Double.compare((float) wide, wide) != 0 && Double.parseDouble(Float.toString((float) wide)) != wide;
    }

    private static boolean hasLeadingZeros(@Nullable Object value) {
        if (value instanceof Map<?, ?> members) {
            return hasLeadingZeros(members.values());
        } else if (value instanceof Collection<?> elements) {
            for (Object element : elements) {
                if (hasLeadingZeros(element)) {
                    return true;
                }
            }
        }
        return value instanceof JsonNumber number && number.hasLeadingZeros();
    }

    /** A record's own type, in the table's names. */
    private Type type(Field parent, Type declared) {
        if (!declared.isNested() || declared.kind() != parent.type().kind()) {
            return declared;
        }
        var children = new ArrayList<Field>();
        for (Field child : declared.children()) {
            if (!names.wasDropped(parent, child.name())) {
                children.add(names.find(parent, child.name())
                        .map(field -> field.withType(type(field, child.type())))
                        .orElse(child));
            }
        }
        return declared.withChildren(children);
    }
}
