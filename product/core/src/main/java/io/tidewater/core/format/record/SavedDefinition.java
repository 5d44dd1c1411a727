package io.tidewater.core.format.record;

import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.core.format.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@link TableDefinition} as it is stored. */
public record SavedDefinition(
        TableName name,
        String id,
        int tablets,
        List<Schema> schemas,
        List<String> partitionBy,
        @Nullable Integer folderSalt,
        @Nullable SavedRules rules,
        @Since(5) @Nullable SavedPrimaryKey primaryKey) {
    public static SavedDefinition of(TableDefinition table) {
        return new SavedDefinition(
                table.name(),
                table.id(),
                table.tablets(),
                table.schemas(),
                table.partitionBy(),
                table.folderSalt(),
                SavedRules.of(table.rules()),
                SavedPrimaryKey.of(table.primaryKey()));
    }

    public TableDefinition restore() {
        return new TableDefinition(
                name,
                id,
                tablets,
                schemas,
                partitionBy,
                folderSalt,
                SavedRules.restore(rules),
                SavedPrimaryKey.restore(primaryKey));
    }
}
