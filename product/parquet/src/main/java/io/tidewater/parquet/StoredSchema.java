package io.tidewater.parquet;

import io.tidewater.api.Limits;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Type;
import io.tidewater.parquet.StoredField.Group;
import io.tidewater.parquet.StoredField.Levels;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.SchemaElement;

/** Reads the flattened schema of a footer, with the older spellings of lists and maps that the format allows. */
final class StoredSchema {
    private final List<SchemaElement> elements;
    private final StoredCalendar calendar;
    private int next = 1;
    private int nextColumn;

    private StoredSchema(List<SchemaElement> elements, StoredCalendar calendar) {
        this.calendar = calendar;
        this.elements = elements;
    }

    /** The top-level fields. Their ids are 0 if the file has none. */
    static List<StoredField> parse(List<SchemaElement> elements, StoredCalendar calendar) throws IOException {
        return new StoredSchema(elements, calendar).fields(elements.get(0), Levels.ROOT, 0);
    }

    private List<StoredField> fields(SchemaElement parent, Levels levels, int depth) throws IOException {
        if (depth > Limits.MAX_NESTING) {
            throw new IOException("its types are nested more than " + Limits.MAX_NESTING + " deep");
        }
        var fields = new ArrayList<StoredField>();
        for (int i = 0; i < parent.num_children; i++) {
            SchemaElement element = elements.get(next++);
            fields.add(
                    switch (element.repetition_type) {
                        case REQUIRED -> value(element, levels, true, depth);
                        case OPTIONAL -> value(element, levels.optional(), false, depth);
                        case REPEATED ->
                            list(element, levels, true, value(element, levels.repeated(), true, depth + 1));
                    });
        }
        return fields;
    }

    private StoredField value(SchemaElement element, Levels levels, boolean required, int depth) throws IOException {
        if (element.num_children == 0) {
            var stored = StoredType.of(element, calendar);
            return new StoredField.Primitive(
                    field(element, stored.type(), required), levels, nextColumn++, element, stored.conversion());
        }
        if (element.logicalType != null && (element.logicalType.isSetVARIANT() || !element.logicalType.isSet())) {
            throw new IOException("column " + element.name
                    + " is a variant, or of a type that is newer than this reader;" + " save it as JSON text");
        }
        SchemaElement inner = elements.get(next);
        boolean wraps = element.num_children == 1 && inner.repetition_type == FieldRepetitionType.REPEATED;
        if (wraps && isMap(element) && inner.num_children == 2) {
            next++;
            List<StoredField> entry = fields(inner, levels.repeated(), depth + 1);
            var type = new Type.MapOf(entry.get(0).field(), entry.get(1).field());
            return new Group(field(element, type, required), levels, entry);
        }
        // A map without values is the set of its keys.
        if (wraps && (isList(element) || (isMap(element) && inner.num_children == 1))) {
            next++;
            boolean innerIsElement = inner.num_children != 1
                    || elements.get(next).repetition_type == FieldRepetitionType.REPEATED
                    || inner.name.equals("array")
                    || inner.name.equals(element.name + "_tuple");
            StoredField item = innerIsElement
                    ? value(inner, levels.repeated(), true, depth + 1)
                    : fields(inner, levels.repeated(), depth + 1).get(0);
            return list(element, levels, required, item);
        }
        List<StoredField> children = fields(element, levels, depth + 1);
        var type = new Type.Struct(children.stream().map(StoredField::field).toList());
        return new Group(field(element, type, required), levels, children);
    }

    private static Group list(SchemaElement element, Levels levels, boolean required, StoredField item) {
        return new Group(field(element, new Type.ListOf(item.field()), required), levels, List.of(item));
    }

    private static Field field(SchemaElement element, Type type, boolean required) {
        return new Field(element.field_id, element.name, type, required);
    }

    private static boolean isList(SchemaElement element) {
        return element.converted_type == ConvertedType.LIST
                || (element.logicalType != null && element.logicalType.isSetLIST());
    }

    private static boolean isMap(SchemaElement element) {
        return element.converted_type == ConvertedType.MAP
                || element.converted_type == ConvertedType.MAP_KEY_VALUE
                || (element.logicalType != null && element.logicalType.isSetMAP());
    }
}
