package io.tidewater.lake.compat;

import io.tidewater.api.schema.Field;
import io.tidewater.api.table.TableDefinition;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A field that differs between one schema and the next, other than by what is inside it.
 *
 * @param parent the field that it lies directly in, as the later schema has it. Null for a column
 * @param from null if it was added
 * @param to null if it was dropped
 * @param repeated whether it lies inside a list or map
 */
public record FieldChange(
        @Nullable Field parent,
        @Nullable Field from,
        @Nullable Field to,
        boolean repeated) {
    public boolean isWidening() {
        return from != null && to != null && !to.type().isNested() && !to.type().equals(from.type());
    }

    /** Whether it drops a field of a struct, and leaves none of the fields that the struct was created with. */
    boolean leavesOnlyAddedFields(TableDefinition table) {
        if (to != null || parent == null) {
            return false;
        }
        int structId = parent.id();
        Set<Integer> left = parent.type().children().stream().map(Field::id).collect(Collectors.toSet());
        Field asCreated = table.schemas().stream()
                .flatMap(schema -> schema.findField(structId).stream())
                .findFirst()
                .orElseThrow();
        return asCreated.type().children().stream().noneMatch(field -> left.contains(field.id()));
    }

    /** The id of the last schema that made such a change, or 0 if none did. */
    public static int lastIn(TableDefinition table, Predicate<FieldChange> wanted) {
        int id = table.schemaId();
        while (id > 0
                && !isBetween(
                        null,
                        table.schemas().get(id - 1).fields(),
                        table.schemas().get(id).fields(),
                        false,
                        wanted)) {
            id--;
        }
        return id;
    }

    /** Fields keep their order, and new ones come last. */
    private static boolean isBetween(
            @Nullable Field parent,
            List<Field> before,
            List<Field> after,
            boolean repeated,
            Predicate<FieldChange> wanted) {
        int next = 0;
        for (Field from : before) {
            Field to = next < after.size() && after.get(next).id() == from.id() ? after.get(next++) : null;
            boolean differs = to == null
                    || !to.name().equals(from.name())
                    || (!to.type().isNested() && !to.type().equals(from.type()));
            if ((differs && wanted.test(new FieldChange(parent, from, to, repeated)))
                    || (to != null
                            && to.type().isNested()
                            && isBetween(
                                    to,
                                    from.type().children(),
                                    to.type().children(),
                                    repeated || FileSchemas.isRepeated(to.type()),
                                    wanted))) {
                return true;
            }
        }
        return after.stream().skip(next).anyMatch(added -> wanted.test(new FieldChange(parent, null, added, repeated)));
    }
}
