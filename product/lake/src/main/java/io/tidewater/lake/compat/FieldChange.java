package io.tidewater.lake.compat;

import io.tidewater.api.schema.Field;
import io.tidewater.api.table.TableDefinition;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A field that differs between one schema and the next, other than by what is inside it.
 *
 * @param from null if it was added
 * @param to null if it was dropped
 * @param repeated whether it lies inside a list or map
 */
public record FieldChange(@Nullable Field from, @Nullable Field to, boolean repeated) {
    public boolean isWidening() {
        return from != null && to != null && !to.type().isNested() && !to.type().equals(from.type());
    }

    /** The id of the last schema that made such a change, or 0 if none did. */
    public static int lastIn(TableDefinition table, Predicate<FieldChange> wanted) {
        int id = table.schemaId();
        while (id > 0
                && !isBetween(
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
            List<Field> before, List<Field> after, boolean repeated, Predicate<FieldChange> wanted) {
        int next = 0;
        for (Field from : before) {
            Field to = next < after.size() && after.get(next).id() == from.id() ? after.get(next++) : null;
            boolean differs = to == null
                    || !to.name().equals(from.name())
                    || (!to.type().isNested() && !to.type().equals(from.type()));
            if ((differs && wanted.test(new FieldChange(from, to, repeated)))
                    || (to != null
                            && to.type().isNested()
                            && isBetween(
                                    from.type().children(),
                                    to.type().children(),
                                    repeated || FileSchemas.isRepeated(to.type()),
                                    wanted))) {
                return true;
            }
        }
        return after.stream().skip(next).anyMatch(added -> wanted.test(new FieldChange(null, added, repeated)));
    }
}
