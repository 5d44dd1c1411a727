package io.tidewater.client;

import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.transaction.Part;
import io.tidewater.client.transaction.PartWriter;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** One task's rows for a transaction that any process may commit, for one thread that may block. */
public final class StagedPart implements AutoCloseable {
    private final PartWriter writer;
    private final Waiter waiter;
    private final RowFeed feed;

    StagedPart(PartWriter writer, boolean cutsNanoseconds, Waiter waiter) {
        this.writer = writer;
        this.waiter = waiter;
        this.feed = new RowFeed(
                writer::table, cutsNanoseconds, writer::bringColumns, writer::append, writer::abandon, waiter);
    }

    public Schema schema() {
        return writer.schema();
    }

    public void append(RowBatch batch) {
        feed.append(batch);
    }

    public void append(Iterable<? extends Map<String, ?>> rows) {
        feed.append(rows);
    }

    /** See {@link TableWriter#deleteKeys}. */
    public void deleteKeys(Iterable<? extends Map<String, ?>> keys) {
        feed.deleteKeys(keys);
    }

    /** Waits until every row is staged, and returns the text that {@link Transaction#commit(String, List)} takes. */
    public String finish() {
        return waiter.await(writer.finish()).toString();
    }

    CompletableFuture<Part> finishLater() {
        return writer.finish();
    }

    /** Stops sending. A part that is finished stays staged. */
    @Override
    public void close() {
        writer.abandon();
    }
}
