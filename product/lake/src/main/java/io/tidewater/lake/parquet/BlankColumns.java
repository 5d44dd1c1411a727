package io.tidewater.lake.parquet;

import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.format.SchemaElement;

/**
 * A data file's last columns may be there only for stock readers, and null in every row. The name of the schema's root
 * says where they begin. Tidewater reads such a file as if it lacked them, so they cost its scans and rounds no decoding.
 */
final class BlankColumns {
    private static final String ROOT = "table_blank_from_";

    private BlankColumns() {}

    static List<SchemaElement> marked(List<SchemaElement> elements, int filled) {
        if (filled == elements.getFirst().num_children) {
            return elements;
        }
        var marked = new ArrayList<>(elements);
        marked.set(0, elements.getFirst().deepCopy().setName(ROOT + filled));
        return marked;
    }

    static List<StoredField> without(List<StoredField> columns, SchemaElement root) {
        return root.name.startsWith(ROOT)
                ? columns.subList(0, Integer.parseInt(root.name.substring(ROOT.length())))
                : columns;
    }
}
