package io.tidewater.api.table;

import io.tidewater.api.schema.Schema;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a table is, apart from its rows.
 *
 * @param id a UUID that is never reused
 * @param schemas every schema that the table has had; a schema's id is its index, and the last is current
 * @param partitionBy Iceberg transforms such as {@code day(at)}; empty when unpartitioned
 * @param folderSalt moves the table's folder, if its bucket was failing when the table was created
 */
public record TableDefinition(
        TableName name,
        String id,
        int tablets,
        List<Schema> schemas,
        List<String> partitionBy,
        @Nullable Integer folderSalt) {
    public TableDefinition {
        schemas = List.copyOf(schemas);
        partitionBy = List.copyOf(partitionBy);
    }

    public TableDefinition(TableName name, String id, int tablets, List<Schema> schemas, List<String> partitionBy) {
        this(name, id, tablets, schemas, partitionBy, null);
    }

    public int schemaId() {
        return schemas.size() - 1;
    }

    public Schema schema() {
        return schemas.get(schemaId());
    }

    public TableDefinition withSchema(Schema next) {
        var all = new ArrayList<>(schemas);
        all.add(next);
        return withSchemas(all);
    }

    public TableDefinition withSchemas(List<Schema> others) {
        return new TableDefinition(name, id, tablets, others, partitionBy, folderSalt);
    }

    public TableDefinition withFolderSalt(int salt) {
        return new TableDefinition(name, id, tablets, schemas, partitionBy, salt);
    }
}
