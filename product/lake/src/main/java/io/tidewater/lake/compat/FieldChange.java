package io.tidewater.lake.compat;

import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Type;
import io.tidewater.api.table.TableDefinition;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A field that was added or widened.
 *
 * @param from null if it was added
 * @param repeated whether it lies inside a list or map
 */
public record FieldChange(@Nullable Type from, Type to, boolean repeated) {
    public boolean isWidening() {
        return from != null;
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

    /** Fields keep their order, and new ones have higher ids. */
    private static boolean isBetween(
            List<Field> before, List<Field> after, boolean repeated, Predicate<FieldChange> wanted) {
        int next = 0;
        for (Field field : after) {
            Type to = field.type();
            Type from = next < before.size() && before.get(next).id() == field.id()
                    ? before.get(next++).type()
                    : null;
            boolean found = (from != null && from.isNested())
                    ? isBetween(from.children(), to.children(), repeated || FileSchemas.isRepeated(to), wanted)
                    : !to.equals(from) && wanted.test(new FieldChange(from, to, repeated));
            if (found) {
                return true;
            }
        }
        return false;
    }
}
