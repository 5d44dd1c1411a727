package io.tidewater.lake.history;

import static java.util.stream.Collectors.toUnmodifiableSet;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.lake.iceberg.Metadata;
import io.tidewater.lake.iceberg.Snapshot;
import io.tidewater.lake.iceberg.Summary;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/**
 * Makes PyIceberg's time travel fail in the snapshots where its filters would give wrong rows. Only time travel uses a
 * snapshot's own schema, so those are served with one that no file fits. Followers, which open their files, still can.
 *
 * @param ambiguousSchemas those that have a name which has since passed to another column
 */
record TimeTravelGuard(boolean active, Set<Integer> ambiguousSchemas) {
    static final TimeTravelGuard NONE = new TimeTravelGuard(false, Set.of());

    private static final int REFUSAL_ID = Integer.MAX_VALUE;

    /** PyIceberg names a required field that a file lacks. If no row passes, it cannot make an empty list of UUIDs either. */
    static final JsonNode REFUSAL = Metadata.tree("""
            {"type": "struct", "schema-id": %d, "fields": [{"id": 2000000000, "required": true,
             "name": "PyIceberg could filter this snapshot wrongly, so read it with Spark or through a receipt",
             "type": {"type": "list", "element-id": 2000000001, "element": "uuid", "element-required": true}}]}
            """.formatted(REFUSAL_ID));

    static TimeTravelGuard of(Metadata table) {
        Map<String, Integer> current = idsByName(table.schemas().getLast());
        return new TimeTravelGuard(
                true,
                table.schemas().stream()
                        .filter(schema -> idsByName(schema).entrySet().stream()
                                .anyMatch(column -> !current.getOrDefault(column.getKey(), column.getValue())
                                        .equals(column.getValue())))
                        .map(schema -> schema.path("schema-id").asInt())
                        .collect(toUnmodifiableSet()));
    }

    /** No filter reaches into a list or map, but one may ignore case. */
    private static Map<String, Integer> idsByName(JsonNode struct) {
        var ids = new HashMap<String, Integer>();
        for (JsonNode field : struct.path("fields")) {
            String name = field.path("name").asText().toLowerCase(Locale.ROOT);
            ids.put(name, field.path("id").asInt());
            if (field.path("type").has("fields")) {
                idsByName(field.path("type")).forEach((inner, id) -> ids.put(name + "." + inner, id));
            }
        }
        return ids;
    }

    boolean refuses(Snapshot snapshot) {
        return active && (Summary.of(snapshot).isOutdated() || ambiguousSchemas.contains(snapshot.schemaId()));
    }

    Snapshot served(Snapshot snapshot) {
        return refuses(snapshot) ? snapshot.inSchema(REFUSAL_ID) : snapshot;
    }
}
