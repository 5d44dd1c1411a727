package io.tidewater.lake.iceberg;

import io.tidewater.api.schema.Schema;
import io.tidewater.lake.compat.RequiredFields;
import java.util.List;
import org.apache.iceberg.SchemaParser;

/** Schemas in Iceberg's classes, with the same field ids. */
public final class IcebergSchemas {
    private IcebergSchemas() {}

    public static org.apache.iceberg.Schema convert(int schemaId, Schema schema) {
        return new org.apache.iceberg.Schema(
                schemaId,
                SchemaParser.fromJson(RequiredFields.relaxed(schema).toJson()).columns());
    }

    /** Whether the metadata has just these schemas. Release 0.1 listed them as they are, and not as readers should see them. */
    public static boolean areListedIn(Metadata metadata, List<Schema> schemas) {
        return metadata.schemas().stream()
                .map(listed -> RequiredFields.relaxed(Schema.fromJson(listed)))
                .toList()
                .equals(schemas.stream().map(RequiredFields::relaxed).toList());
    }
}
