package io.tidewater.lake.compat;

import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import java.util.List;

/** A required field of a null struct reads as null, yet PyIceberg takes "is null" as false if any schema calls it required. */
public final class RequiredFields {
    private RequiredFields() {}

    /** The schema of Iceberg's metadata and of data files, in which the fields of a struct that may be null are optional. */
    public static Schema relaxed(Schema schema) {
        return new Schema(relax(schema.fields(), false));
    }

    private static List<Field> relax(List<Field> fields, boolean parentMayBeNull) {
        return fields.stream()
                .map(field -> {
                    boolean required = field.required() && !parentMayBeNull;
                    Type type = field.type() instanceof Type.Struct struct
                            ? new Type.Struct(relax(struct.fields(), !required))
                            : field.type();
                    return new Field(field.id(), field.name(), type, required);
                })
                .toList();
    }
}
