package io.tidewater.lake.iceberg;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.schema.Field;
import io.tidewater.lake.compat.DisputedPartitions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;

/** Every partition spec that a table's files may have, bound to one schema. */
public final class TableSpecs {
    private final Map<Integer, PartitionSpec> byId = new HashMap<>();
    private final List<PartitionSpec> chosen;
    private final List<io.tidewater.api.schema.Schema> schemas;

    /** The last is current. That of {@link DisputedPartitions} is added here. */
    TableSpecs(List<PartitionSpec> chosen) {
        this(chosen, List.of());
    }

    /** The same, with all the schemas that the table has had. */
    TableSpecs(List<PartitionSpec> chosen, List<io.tidewater.api.schema.Schema> schemas) {
        this.schemas = schemas;
        this.chosen = List.copyOf(chosen);
        byId.put(DisputedPartitions.SPEC_ID, DisputedPartitions.specIn(schema()));
        chosen.forEach(spec -> byId.put(spec.specId(), spec));
    }

    /** For files that are known to have this spec. */
    public static TableSpecs only(PartitionSpec spec) {
        return new TableSpecs(List.of(spec));
    }

    public PartitionSpec byId(int id) {
        PartitionSpec spec = byId.get(id);
        if (spec == null) {
            throw new TidewaterException(
                    ErrorCode.CORRUPT, "a file has partition spec " + id + ", which its table lacks");
        }
        return spec;
    }

    /** Those that the table was partitioned by, oldest first. */
    public List<PartitionSpec> chosen() {
        return chosen;
    }

    /** Whether the schema with this id is known to be from before a field of the current one was added. */
    public boolean precedes(int schemaId, int fieldId) {
        return schemaId >= 0
                && schemaId < schemas.size()
                && !has(schemas.get(schemaId).fields(), fieldId);
    }

    private static boolean has(List<Field> fields, int id) {
        return fields.stream()
                .anyMatch(field -> field.id() == id || has(field.type().children(), id));
    }

    public PartitionSpec current() {
        return chosen.getLast();
    }

    public Schema schema() {
        return current().schema();
    }
}
