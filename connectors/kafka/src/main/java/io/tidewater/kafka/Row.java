package io.tidewater.kafka;

import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.NewColumns;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.rows.RowBatchBuilder;
import io.tidewater.api.schema.Schema;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.sink.SinkRecord;

/** A record, with its value as the client takes it. */
record Row(SinkRecord record, Map<String, ?> values) {
    @SuppressWarnings("unchecked") // The client reads any other key as its text.
    static Row of(SinkRecord record) {
        if (ConnectTypes.valueOf(record.valueSchema(), record.value()) instanceof Map<?, ?> values) {
            return new Row(record, (Map<String, ?>) values);
        }
        throw new BadRowException("a row needs a struct or a JSON object, and value.converter gave a "
                + record.value().getClass().getSimpleName());
    }

    boolean fits(Schema schema) {
        try {
            RowBatchBuilder alone = RowBatch.builder(schema);
            alone.addRow(values);
            return alone.sizeBytes() <= TableFeed.MOST_ROW_BYTES;
        } catch (BadRowException misfit) {
            return false;
        }
    }

    /** What the rows have and the schema lacks. */
    static Optional<Schema> newColumns(List<Row> rows, Schema known) {
        var found = new NewColumns(known);
        for (Row row : rows) {
            if (row.record.value() instanceof Struct struct) {
                found.declare(ConnectTypes.typeOf(struct.schema()));
            } else {
                found.see(row.values);
            }
        }
        return found.result();
    }
}
