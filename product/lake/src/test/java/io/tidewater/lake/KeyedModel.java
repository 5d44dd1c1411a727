package io.tidewater.lake;

import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.PrimaryKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;

/** A table with a primary key as a plain map. A row is its columns by field id, without the null ones, so no change of columns moves it. */
final class KeyedModel {

    /** A key's standing row, and the commit that added it. */
    record Standing(Map<Integer, String> row, long version, boolean isMarker, long stamp, long atMillis) {}

    final Map<List<String>, Standing> standing = new HashMap<>();
    private final PrimaryKey key;

    KeyedModel(PrimaryKey key) {
        this.key = key;
    }

    void apply(RowBatch batch, long stamp, long nowMillis) {
        for (Map<Integer, String> row : rowsOf(List.of(batch))) {
            long version = key.versionFieldId() == null ? 0 : Long.parseLong(row.get(key.versionFieldId()));
            standing.merge(
                    keyOf(row),
                    new Standing(row, version, isMarker(row), stamp, nowMillis),
                    (old, next) -> key.keepFirst() || old.version > next.version ? old : next);
        }
    }

    Map<List<String>, Map<Integer, String>> visible() {
        var rows = new HashMap<List<String>, Map<Integer, String>>();
        standing.forEach((id, row) -> {
            if (!row.isMarker) {
                rows.put(id, row.row);
            }
        });
        return rows;
    }

    boolean isMarker(Map<Integer, String> row) {
        return key.deleteFieldId() != null && "true".equals(row.get(key.deleteFieldId()));
    }

    List<String> keyOf(Map<Integer, String> row) {
        return key.fieldIds().stream().map(row::get).toList();
    }

    /** Fails if a key comes twice. */
    Map<List<String>, Map<Integer, String>> byKey(List<Map<Integer, String>> rows) {
        return rows.stream().collect(Collectors.toMap(this::keyOf, row -> row));
    }

    static List<Map<Integer, String>> rowsOf(List<RowBatch> batches) {
        var rows = new ArrayList<Map<Integer, String>>();
        for (RowBatch batch : batches) {
            for (int i = 0; i < batch.rowCount(); i++) {
                int row = i;
                rows.add(rowOf(batch.schema(), column -> batch.get(row, column)));
            }
        }
        return rows;
    }

    static Map<Integer, String> rowOf(Schema schema, IntFunction<Object> values) {
        var row = new HashMap<Integer, String>();
        for (int column = 0; column < schema.size(); column++) {
            Object value = values.apply(column);
            if (value != null) {
                row.put(schema.field(column).id(), value.toString());
            }
        }
        return row;
    }
}
