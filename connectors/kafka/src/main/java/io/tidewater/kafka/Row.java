package io.tidewater.kafka;

import io.tidewater.api.rows.BadRowException;
import java.util.Map;
import org.apache.kafka.connect.sink.SinkRecord;

/** A record, with its value as the client takes it. */
record Row(SinkRecord record, Map<String, ?> values) {
    @SuppressWarnings("unchecked") // The client reads any other key as its text.
    static Row of(SinkRecord record, Conversion conversion) {
        if (ConnectTypes.valueOf(record.valueSchema(), record.value()) instanceof Map<?, ?> values) {
            byte[] bytes = Originals.of(record)
                    .map(original -> (byte[]) original.value())
                    .orElse(null);
            if (record.valueSchema() != null) {
                conversion.check(record, bytes);
            } else if (bytes != null) {
                return new Row(record, (Map<String, ?>) OriginalJson.restore(bytes, values));
            }
            return new Row(record, (Map<String, ?>) values);
        }
        throw new BadRowException("a row needs a struct or a JSON object, and value.converter gave a "
                + record.value().getClass().getSimpleName());
    }

    boolean isJson() {
        return record.valueSchema() == null;
    }
}
