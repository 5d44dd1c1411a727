package io.tidewater.lake.compat;

import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.lake.object.NameMarks;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Decides which data files must be written again after a change of columns. Iceberg lets a file keep the schema that it was
 * written in, and an added column needs no more than that. But PyIceberg and Polars misread a column that a file has in a
 * narrower type, and a dropped column's values must leave the store. A file's name holds the id of its schema, so nobody
 * need open it to know. It has none of the columns that were added after that schema. Pure.
 */
public final class FileSchemas {
    /** The schema id of a file from a release that did not name it. */
    public static final int UNNAMED = NameMarks.NONE;

    /** What a column takes in a footer for each row group, apart from its path. */
    private static final int CHUNK_BYTES = 64;

    /**
     * How maintenance stores some rows.
     *
     * @param highestFilledId that of the newest field that any of the rows were stored with. Newer ones are only nulls
     */
    public record Shape(Schema whole, int highestFilledId) {
        /** With no field that is only nulls. */
        public static Shape full(Schema schema) {
            return new Shape(schema, Integer.MAX_VALUE);
        }

        /** The fields that are read and encoded. */
        public Schema filled() {
            return highestFilledId == Integer.MAX_VALUE ? whole : new Schema(upTo(whole.fields()));
        }

        private List<Field> upTo(List<Field> fields) {
            var kept = new ArrayList<Field>();
            for (Field field : fields) {
                if (field.id() > highestFilledId) {
                    continue;
                }
                if (field.type() instanceof Type.Struct struct) {
                    List<Field> children = upTo(struct.fields());
                    if (!children.isEmpty()) {
                        kept.add(field.withType(new Type.Struct(children)));
                    }
                } else {
                    kept.add(field);
                }
            }
            return kept;
        }
    }

    private FileSchemas() {}

    /** The stem of a data file in this schema, or of a manifest that lists none in an older one. */
    public static String named(String stem, int schemaId) {
        return schemaId == UNNAMED ? stem : stem + "-s" + schemaId;
    }

    public static int idIn(String location) {
        return NameMarks.last(location, "-s", NameMarks.endOfStem(location));
    }

    public static OptionalInt oldestOf(Stream<String> locations) {
        return locations.mapToInt(FileSchemas::idIn).min();
    }

    /** Maintenance writes again each file whose schema id is below this: it is misread, or holds dropped values. */
    public static int oldestThatServes(TableDefinition table) {
        return oldestAfter(
                table,
                change -> change.to() == null || isMisread(change, change.to().type()));
    }

    /**
     * Some stock reader misreads each file whose schema id is below this. A dropped field matters in a list, where PyIceberg
     * may find it by a name that is used again, and wherever it matters {@link #oldestThatIsReadRightlyOnJava on Java}.
     */
    static int oldestThatIsReadRightly(TableDefinition table) {
        return oldestAfter(
                table,
                change -> change.to() == null
                        ? change.repeated() || change.leavesOnlyAddedFields(table)
                        : isMisread(change, change.to().type()));
    }

    /**
     * The same for engines on Iceberg's Java library. Trino takes a struct for null if a file has only dropped fields of it.
     * Files can lack any added field, so only one that the struct was created with rules that out.
     */
    static int oldestThatIsReadRightlyOnJava(TableDefinition table) {
        return oldestAfter(table, change -> change.leavesOnlyAddedFields(table));
    }

    private static int oldestAfter(TableDefinition table, Predicate<FieldChange> changes) {
        int changed = FieldChange.lastIn(table, changes);
        return changed > 0 || wereMiswritten(table.schema().fields()) ? changed : UNNAMED;
    }

    /** The id of the schema that a merge stores rows in if they were appended in {@code schemaId}, so that its files need no rewrite. */
    public static int ofMerged(TableDefinition table, int schemaId) {
        return schemaId == table.schemaId() ? schemaId : Math.max(schemaId, oldestThatServes(table));
    }

    /** The fields of {@code later} that rows of {@code own} have values for, with their later names and types. */
    public static Schema converted(Schema own, Schema later) {
        return new Schema(padded(later.fields(), idsFilled(List.of(own), later), true));
    }

