package io.tidewater.lake.compat;

import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;

/**
 * The names of a data file's columns. PyIceberg's filters take a dot in one for a step into a struct, so it is escaped as
 * Iceberg does. Names inside lists and maps stay as they are: no filter reaches them, and PyIceberg matches some by name.
 */
public final class StoredNames {
    private StoredNames() {}

    public static Schema of(Schema schema) {
        return haveDots(schema.fields()) ? new Schema(escaped(schema.fields())) : schema;
    }

    private static boolean haveDots(List<Field> fields) {
        for (Field field : fields) {
            if (field.name().indexOf('.') >= 0
                    || (field.type() instanceof Type.Struct struct && haveDots(struct.fields()))) {
                return true;
            }
        }
        return false;
    }

    private static List<Field> escaped(List<Field> siblings) {
        var taken = new HashSet<>(siblings.stream().map(Field::name).toList());
        var fields = new ArrayList<Field>();
        for (Field field : siblings) {
            String name = field.name().replace(".", "_x2E");
            while (!name.equals(field.name()) && !taken.add(name)) {
                name += "_";
            }
            Type type = field.type() instanceof Type.Struct struct
                    ? new Type.Struct(escaped(struct.fields()))
                    : field.type();
            fields.add(field.withName(name).withType(type));
        }
        return fields;
    }
}
