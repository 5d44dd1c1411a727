package io.tidewater.formats.batch;

import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.RowBatch;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Passes over the rows that an earlier run has loaded. */
final class SkippingReader implements BatchReader {
    private final BatchReader source;
    private long toSkip;

    SkippingReader(BatchReader source, long toSkip) {
        this.source = source;
        this.toSkip = toSkip;
    }

    @Override
    public @Nullable RowBatch next() throws IOException {
        for (RowBatch batch = source.next(); batch != null; batch = source.next()) {
            int skipped = (int) Math.min(toSkip, batch.rowCount());
            toSkip -= skipped;
            if (skipped < batch.rowCount()) {
                return batch.slice(skipped, batch.rowCount());
            }
        }
        if (toSkip > 0) {
            throw new BadRowException("the input ends " + toSkip + " rows before the point to resume from");
        }
        return null;
    }
}
