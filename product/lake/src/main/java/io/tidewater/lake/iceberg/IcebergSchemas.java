package io.tidewater.lake.iceberg;

import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import java.util.List;
import org.apache.iceberg.SchemaParser;

/** Schemas in Iceberg's classes, with the same field ids. */
public final class IcebergSchemas {
    private IcebergSchemas() {}

    public static org.apache.iceberg.Schema convert(int schemaId, Schema schema) {
        return new org.apache.iceberg.Schema(
                schemaId, SchemaParser.fromJson(asReadersSee(schema).toJson()).columns());
    }

    /** Whether the metadata has just these schemas. Release 0.1 listed them as they are, and not as readers should see them. */
    public static boolean areListedIn(Metadata metadata, List<Schema> schemas) {
        return metadata.schemas().stream()
                .map(listed -> asReadersSee(Schema.fromJson(listed)))
                .toList()
                .equals(schemas.stream().map(IcebergSchemas::asReadersSee).toList());
    }

    /**
     * The schema of Iceberg's metadata and of data files, in which the fields of a struct that may be null are optional.
     * Such a field does read as null, and PyIceberg takes "is null" as false if either schema calls it required.
     */
    public static Schema asReadersSee(Schema schema) {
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
