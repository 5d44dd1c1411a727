package io.tidewater.api.schema;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a table's schemas mean for one another. A value belongs to a field id, which is never used twice, while callers know
 * only names, which can move.
 *
 * @param schemas oldest first; the last is current
 */
public record SchemaHistory(List<Schema> schemas) {
    private static final int TOP = 0;

    /** A name within the struct that has this id. */
    private record Place(int parent, String name) {
        static Place of(int parent, Field field) {
            return new Place(parent, field.name().strip().toLowerCase(Locale.ROOT));
        }
    }

    /** The next schema as it is stored. Its author may have numbered new fields after the current ones, not after dropped ones. */
    public Schema withUnusedIds(Schema next) {
        int current = current().highestId();
        int firstUnused = highestId() + 1;
        int lowestNew = next.allFields()
                .mapToInt(Field::id)
                .filter(id -> id > current)
                .min()
                .orElse(firstUnused);
        return lowestNew >= firstUnused
                ? next
                : new Schema(shifted(next.fields(), current, firstUnused - lowestNew)).validate();
    }

    /** The next schema, unless the field has had that name since {@code readSchemaId}, as after a repeat. */
    public Optional<Schema> afterRename(int readSchemaId, String path, String name) {
        Field field = schemas.get(readSchemaId).fieldAt(path);
        boolean done = schemas.stream()
                .skip(readSchemaId)
                .flatMap(schema -> schema.findField(field.id()).stream())
                .anyMatch(then -> then.name().equals(name));
        if (done) {
            return Optional.empty();
        }
        requireSamePath(readSchemaId, field);
        return Optional.of(current().renameColumn(path, name));
    }

    /**
     * The next schema, unless the field is gone already.
     *
     * @param useOf why the field with an id must stay, if it must
     */
    public Optional<Schema> afterDrop(int readSchemaId, String path, IntFunction<Optional<String>> useOf) {
        Field field = schemas.get(readSchemaId).fieldAt(path);
        Field now = current().findField(field.id()).orElse(null);
        if (now == null) {
            return Optional.empty();
        }
        requireSamePath(readSchemaId, field);
        new Schema(List.of(now))
                .allFields()
                .flatMap(part -> useOf.apply(part.id()).stream())
                .findFirst()
                .ifPresent(use -> {
                    throw new TidewaterException(
                            ErrorCode.BAD_REQUEST, "column " + Lexer.show(path) + " cannot be dropped: " + use);
                });
        return Optional.of(current().dropColumn(path));
    }

    /** The last schema before any column of this one, or any that was added since, is renamed or dropped. */
    public int lastWithNamesOf(int schemaId) {
        int last = schemaId;
        while (last + 1 < schemas.size() && schemas.get(last + 1).isExtensionOf(schemas.get(last))) {
            last++;
        }
        return last;
    }

    /** The schema that the last rename or drop made, or 0. */
    public int firstWithCurrentNames() {
        int first = schemas.size() - 1;
        while (first > 0 && schemas.get(first).isExtensionOf(schemas.get(first - 1))) {
            first--;
        }
        return first;
    }

    /** Whether a field of either schema was dropped before the other. */
    public boolean dropsBetween(int oneId, int otherId) {
        return !idsOf(schemas.get(Math.max(oneId, otherId))).containsAll(idsOf(schemas.get(Math.min(oneId, otherId))));
    }

    /** A dropped column of this schema whose name another now has. Its values would go nowhere while that one stayed null. */
    public Optional<String> replacedName(int schemaId) {
        Set<Integer> live = idsOf(current());
        return movedName(schemaId, id -> !live.contains(id));
    }

    /**
     * The same as a log's replay judges it, which is part of the stored format. Of the fields that share a place it sees only the
     * last, so it may be wrong either way.
     */
    public Optional<String> replacedNameInALog(int schemaId) {
        Set<Integer> live = idsOf(current());
        Set<Place> held = fieldsByPlace(current()).keySet();
        Schema then = schemas.get(schemaId);
        return fieldsByPlace(then).entrySet().stream()
                .filter(old -> held.contains(old.getKey()))
                .map(old -> old.getValue().get(old.getValue().size() - 1).id())
                .filter(id -> !live.contains(id))
                .map(id -> String.join(".", then.pathTo(id)))
                .findFirst();
    }

    /** Whether a log would refuse rows in this schema for no good reason. */
    public boolean isWronglyRefusedByALog(int schemaId) {
        return schemaId < schemas.size() - 1
                && hasPaddedName(schemas.get(schemaId).fields())
                && replacedNameInALog(schemaId).isPresent()
                && replacedName(schemaId).isEmpty();
    }

    private static boolean hasPaddedName(List<Field> fields) {
        for (Field field : fields) {
            if (!field.name().strip().equals(field.name())
                    || hasPaddedName(field.type().children())) {
                return true;
            }
        }
        return false;
    }

    /** A name of this schema that now means another column. */
    public Optional<String> movedName(int schemaId) {
        return movedName(schemaId, id -> true);
    }

