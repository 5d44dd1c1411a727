package io.tidewater.formats.batch;

import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A file's rows, a batch at a time and always in the same order, so that a load can resume by skipping some. */
public interface BatchReader {
    /** The size that batches for a table are cut to: large enough to hide a round trip, and far below the limit. */
    int TARGET_BYTES = 4 << 20;

    /** The next batch, or null at the end. A value that does not fit fails with its line, or row, and its column. */
    @Nullable
    RowBatch next() throws IOException;

    /** Fits batches of any schema and size to a table, as {@link Conversion} does. {@link SendableBatches} checks the values that keep their type. */
    static BatchReader converting(BatchReader source, Schema target, Reading reading) {
        return new ConvertingReader(source, target, reading);
    }
}
