package io.tidewater.formats.batch;

import io.tidewater.api.rows.RowBatch;
import java.io.IOException;

/** Streams batches of one schema. Each call has passed all its bytes to the output when it returns. */
public interface BatchWriter {
    void write(RowBatch batch) throws IOException;

    /** Writes whatever ends the format, and leaves the output open. */
    void finish() throws IOException;
}
