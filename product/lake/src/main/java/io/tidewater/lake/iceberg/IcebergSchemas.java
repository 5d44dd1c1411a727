package io.tidewater.lake.iceberg;

import io.tidewater.api.schema.Schema;
import org.apache.iceberg.SchemaParser;

/** Schemas in Iceberg's classes, with the same field ids. */
public final class IcebergSchemas {
    private IcebergSchemas() {}

    public static org.apache.iceberg.Schema convert(int schemaId, Schema schema) {
        return new org.apache.iceberg.Schema(
                schemaId, SchemaParser.fromJson(schema.toJson()).columns());
    }
}
