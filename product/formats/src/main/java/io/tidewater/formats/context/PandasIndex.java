package io.tidewater.formats.context;

import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.Column;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.api.wire.Wire;
import io.tidewater.formats.batch.BatchReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A file's rows, with the column that pandas leaves out if a named index is evenly spaced: it notes only its range. */
public final class PandasIndex implements BatchReader {
    private final BatchReader source;
    private final Schema schema;
    private final @Nullable JsonNode range;
    private long rowsDone;

    /** @param metadata what the file has under the key {@code pandas}, if anything */
    public PandasIndex(BatchReader source, Schema stored, @Nullable String metadata) {
        this.source = source;
        JsonNode index =
                metadata == null ? null : parse(metadata).path("index_columns").path(0);
        // An index without a name is only a row number.
        boolean leftOut = index != null
                && index.path("kind").asText().equals("range")
                && index.hasNonNull("name")
                && stored.indexOf(index.get("name").asText()) < 0;
        this.range = leftOut ? index : null;
        var fields = new ArrayList<>(stored.fields());
        if (range != null) {
            fields.add(Field.optional(range.get("name").asText(), Type.LONG));
        }
        this.schema = new Schema(fields);
    }

    public Schema schema() {
        return schema;
    }

    @Override
    public @Nullable RowBatch next() throws IOException {
        RowBatch batch = source.next();
        if (range == null) {
            return batch;
        }
        long start = range.path("start").asLong();
        long step = range.path("step").asLong();
        if (batch == null) {
            if (step == 0
                    || rowsDone != Math.max(0, Math.ceilDiv(range.path("stop").asLong() - start, step))) {
                throw new BadRowException("pandas noted this index as a range, which does not fit the file's "
                                + rowsDone + " rows; save the frame with index=True")
                        .within(range.get("name").asText());
            }
            return null;
        }
        long[] values = LongStream.range(rowsDone, rowsDone + batch.rowCount())
                .map(row -> start + row * step)
                .toArray();
        rowsDone += values.length;
        var columns = new ArrayList<>(batch.columns());
        columns.add(new Column.Longs(values, null));
        return new RowBatch(schema, values.length, columns);
    }

    private static JsonNode parse(String metadata) {
        try {
            return Wire.JSON
                    .reader()
                    .with(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
                    .readTree(metadata);
        } catch (IOException e) {
            throw new BadRowException("what pandas noted about the file is damaged");
        }
    }
}
