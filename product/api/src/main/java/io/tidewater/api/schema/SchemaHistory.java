package io.tidewater.api.schema;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * What a table's schemas mean for one another. A value belongs to a field id, which is never used twice, while writers
 * know only names, which can move.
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

    /** The next schema as it is stored. Its author numbered new fields after the current ones, not after dropped ones. */
    public Schema withUnusedIds(Schema next) {
        int current = current().highestId();
        int ever = schemas.stream().mapToInt(Schema::highestId).max().orElseThrow();
        return ever == current ? next : new Schema(shifted(next.fields(), current, ever - current)).validate();
    }

    /** The newest schema in which every name of this one still means the same column. */
    public int lastThatExtends(int schemaId) {
        int last = schemas.size() - 1;
        if (schemaId == last) {
            return last;
        }
        var known = idsByPlace(schemas.get(schemaId)).entrySet();
        while (last > schemaId && !idsByPlace(schemas.get(last)).entrySet().containsAll(known)) {
            last--;
        }
        return last;
    }

    /** A name of this schema that now means another column, if there is one. */
    public Optional<String> reassignedName(int schemaId) {
        return reassignedName(schemaId, unused -> true);
    }

    /** The same among its dropped columns, whose values would go nowhere while a column of their name stayed null. */
    public Optional<String> replacedName(int schemaId) {
        Set<Integer> live = Set.copyOf(idsByPlace(current()).values());
        return reassignedName(schemaId, id -> !live.contains(id));
    }

    /** Whether the current schema has any of the columns that a writer brings. */
    public boolean hasAnyOf(Schema brought) {
        return hasAny(current().fields(), brought.fields());
    }

    /**
     * The current schema with whichever of a writer's columns it lacks. One that it has keeps its type. Fails as {@code
     * bad_rows} for a name that was dropped or renamed, which no writer may undo.
     */
    public Schema with(Schema brought) {
        List<Field> joined = join(TOP, "", current().fields(), brought.fields());
        return new Schema(Schema.numbered(joined, Schema.idsAfter(current().highestId()), true));
    }

    private Schema current() {
        return schemas.get(schemas.size() - 1);
    }

    private Optional<String> reassignedName(int schemaId, Predicate<Integer> among) {
        Map<Place, Integer> now = idsByPlace(current());
        return idsByPlace(schemas.get(schemaId)).entrySet().stream()
                .filter(old -> !old.getValue().equals(now.getOrDefault(old.getKey(), old.getValue())))
                .filter(old -> among.test(old.getValue()))
                .map(old -> old.getKey().name())
                .findFirst();
    }

    private static boolean hasAny(List<Field> own, List<Field> brought) {
        return brought.stream().anyMatch(field -> {
            int at = indexOf(own, field);
            return at >= 0
                    && (!areAlikeNested(own.get(at), field)
                            || field.type().children().stream()
                                    .filter(child -> field.type().kind() != Type.Kind.MAP
                                            || child.name().equals("value"))
                                    .anyMatch(child -> hasAny(own.get(at).type().children(), List.of(child))));
        });
    }

    private List<Field> join(int parent, String prefix, List<Field> own, List<Field> brought) {
        var joined = new ArrayList<>(own);
        var added = new ArrayList<Field>();
        for (Field field : brought) {
            int at = indexOf(own, field);
            if (at < 0) {
                added.add(field);
                joined.add(unnumbered(Field.optional(field.name(), field.type())));
            } else if (areAlikeNested(own.get(at), field)) {
                Field old = own.get(at);
                List<Field> children = join(
                        old.id(),
                        prefix + old.name() + ".",
                        old.type().children(),
                        field.type().children());
                joined.set(at, old.withType(old.type().withChildren(children)));
            }
        }
        if (!added.isEmpty()) {
            refuseFormerNames(parent, prefix, added);
        }
        return joined;
    }

    private void refuseFormerNames(int parent, String prefix, List<Field> added) {
        for (int earlier = schemas.size() - 2; earlier >= 0; earlier--) {
            Map<Place, Integer> ids = idsByPlace(schemas.get(earlier));
            for (Field field : added) {
                Integer id = ids.get(Place.of(parent, field));
                if (id != null) {
                    String fate = current()
                            .findField(id)
                            .map(now -> "was renamed to " + Lexer.show(now.name()))
                            .orElse("was dropped");
                    throw new TidewaterException(
                            ErrorCode.BAD_ROWS,
                            "column " + Lexer.show(prefix + field.name()) + " " + fate
                                    + ", so no row of the batch was taken: change the writer, or add a column of that name");
                }
            }
        }
    }

    private static boolean areAlikeNested(Field one, Field other) {
        return one.type().isNested() && one.type().kind() == other.type().kind();
    }

    private static int indexOf(List<Field> fields, Field wanted) {
        String name = wanted.name().strip();
        for (int i = 0; i < fields.size(); i++) {
            if (fields.get(i).name().strip().equalsIgnoreCase(name)) {
                return i;
            }
        }
        return -1;
    }

    private static Field unnumbered(Field field) {
        List<Field> children =
                field.type().children().stream().map(SchemaHistory::unnumbered).toList();
        return new Field(0, field.name(), field.type().withChildren(children), field.required());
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

    private static Map<Place, Integer> idsByPlace(Schema schema) {
        var ids = new LinkedHashMap<Place, Integer>();
        collect(TOP, schema.fields(), ids);
        return ids;
    }

    private static void collect(int parent, List<Field> fields, Map<Place, Integer> ids) {
        for (Field field : fields) {
            ids.put(Place.of(parent, field), field.id());
            collect(field.id(), field.type().children(), ids);
        }
    }
}
