package io.tidewater.lake.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Writes every metadata file. The parent's file is the template: the schemas, specs and summaries that {@link MetadataSplitter} cut out
 * of it are copied as text, and only what the commit has changed is encoded. Used once, by one thread.
 */
final class MetadataWriter {
    private final StringBuilder out;

    private MetadataWriter(Metadata table) {
        out = new StringBuilder(2048 + 768 * table.snapshots().size());
    }

    static byte[] write(Metadata table) {
        var writer = new MetadataWriter(table);
        writer.table(table);
        return writer.out.toString().getBytes(UTF_8);
    }

    private void table(Metadata table) {
        out.append("{\"format-version\":").append(table.formatVersion());
        string(",\"table-uuid\":", table.tableUuid());
        string(",\"location\":", table.location());
        out.append(",\"last-sequence-number\":").append(table.lastSequenceNumber());
        out.append(",\"last-updated-ms\":").append(table.lastUpdatedMs());
        out.append(",\"last-column-id\":").append(table.lastColumnId());
        out.append(",\"current-schema-id\":").append(table.currentSchemaId());
        trees(",\"schemas\":", table.schemas());
        out.append(",\"default-spec-id\":").append(table.defaultSpecId());
        trees(",\"partition-specs\":", table.partitionSpecs());
        out.append(",\"last-partition-id\":").append(table.lastPartitionId());
        out.append(",\"default-sort-order-id\":").append(table.defaultSortOrderId());
        array(",\"sort-orders\":", table.sortOrders(), order -> {
            out.append("{\"order-id\":").append(order.orderId());
            trees(",\"fields\":", order.fields());
            out.append('}');
        });
        strings(",\"properties\":", table.properties());
        out.append(",\"current-snapshot-id\":").append(table.currentSnapshotId());
        object(",\"refs\":", table.refs(), ref -> {
            out.append("{\"snapshot-id\":").append(ref.snapshotId());
            string(",\"type\":", ref.type());
            out.append('}');
        });
        array(",\"snapshots\":", table.snapshots(), this::snapshot);
        array(",\"snapshot-log\":", table.snapshotLog(), entry -> {
            out.append("{\"timestamp-ms\":").append(entry.timestampMs());
            out.append(",\"snapshot-id\":").append(entry.snapshotId()).append('}');
        });
        trees(",\"metadata-log\":", table.metadataLog());
        out.append('}');
    }

    private void snapshot(Snapshot snapshot) {
        out.append("{\"sequence-number\":").append(snapshot.sequenceNumber());
        out.append(",\"snapshot-id\":").append(snapshot.snapshotId());
        Long parent = snapshot.parentSnapshotId();
        if (parent != null) {
            out.append(",\"parent-snapshot-id\":").append(parent.longValue());
        }
        out.append(",\"timestamp-ms\":").append(snapshot.timestampMs());
        strings(",\"summary\":", snapshot.summary());
        string(",\"manifest-list\":", snapshot.manifestList());
        out.append(",\"schema-id\":").append(snapshot.schemaId()).append('}');
    }

    private void trees(String before, List<JsonNode> trees) {
        if (trees instanceof JsonList stored) {
            out.append(before).append(stored.text());
        } else {
            array(before, trees, tree -> out.append(Metadata.textOf(tree)));
        }
    }

    private void strings(String before, Map<String, String> entries) {
        if (entries instanceof JsonStrings stored) {
            out.append(before).append(stored.text());
        } else {
            object(before, entries, value -> string("", value));
        }
    }

    private <T> void array(String before, List<T> elements, Consumer<T> write) {
        out.append(before).append('[');
        String comma = "";
        for (T element : elements) {
            out.append(comma);
            write.accept(element);
            comma = ",";
        }
        out.append(']');
    }

    private <T> void object(String before, Map<String, T> entries, Consumer<T> write) {
        out.append(before).append('{');
        String comma = "";
        for (var entry : entries.entrySet()) {
            string(comma, entry.getKey());
            out.append(':');
            write.accept(entry.getValue());
            comma = ",";
        }
        out.append('}');
    }

    /** Jackson encodes any string that is more than printable ASCII without quotes and backslashes. */
    private void string(String before, String value) {
        out.append(before);
        for (int i = 0; i < value.length(); i++) {
            char each = value.charAt(i);
            if (each < ' ' || each > '~' || each == '"' || each == '\\') {
                out.append(Metadata.textOf(value));
                return;
            }
        }
        out.append('"').append(value).append('"');
    }
}
