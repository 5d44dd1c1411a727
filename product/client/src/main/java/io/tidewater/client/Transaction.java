package io.tidewater.client;

import io.tidewater.api.checkpoint.PinnedName;
import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.transaction.Part;
import io.tidewater.client.transaction.TransactionWriter;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Stores rows together with a cursor, or not at all, for one thread that may block. It may commit several times.
 *
 * <pre>{@code
 * try (var out = tidewater.transaction("web.visits", "sessionize")) {
 *     out.append(rowsAfter(out.cursor()));
 *     out.commit(newCursor);
 * }
 * }</pre>
 */
public final class Transaction implements AutoCloseable {
    private final TransactionWriter writer;
    private final Waiter waiter;
    private final RowFeed feed;
    private final OwnReads.Watch reads;

    Transaction(TransactionWriter writer, boolean cutsNanoseconds, Waiter waiter, OwnReads.Watch reads) {
        this.reads = reads;
        this.writer = writer;
        this.waiter = waiter;
        this.feed = new RowFeed(
                writer::table, cutsNanoseconds, writer::bringColumns, writer::append, writer::abandon, waiter);
    }

    public Schema schema() {
        return writer.schema();
    }

    /** The last committed cursor, or null if there is none. */
    public @Nullable String cursor() {
        return writer.cursor();
    }

    /** The number of the name's last commit, or 0. */
    public long commits() {
        return writer.commits();
    }

    /** Adds rows to the next commit. If they are refused, none is added. */
    public void append(RowBatch batch) {
        feed.append(batch);
    }

    /** The same for any number of rows. A failure after the first of them were taken ends the transaction. */
    public void append(Iterable<? extends Map<String, ?>> rows) {
        feed.append(rows);
    }

    /** See {@link TableWriter#deleteKeys}. */
    public void deleteKeys(Iterable<? extends Map<String, ?>> keys) {
        feed.deleteKeys(keys);
    }

    /** Returns the commit's number once it is durable. Without a cursor the last one stays. */
    public long commit(@Nullable String cursor) {
        return commit(cursor, List.of());
    }

    /** The same, and commits the parts that {@link StagedPart#finish} gave, in any process. */
    public long commit(@Nullable String cursor, List<String> parts) {
        return commit(cursor, parts, null);
    }

    /**
     * The same, and removes the table's rows that pass the filter {@code replace} in that step. All the commit's rows must pass it.
     * If this client has scanned or checkpointed the table since the transaction was opened, the commit fails as {@link
     * ErrorCode#ROWS_CHANGED} unless those rows are still as they were in the oldest version that it read.
     */
    public long commit(@Nullable String cursor, List<String> parts, @Nullable String replace) {
        if (replace == null) {
            return waiter.await(
                    writer.commit(cursor, parts.stream().map(Part::parse).toList(), null, null));
        }
        try {
            return commit(cursor, parts, replace, reads.forReplacing(replace));
        } catch (TidewaterException refusal) {
            if (refusal.code() != ErrorCode.ROWS_CHANGED && refusal.code() != ErrorCode.BAD_POSITION) {
                throw refusal;
            }
            throw new TidewaterException(
                    refusal.code(),
                    refusal.getMessage()
                            + ". The commit was checked against the transaction's oldest read."
                            + " If it used a later one, give that receipt as the fourth argument",
                    refusal);
        }
    }

    /** The same, checked against the receipt {@code read}. If that is null, it replaces whatever rows pass the filter. */
    public long commit(@Nullable String cursor, List<String> parts, String replace, @Nullable Receipt read) {
        List<Part> parsed = parts.stream().map(Part::parse).toList();
        long number = waiter.await(writer.commit(cursor, parsed, replace, read == null ? null : PinnedName.of(read)));
        reads.replaced(replace);
        return number;
    }

    /** Ends it on purpose without the rows since the last commit. */
    public void abandon() {
        reads.end();
        writer.abandon();
    }

    /** Stores nothing, and throws if that leaves out rows. */
    @Override
    public void close() {
        reads.end();
        if (writer.abandon()) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST,
                    "rows were appended to " + writer
                            + " and not committed, so they are not stored: call commit, or abandon");
        }
    }
}
