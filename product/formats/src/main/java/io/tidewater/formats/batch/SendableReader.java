package io.tidewater.formats.batch;

import io.tidewater.api.Limits;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.rows.RowBatch;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** Cuts up batches that one large row, or a column that was filled in later, has taken far past the target. */
final class SendableReader implements BatchReader {
    /** A batch of this size in memory is within every limit once it is encoded. */
    private static final int SURELY_FITS = 2 * TARGET_BYTES;

    private final BatchReader source;
    private final Deque<RowBatch> pending = new ArrayDeque<>();
    private long rowsDone;

    SendableReader(BatchReader source) {
        this.source = source;
    }

    @Override
    public @Nullable RowBatch next() throws IOException {
        RowBatch batch = pending.isEmpty() ? source.next() : pending.pop();
        if (batch == null) {
            return null;
        }
        while (batch.rowCount() > 1 && batch.sizeBytes() > SURELY_FITS) {
            pending.push(batch.slice(batch.rowCount() / 2, batch.rowCount()));
            batch = batch.slice(0, batch.rowCount() / 2);
        }
        if (batch.sizeBytes() > SURELY_FITS) {
            checkLargeRow(batch);
        }
        rowsDone += batch.rowCount();
        return batch;
    }

    private void checkLargeRow(RowBatch row) {
        try {
            BatchCodec.validate(row.schema(), BatchCodec.encodeToBuffer(row));
        } catch (TidewaterException e) {
            if (e.code() != ErrorCode.LIMIT_EXCEEDED) {
                throw e;
            }
            throw new TidewaterException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "row " + (rowsDone + 1) + " is too large: a row may be " + (Limits.MAX_BATCH_BYTES >> 20)
                            + " MiB, and take " + (Limits.MAX_DECOMPRESSED_BYTES >> 20) + " MiB in memory",
                    e);
        }
    }
}
