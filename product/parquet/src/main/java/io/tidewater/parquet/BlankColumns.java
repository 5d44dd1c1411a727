package io.tidewater.parquet;

import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Type;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.format.SchemaElement;

/**
 * A data file's newest fields may be there only for stock readers, and null in every row. The name of the schema's root
 * says which. Tidewater reads such a file as if it lacked them, so they cost its scans and rounds no decoding.
 */
public final class BlankColumns {
    /** Before a field id. The fields with higher ones are blank. */
    private static final String ABOVE = "table_blank_above_";

    /** In format 2, before the number of top-level columns that are not blank. */
    private static final String FROM = "table_blank_from_";

    private BlankColumns() {}

    public static List<SchemaElement> marked(List<SchemaElement> elements, int highestFilledId) {
        var marked = new ArrayList<>(elements);
        marked.set(0, elements.get(0).deepCopy().setName(ABOVE + highestFilledId));
        return marked;
    }

    static List<StoredField> without(List<StoredField> columns, SchemaElement root) {
        if (root.name.startsWith(ABOVE)) {
            return upTo(columns, Integer.parseInt(root.name.substring(ABOVE.length())));
        }
        return root.name.startsWith(FROM)
                ? columns.subList(0, Integer.parseInt(root.name.substring(FROM.length())))
                : columns;
    }

    /** As {@code FileSchemas.Shape} parts a schema. */
    private static List<StoredField> upTo(List<StoredField> fields, int highestId) {
        var kept = new ArrayList<StoredField>();
        for (StoredField stored : fields) {
            Field field = stored.field();
            if (field.id() > highestId) {
                continue;
            }
            if (stored instanceof StoredField.Group group && field.type() instanceof Type.Struct) {
                List<StoredField> children = upTo(group.children(), highestId);
                if (!children.isEmpty()) {
                    kept.add(group.structOf(children));
                }
            } else {
                kept.add(stored);
            }
        }
        return kept;
    }
}
