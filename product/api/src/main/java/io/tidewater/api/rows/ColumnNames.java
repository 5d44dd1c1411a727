package io.tidewater.api.rows;

import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Matches an input's column names to a table's. Letter case and surrounding spaces do not matter. */
public final class ColumnNames {
    static final String UNKNOWN = "the table has no such column";

    private final List<Field> fields;
    private final Map<String, Integer> exact = new HashMap<>();
    private final Map<String, Integer> loose = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

    public ColumnNames(List<Field> fields) {
        this.fields = fields;
        for (int i = 0; i < fields.size(); i++) {
            exact.put(fields.get(i).name(), i);
        }
    }

    /** The position of the field with this name. An unknown name is refused, since its values would be lost. */
    public int indexOf(String name) {
        Integer index = find(name);
        if (index == null) {
            throw new BadRowException(UNKNOWN + "; it has " + Schema.listNames(fields)).within(name);
        }
        return index;
    }

    public boolean has(String name) {
        return find(name) != null;
    }

    private @Nullable Integer find(String name) {
        Integer index = exact.get(name);
        if (index != null) {
            return index;
        }
        if (loose.isEmpty()) {
            fields.forEach(field -> loose.putIfAbsent(field.name().strip(), exact.get(field.name())));
        }
        return loose.get(name.strip());
    }

    /** For each field, where it is among the names, or -1 for an optional one that is missing. */
    public int[] positionsIn(List<String> names) {
        int[] positions = new int[fields.size()];
        Arrays.fill(positions, -1);
        for (int i = 0; i < names.size(); i++) {
            int index = indexOf(names.get(i));
            if (positions[index] >= 0) {
                throw repeated(names.get(i));
            }
            positions[index] = i;
        }
        for (int i = 0; i < positions.length; i++) {
            if (positions[i] < 0 && fields.get(i).required()) {
                throw new BadRowException("the table requires this column, and the input does not have it")
                        .within(fields.get(i).name());
            }
        }
        return positions;
    }

    public static BadRowException repeated(String name) {
        return new BadRowException("the name appears twice").within(name);
    }
}
