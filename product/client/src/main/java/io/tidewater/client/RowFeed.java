package io.tidewater.client;

import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.rows.RowBatchBuilder;
import io.tidewater.api.schema.Schema;
import io.tidewater.client.transaction.PartWriter;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Feeds a transaction or a part from a thread that may block.
 *
 * @param abandon ends the writer, once an append has failed after some of its rows were taken
 */
record RowFeed(Schema schema, Function<RowBatch, CompletableFuture<Void>> writer, Runnable abandon, Waiter waiter) {
    void append(RowBatch batch) {
        CompletableFuture<Void> room = writer.apply(batch);
        try {
            waiter.await(room);
        } catch (RuntimeException failure) {
            abandon.run();
            throw failure;
        }
    }

    /** Holds one batch of the rows at a time, so there may be any number of them. */
    void append(Iterable<? extends Map<String, ?>> rows) {
        RowBatchBuilder builder = RowBatch.builder(schema);
        long index = 0;
        boolean inPart = false;
        try {
            for (Map<String, ?> row : rows) {
                try {
                    builder.addRow(row);
                } catch (BadRowException bad) {
                    throw bad.atRow(index);
                }
                index++;
                if (builder.sizeBytes() >= PartWriter.BATCH_BYTES / 8 * 7) {
                    append(builder.build());
                    inPart = true;
                }
            }
            append(builder.build());
            inPart = false;
        } finally {
            if (inPart) {
                abandon.run();
            }
        }
    }
}