    /**
     * The {@code later} schema without the lists and maps, and the fields inside them, that none of the {@code held} has.
     * PyIceberg reads a list of structs that a file lacks as null, and one that is stored as null as empty. A required field
     * stays whole, since readers refuse a struct without it if release 0.1 listed the schema.
     */
    private static Schema padded(List<Schema> held, Schema later) {
        return new Schema(padded(later.fields(), idsFilled(held, later), false));
    }

    /** For rows that were stored in these schemas. */
    public static Shape shapeOf(TableDefinition table, List<Schema> held) {
        return new Shape(padded(held, table.schema()), Collections.max(idsFilled(held, table.schema())));
    }

    private static Set<Integer> idsFilled(List<Schema> held, Schema later) {
        var ids = new HashSet<Integer>();
        held.forEach(schema -> addIds(schema.fields(), ids));
        addStandIns(later.fields(), ids);
        return ids;
    }

    /** Only its fields say where a struct is null. If all that it was stored with are dropped, a newer one takes that over. */
    private static void addStandIns(List<Field> siblings, Set<Integer> ids) {
        List<Field> held =
                siblings.stream().filter(field -> ids.contains(field.id())).toList();
        if (held.isEmpty()) {
            addIds(
                    siblings.stream()
                            .sorted(Comparator.comparing(field -> field.type().isNested()))
                            .limit(1)
                            .toList(),
                    ids);
        }
        held.stream().map(Field::type).filter(Type::isNested).forEach(type -> addStandIns(type.children(), ids));
    }

    private static List<Field> padded(List<Field> fields, Set<Integer> held, boolean onlyHeld) {
        var kept = new ArrayList<Field>();
        for (Field field : fields) {
            Type type = field.type();
            boolean gainsNothing = onlyHeld || isRepeated(type);
            if (field.required() && !held.contains(field.id())) {
                kept.add(field);
            } else if (held.contains(field.id()) || !gainsNothing) {
                List<Field> children = padded(type.children(), held, gainsNothing);
                if (!type.isNested() || !children.isEmpty()) {
                    kept.add(type.isNested() ? field.withType(type.withChildren(children)) : field);
                }
            }
        }
        return kept;
    }

    private static void addIds(List<Field> fields, Set<Integer> ids) {
        for (Field field : fields) {
            ids.add(field.id());
            addIds(field.type().children(), ids);
        }
    }

    static boolean isRepeated(Type type) {
        return type instanceof Type.ListOf || type instanceof Type.MapOf;
    }

    /** What the columns take in a footer for each row group. */
    public static long widthOf(Schema schema) {
        return widthOf(schema.fields(), 0);
    }

    private static long widthOf(List<Field> fields, int pathLength) {
        long width = 0;
        for (Field field : fields) {
            int path = pathLength + field.name().length();
            width += field.type().isNested() ? widthOf(field.type().children(), path) : CHUNK_BYTES + path;
        }
        return width;
    }

    /**
     * PyIceberg tests each file in that file's own schema, so it rounds a filter's values to a narrower type. No filter reaches
     * into a list or map, but Polars widens no decimal anywhere. In a list of lists, PyIceberg finds a renamed field by its name.
     */
    private static boolean isMisread(FieldChange change, Type to) {
        if (change.isWidening()) {
            return to instanceof Type.Decimal || !change.repeated();
        }
        boolean renamed = change.from() != null;
        return renamed && change.repeated();
    }

    /**
     * Unnamed files let Spark prune these types by their dictionaries, which it does wrongly, and have dots unescaped. Those
     * of release 0.1 also have required fields in optional structs.
     */
    public static boolean wereMiswritten(List<Field> fields) {
        for (Field field : fields) {
            if (field.name().contains(".") || hadMiswrittenType(field)) {
                return true;
            }
        }
        return false;
    }

    private static boolean hadMiswrittenType(Field field) {
        return switch (field.type().kind()) {
            case FLOAT, DOUBLE, UUID -> true;
            case STRUCT ->
                wereMiswritten(field.type().children())
                        || (!field.required()
                                && field.type().children().stream().anyMatch(Field::required));
            default -> false;
        };
    }
}
