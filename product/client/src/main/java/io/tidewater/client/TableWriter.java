package io.tidewater.client;

import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.Markers;
import io.tidewater.client.stream.StreamWriter;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A {@link StreamWriter} for one thread that may block. Appends return as soon as the batch is queued and wait only
 * while the buffer is full. Their futures can be ignored, because {@link #close} throws if any batch failed.
 */
public final class TableWriter implements AutoCloseable {
    private final StreamWriter writer;
    private final Waiter waiter;

    TableWriter(StreamWriter writer, Waiter waiter) {
        this.writer = writer;
        this.waiter = waiter;
    }

    public Schema schema() {
        return writer.schema();
    }

    /** The newest stored cursor. Just after opening, it says where to resume; it is null for a new stream. */
    public @Nullable String cursor() {
        return writer.cursor();
    }

    public long nextOffset() {
        return writer.nextOffset();
    }

    public CompletableFuture<Long> append(RowBatch batch) {
        return append(batch, null);
    }

    public CompletableFuture<Long> append(RowBatch batch, @Nullable String cursor) {
        return whenReady().append(batch, cursor);
    }

    public CompletableFuture<Long> append(Iterable<? extends Map<String, ?>> rows) {
        return append(rows, null);
    }

    public CompletableFuture<Long> append(Iterable<? extends Map<String, ?>> rows, @Nullable String cursor) {
        return whenReady().append(rows, cursor, schema(), this::bringColumns);
    }

    /** Deletes rows of a table with a primary key. Each map has the key's columns, and the version if the table has one. */
    public CompletableFuture<Long> deleteKeys(Iterable<? extends Map<String, ?>> keys) {
        return deleteKeys(keys, null);
    }

    public CompletableFuture<Long> deleteKeys(Iterable<? extends Map<String, ?>> keys, @Nullable String cursor) {
        return append(Markers.of(writer.table(), keys), cursor);
    }

    /** See {@link StreamWriter#bringColumns}. Rows that are given by name bring their own. */
    public Schema bringColumns(Schema columns) {
        return waiter.await(writer.bringColumns(columns));
    }

    public CompletableFuture<Long> saveCursor(String cursor) {
        return whenReady().saveCursor(cursor);
    }

    private StreamWriter whenReady() {
        waiter.await(writer.whenReady());
        return writer;
    }

    /** Waits until every batch so far is durable, and returns the next offset. */
    public long flush() {
        return waiter.await(writer.flush());
    }

    public StreamWriter async() {
        return writer;
    }

    /** See {@link StreamWriter#abandon}. A job that has dealt with a failure calls this, so that the JVM may exit with 0. */
    public void abandon() {
        writer.abandon();
    }

    /** Waits for every acknowledgement, or throws. After {@link #abandon}, it does not repeat a failure that has been thrown. */
    @Override
    public void close() {
        if (!writer.isGivenUp()) {
            waiter.await(writer.close());
        }
    }
}
