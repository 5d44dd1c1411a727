package io.tidewater.kafka;

import io.tidewater.api.table.PrimaryKey;
import java.util.List;
import java.util.Map;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/**
 * A record, with its values as the client takes them.
 *
 * @param schema that of the values, or null for JSON without one
 * @param key the columns that its table's key must have. It is empty if any table will do
 */
record Row(SinkRecord record, @Nullable Schema schema, Map<String, ?> values, List<String> key) {

    boolean isJson() {
        return schema == null;
    }

    /** It has neither a key nor values. */
    boolean isTruncation() {
        return Debezium.TRUNCATION.equals(schema);
    }

    /** It has only its key and {@value PrimaryKey#DELETE_COLUMN}, so no table can be created from it. */
    boolean isTombstone() {
        return record.value() == null;
    }
}