    /** Of the current top-level columns, the one that last had this name. */
    public Optional<Field> columnOnceCalled(String name) {
        return schemas.stream()
                .filter(then -> then.indexOf(name) >= 0)
                .flatMap(then -> current().findField(then.field(name).id()).stream())
                .reduce((earlier, later) -> later);
    }

    /** The current schema with whichever of a writer's columns it lacks. A former name is refused, since no writer may undo a change. */
    public Schema with(Schema brought) {
        return new Schema(joined(TOP, current().fields(), brought.fields(), Schema.idsAfter(highestId())));
    }

    private List<Field> joined(int parent, List<Field> own, List<Field> brought, IntSupplier nextId) {
        var joined = new ArrayList<>(own);
        var positions = new HashMap<Place, Integer>();
        for (int at = 0; at < own.size(); at++) {
            positions.putIfAbsent(Place.of(parent, own.get(at)), at);
        }
        var added = new LinkedHashMap<Place, Field>();
        for (Field field : brought) {
            Integer at = positions.get(Place.of(parent, field));
            Field old = at == null ? null : joined.get(at);
            if (at == null || old == null) {
                added.put(Place.of(parent, field), Field.optional(field.name(), field.type()));
            } else if (old.type().isNested()
                    && old.type().kind() == field.type().kind()) {
                joined.set(
                        at,
                        old.withType(old.type()
                                .withChildren(joined(
                                        old.id(),
                                        old.type().children(),
                                        field.type().children(),
                                        nextId))));
            }
        }
        for (int earlier = schemas.size() - 2; earlier >= 0 && !added.isEmpty(); earlier--) {
            if (!schemas.get(earlier + 1).isExtensionOf(schemas.get(earlier))) {
                refuseNamesOf(schemas.get(earlier), added.keySet());
            }
        }
        joined.addAll(Schema.numbered(List.copyOf(added.values()), nextId));
        return joined;
    }

    private void refuseNamesOf(Schema earlier, Set<Place> added) {
        fieldsByPlace(earlier).forEach((place, fields) -> {
            if (added.contains(place)) {
                int id = fields.get(0).id();
                String fate = current()
                        .findField(id)
                        .map(now -> "was renamed to " + Lexer.show(now.name()))
                        .orElse("was dropped");
                throw new TidewaterException(
                        ErrorCode.BAD_ROWS,
                        "column " + Lexer.show(String.join(".", earlier.pathTo(id))) + " " + fate
                                + ", so no row of the batch was taken: change the writer, or add a column of that name");
            }
        });
    }

    private int highestId() {
        return schemas.stream().mapToInt(Schema::highestId).max().orElseThrow();
    }

    private Optional<String> movedName(int schemaId, IntPredicate among) {
        Map<Place, List<Field>> now = fieldsByPlace(current());
        Schema then = schemas.get(schemaId);
        return fieldsByPlace(then).entrySet().stream()
                .flatMap(old -> {
                    List<Field> holders = now.getOrDefault(old.getKey(), List.of());
                    boolean hasNewHolder =
                            without(holders, old.getValue()).findAny().isPresent();
                    return without(old.getValue(), holders).filter(gone -> hasNewHolder && among.test(gone.id()));
                })
                .map(gone -> String.join(".", then.pathTo(gone.id())))
                .findFirst();
    }

    /** Among several fields of one place, only its exact name finds a field. */
    private static Stream<Field> without(List<Field> fields, List<Field> others) {
        boolean alone = fields.size() == 1 && others.size() == 1;
        return fields.stream()
                .filter(field -> others.stream()
                        .noneMatch(other -> other.id() == field.id()
                                && (alone || other.name().equals(field.name()))));
    }

    private static Set<Integer> idsOf(Schema schema) {
        return schema.allFields().map(Field::id).collect(Collectors.toSet());
    }

    /** Names that differ only by blanks around them share a place. */
    private static Map<Place, List<Field>> fieldsByPlace(Schema schema) {
        var places = new LinkedHashMap<Place, List<Field>>();
        collect(TOP, schema.fields(), places);
        return places;
    }

    private static void collect(int parent, List<Field> fields, Map<Place, List<Field>> places) {
        for (Field field : fields) {
            places.computeIfAbsent(Place.of(parent, field), absent -> new ArrayList<>())
                    .add(field);
            collect(field.id(), field.type().children(), places);
        }
    }

    private void requireSamePath(int readSchemaId, Field field) {
        if (!current().pathTo(field.id()).equals(schemas.get(readSchemaId).pathTo(field.id()))) {
            throw new TidewaterException(
                    ErrorCode.SCHEMA_CONFLICT,
                    "column " + Lexer.show(field.name()) + " has been renamed or dropped since the table was read");
        }
    }

    public Schema current() {
        return schemas.get(schemas.size() - 1);
    }

    private static List<Field> shifted(List<Field> fields, int above, int by) {
        return fields.stream()
                .map(field -> new Field(
                        field.id() > above ? field.id() + by : field.id(),
                        field.name(),
                        field.type().withChildren(shifted(field.type().children(), above, by)),
                        field.required()))
                .toList();
    }
}
