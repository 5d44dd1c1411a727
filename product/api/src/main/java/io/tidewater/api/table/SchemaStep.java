package io.tidewater.api.table;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.schema.Schema;
import org.jspecify.annotations.Nullable;

/**
 * How one of a table's schemas came from the one before. A restore repeats these steps, because former column names, partition
 * fields and the keys of posts all refer to earlier schemas. Exactly one of the two fields is present.
 *
 * @param schema the new schema, if the step only added or widened columns
 * @param change what made it otherwise: a rename, a drop, a column that was made optional, or a new partitioning
 */
public record SchemaStep(@Nullable Schema schema, @Nullable DefinitionChange change) {
    /** The step that gave the table the schema with this id, which is at least 1. */
    public static SchemaStep thatMade(TableDefinition table, int schemaId) {
        return table.changeThatMade(schemaId)
                .map(change -> new SchemaStep(null, change))
                .orElseGet(() -> new SchemaStep(table.schemas().get(schemaId), null));
    }

    /** Checks that {@code wanted} may follow the table's current schema, and returns it with field ids that were never used. */
    public static Schema following(TableDefinition table, Schema wanted) {
        wanted.validate().checkEvolvesFrom(table.schema());
        return table.history().withUnusedIds(wanted);
    }

    public TableDefinition applyTo(TableDefinition table) {
        if (schema != null && change == null) {
            return table.withSchema(following(table, schema));
        }
        if (schema == null && change != null) {
            return change.applyTo(table, table.schemaId());
        }
        throw new TidewaterException(ErrorCode.BAD_REQUEST, "each step of a history needs a schema or a change");
    }
}
