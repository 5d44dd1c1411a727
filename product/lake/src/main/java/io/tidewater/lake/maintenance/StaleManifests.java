package io.tidewater.lake.maintenance;

import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.lake.iceberg.Manifest;
import java.util.List;

/**
 * A manifest lists bounds as the schema that it was written in needs them. After a column is widened, stock readers
 * misread those until maintenance has written the manifest again. Pure.
 */
final class StaleManifests {
    private StaleManifests() {}

    static List<Manifest> among(List<Manifest> manifests, TableDefinition table) {
        int needed = oldestSchemaThatServes(table);
        return manifests.stream()
                .filter(manifest -> manifest.schemaId() < needed)
                .toList();
    }

    private static int oldestSchemaThatServes(TableDefinition table) {
        List<Schema> schemas = table.schemas();
        for (int id = table.schemaId(); id > 0; id--) {
            if (isWidened(schemas.get(id - 1).fields(), schemas.get(id).fields())) {
                return id;
            }
        }
        // A manifest that names no schema may lack a decimal's bounds.
        boolean hasDecimals = table.schema().fields().stream().anyMatch(field -> field.type() instanceof Type.Decimal);
        return hasDecimals ? 0 : Manifest.UNNAMED_SCHEMA;
    }

    /** Fields keep their order, and new ones have higher ids. */
    private static boolean isWidened(List<Field> before, List<Field> after) {
        int next = 0;
        for (Field field : after) {
            if (next < before.size() && before.get(next).id() == field.id()) {
                Type old = before.get(next++).type();
                if (old.isNested() ? isWidened(old.children(), field.type().children()) : !old.equals(field.type())) {
                    return true;
                }
            }
        }
        return false;
    }
}
