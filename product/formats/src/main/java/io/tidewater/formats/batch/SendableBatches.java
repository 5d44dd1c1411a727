package io.tidewater.formats.batch;

import io.tidewater.api.Limits;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** A file's rows, checked and encoded, in batches that a stream will take. It fails at a row that is too large for any. */
public final class SendableBatches {
    /** A batch of this size in memory is within every limit once it is encoded. */
    private static final int SURELY_FITS = 2 * BatchReader.TARGET_BYTES;

    private final BatchReader source;
    private final long skip;
    private final Deque<RowBatch> pending = new ArrayDeque<>();
    private long rowsDone;

    /** Rows in the native encoding. The schema is the table's, or that with doubles: see {@link RowBatch#unrounded}. */
    @SuppressWarnings("ArrayRecordComponent") // Never changed or compared.
    public record Encoded(Schema schema, int rowCount, byte[] bytes) {
        public RowBatch decode() {
            return BatchCodec.decode(schema, bytes);
        }

        public Encoded withoutFirst(int rows) {
            return rows == 0
                    ? this
                    : new Encoded(schema, rowCount - rows, BatchCodec.encode(decode().slice(rows, rowCount)));
        }
    }

    /** @param skip how many rows an earlier run has loaded. There must be as many */
    public SendableBatches(BatchReader source, long skip) {
        this.source = source;
        this.skip = skip;
    }

    /** The next batch, or null at the end. */
    public @Nullable Encoded next() throws IOException {
        for (RowBatch batch = take(); batch != null; batch = take()) {
            int skipped = Math.clamp(skip - rowsDone, 0, batch.rowCount());
            rowsDone += skipped;
            if (skipped < batch.rowCount()) {
                Encoded encoded = encode(firstPartOf(batch.slice(skipped, batch.rowCount())));
                rowsDone += encoded.rowCount();
                return encoded;
            }
        }
        if (rowsDone < skip) {
            throw new BadRowException("the input ends " + (skip - rowsDone) + " rows before the point to resume from");
        }
        return null;
    }

    private @Nullable RowBatch take() throws IOException {
        return pending.isEmpty() ? source.next() : pending.pop();
    }

    /** One large row, or a column that was filled in later, can take a batch far past the target. */
    private RowBatch firstPartOf(RowBatch whole) {
        RowBatch batch = whole;
        while (batch.rowCount() > 1 && batch.sizeBytes() > SURELY_FITS) {
            pending.push(batch.slice(batch.rowCount() / 2, batch.rowCount()));
            batch = batch.slice(0, batch.rowCount() / 2);
        }
        return batch;
    }

    private Encoded encode(RowBatch batch) {
        try {
            RowBatch sent = batch.unrounded();
            if (!sent.schema().equals(batch.schema())) {
                // Two keys of a map may be the same only as floats.
                BatchCodec.checkValues(batch);
            }
            byte[] bytes = BatchCodec.encode(sent);
            return new Encoded(sent.schema(), BatchCodec.validate(sent.schema(), bytes), bytes);
        } catch (BadRowException e) {
            throw e.row() < 0 ? e : e.atRow(rowsDone + e.row());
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
