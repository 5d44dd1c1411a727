package io.tidewater.api.table;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.SchemaHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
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
        @Nullable Integer folderSalt,
        TableRules rules) {
    public TableDefinition {
        schemas = List.copyOf(schemas);
        partitionBy = List.copyOf(partitionBy);
        rules = Objects.requireNonNullElse(rules, TableRules.NONE);
    }

    public TableDefinition(TableName name, String id, int tablets, List<Schema> schemas, List<String> partitionBy) {
        this(name, id, tablets, schemas, partitionBy, null, TableRules.NONE);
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
        return new TableDefinition(name, id, tablets, others, partitionBy, folderSalt, rules);
    }

    public TableDefinition withFolderSalt(int salt) {
        return new TableDefinition(name, id, tablets, schemas, partitionBy, salt, rules);
    }

    /** With these rules, under the next revision if they differ from its own. */
    public TableDefinition revised(TableRules next) {
        return next.withRevision(rules.revision()).equals(rules)
                ? this
                : withRules(next.withRevision(rules.revision() + 1));
    }

    /** With just these rules, revision and all. */
    public TableDefinition withRules(TableRules others) {
        return new TableDefinition(name, id, tablets, schemas, partitionBy, folderSalt, others);
    }

    /** As it was when this schema was current, but for its rules. */
    public TableDefinition upTo(int schemaId) {
        if (schemaId < 0 || schemaId > schemaId()) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, "table \"" + name + "\" has no schema " + schemaId);
        }
        return withSchemas(schemas.subList(0, schemaId + 1));
    }

    public SchemaHistory history() {
        return new SchemaHistory(schemas);
    }

    /** Why the field with this id cannot be dropped, if it cannot. */
    Optional<String> useOf(int fieldId) {
        return rules.useOf(fieldId);
    }
}
