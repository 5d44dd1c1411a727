package io.tidewater.lake.history;

import static java.util.stream.Collectors.toUnmodifiableSet;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.lake.iceberg.Metadata;
import io.tidewater.lake.iceberg.Snapshot;
import io.tidewater.lake.iceberg.Summary;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/**
 * Makes PyIceberg's time travel fail in the snapshots where its filters would give wrong rows. There are two kinds.
 *
 * <p>An <em>outdated</em> snapshot has files that were waiting for their rewrite. Only time travel uses a snapshot's own
 * schema, so the catalog serves it with a schema that no file fits. Followers, which open its files themselves, still can.
 *
 * <p>An <em>ambiguous</em> snapshot has a column whose name has since passed to another. PyIceberg looks a filter's names up
 * in the table's present schema, and may skip every file, so that no schema is ever tried. Such a snapshot is
 * {@link Snapshot#withheld withheld}. Leaving it out would not do: PyIceberg counts no rows in a snapshot that it cannot find.
 */
public record TimeTravelGuard(boolean active, Set<Integer> ambiguousSchemas) {
    /** Below this level, a node of an earlier release might take a stored snapshot's withheld location for its real one. */
    public static final int STORED_FROM_LEVEL = 5;

    static final TimeTravelGuard NONE = new TimeTravelGuard(false, Set.of());

    private static final int REFUSAL_ID = Integer.MAX_VALUE;

    /** PyIceberg names a required field that a file lacks. If no row passes, it cannot make an empty list of UUIDs either. */
    static final JsonNode REFUSAL = Metadata.tree("""
            {"type": "struct", "schema-id": %d, "fields": [{"id": 2000000000, "required": true,
             "name": "PyIceberg could filter this snapshot wrongly, so read it with Spark or through a receipt",
             "type": {"type": "list", "element-id": 2000000001, "element": "uuid", "element-required": true}}]}
            """.formatted(REFUSAL_ID));

    static TimeTravelGuard of(Metadata table) {
        return fromSchema(0, table);
    }

    /** The snapshots as a metadata file lists them. Any reader may open that file, so older ones of both kinds are withheld. */
    public static List<Snapshot> storedSnapshotsOf(Metadata table) {
        int oldest = table.currentSchemaId();
        for (Snapshot snapshot : table.snapshots()) {
            oldest = Math.min(oldest, snapshot.schemaId());
        }
        TimeTravelGuard guard =
                oldest == table.currentSchemaId() ? new TimeTravelGuard(true, Set.of()) : fromSchema(oldest, table);
        var stored = new ArrayList<>(table.snapshots());
        stored.replaceAll(snapshot -> snapshot.snapshotId() != table.currentSnapshotId() && guard.refuses(snapshot)
                ? snapshot.withheld()
                : snapshot);
        return stored;
    }

    private static TimeTravelGuard fromSchema(int oldest, Metadata table) {
        Map<String, Integer> current = idsByName(table.schemas().getLast());
        return new TimeTravelGuard(
                true,
                table.schemas().stream()
                        .skip(oldest)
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

    /** The current snapshot is never withheld, since it is also read without time travel. */
    Snapshot served(Snapshot snapshot, boolean isCurrent) {
        if (!refuses(snapshot)) {
            return snapshot;
        }
        Snapshot unfit = snapshot.inSchema(REFUSAL_ID);
        return !isCurrent && ambiguousSchemas.contains(snapshot.schemaId()) ? unfit.withheld() : unfit;
    }
}
