package io.tidewater.client.stream;

import io.tidewater.api.Limits;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.rows.RowBatchBuilder;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.StreamState;
import io.tidewater.api.table.TableDefinition;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Appends to one open stream without ever blocking. Each batch is atomic with its cursor, and is stored exactly once and
 * in order. A writer that fails, by being fenced for instance, stays failed: only the application may decide to open the
 * stream again, and the cursor that it gets then says where to resume. Thread-safe.
 */
public final class StreamWriter {
    /** What a batch holds besides its rows, so that the buffer also bounds a flood of empty ones. */
    private static final int BATCH_OVERHEAD_BYTES = 256;

    private final TableDefinition table;
    private final String name;
    private final StreamOptions options;
    private final Pipeline pipeline;
    private final @Nullable OpenWriters writers;

    /** The futures that the application was given for batches that are under way. */
    private final Set<Outcome<Long>> given = ConcurrentHashMap.newKeySet();

    private long nextOffset;
    private @Nullable String cursor;
    private long bufferedBytes;
    private CompletableFuture<Long> newest;
    private @Nullable CompletableFuture<Void> room;
    private @Nullable TidewaterException ended;
    private @Nullable TidewaterException failure;
    private boolean failureSeen;

    /** Rows were refused in a stage at whose future the application has not looked. Batches may still be under way. */
    private @Nullable Refusal unheard;

    private boolean refusalsKnown;

    /** The application's wait for batches that are still under way has timed out. */
    private boolean givenUpOn;

    /** The application has learnt from a later writer what became of the batches so far. */
    private boolean superseded;

    private long storedOffset;
    private long acknowledgedBatches;

    /** Earlier writers of the stream that were in doubt. A job that asks where to resume knows what they have lost. */
    private volatile List<StreamWriter> doubtedBefore;

    StreamWriter(
            TableDefinition table,
            StreamState opened,
            StreamOptions options,
            Pipeline pipeline,
            @Nullable OpenWriters writers,
            List<StreamWriter> doubtedBefore) {
        this.doubtedBefore = doubtedBefore;
        this.writers = writers;
        this.storedOffset = opened.nextOffset();
        this.table = table;
        this.name = opened.name();
        this.options = options;
        this.pipeline = pipeline;
        this.nextOffset = opened.nextOffset();
        this.cursor = opened.cursor();
        this.newest = CompletableFuture.completedFuture(nextOffset);
    }

    public String name() {
        return name;
    }

    public TableDefinition table() {
        return table;
    }

    /** The schema when the stream was opened. It stays valid for this writer however the table changes. */
    public Schema schema() {
        return table.schema();
    }

    /** The offset that the next appended row will get. */
    public long nextOffset() {
        noteResuming();
        synchronized (this) {
            return nextOffset;
        }
    }

    /** The newest cursor that is known to be stored: just after opening, the one that the previous writer left. */
    public @Nullable String cursor() {
        noteResuming();
        synchronized (this) {
            return cursor;
        }
    }

    private void noteResuming() {
        doubtedBefore.forEach(StreamWriter::noteSuperseded);
        doubtedBefore = List.of();
    }

    public CompletableFuture<Long> append(RowBatch batch) {
        return append(batch, null);
    }

    /**
     * Queues a batch. The future gives the offset after it once it is durable, and cancelling it takes nothing back.
     *
     * @throws TidewaterException if the batch was not queued: it has a bad row or is too large, the buffer is full
     *     ({@code busy}; see {@link #whenReady}), or the writer has ended
     */
    public CompletableFuture<Long> append(RowBatch batch, @Nullable String newCursor) {
        checkRoom();
        return enqueue(batch, newCursor);
    }

    /** The same for rows given by column name. */
    public CompletableFuture<Long> append(Iterable<? extends Map<String, ?>> rows, @Nullable String newCursor) {
        checkRoom();
        RowBatchBuilder builder = RowBatch.builder(schema());
        long index = 0;
        for (Map<String, ?> row : rows) {
            try {
                builder.addRow(row);
            } catch (BadRowException bad) {
                options.onRejected().reject(row, bad.atRow(index));
            }
            index++;
        }
        return enqueue(builder.build(), newCursor);
    }

    /** Moves the cursor without rows, for a job whose input was all filtered out. */
    public CompletableFuture<Long> saveCursor(String newCursor) {
        return append(RowBatch.empty(schema()), newCursor);
    }

    /** Completes when the buffer has room, or when the writer has ended. */
    public synchronized CompletableFuture<Void> whenReady() {
        if (ended != null || bufferedBytes < options.bufferBytes()) {
            return Outcome.leadingTo(CompletableFuture.completedFuture(null), this::noteFailureSeen);
        }
        if (room == null) {
            room = new CompletableFuture<>();
        }
        return Outcome.leadingTo(room, this::noteFailureSeen);
    }

    /** Gives the next offset once every batch queued so far is durable. */
    public synchronized CompletableFuture<Long> flush() {
        return outcomeOf(newest);
    }

    /** The same for the library's own waits, which say nothing of what the application knows. */
    synchronized CompletableFuture<Long> newestBatch() {
        return newest;
    }

    /** Refuses further appends, and flushes. */
    public synchronized CompletableFuture<Long> close() {
        if (ended == null) {
            ended = new TidewaterException(ErrorCode.BAD_REQUEST, "the writer of stream \"" + name + "\" is closed");
        }
        return flush();
    }

    /** Stops at once. Batches that were not acknowledged fail, though a first part of them may be stored. */
    public void abandon() {
        noteRefusalHeard();
        close();
        stop(new TidewaterException(
                ErrorCode.UNAVAILABLE, "stream \"" + name + "\" was abandoned before the batch was acknowledged"));
        noteFailureSeen();
    }

    /** Fails the batches that are under way, if there are any. */
    void stop(TidewaterException cause) {
        synchronized (this) {
            if (bufferedBytes == 0) {
                return;
            }
            fail(cause);
        }
        pipeline.abandon(cause);
    }

    synchronized boolean isInDoubt() {
        return failure != null || unheard != null || givenUpOn || given.stream().anyMatch(Outcome::isAwaitedElsewhere);
    }

    private synchronized void noteSuperseded() {
        superseded = true;
        unheard = null;
        noteFailureSeen();
    }

    synchronized long acknowledgedBatches() {
        return acknowledgedBatches;
    }

    /** What the application must still be told, with what it needs to resume. */
    synchronized @Nullable TidewaterException takeUnseenFailure() {
        Refusal refusal = unheard;
        TidewaterException cause = failure == null || failureSeen ? refusal : failure;
        if (cause == null) {
            return null;
        }
        if (refusal != null) {
            HookFailures.ifOneEndsAThread(refusal::noteUnheard);
            unheard = null;
        }
        noteFailureSeen();
        return new TidewaterException(
                cause.code(),
                "rows of stream \"" + name + "\" of " + table.name() + " may not be stored: " + cause.getMessage()
                        + "; it is stored at least up to offset " + storedOffset
                        + (cursor == null ? "" : " and cursor \"" + cursor + '"')
                        + ". Open it again to see where to resume",
                cause);
    }

    private synchronized void noteFailureSeen() {
        if (writers != null && failure != null && !failureSeen && !superseded) {
            HookFailures.ifOneEndsAThread(this::noteFailureUnheard);
        }
        failureSeen = failure != null;
        unheard = failureSeen ? null : unheard;
        givenUpOn = bufferedBytes > 0;
        track();
    }

    private void noteFailureUnheard() {
        synchronized (this) {
            failureSeen = superseded;
            track();
        }
        if (writers != null) {
            writers.changed();
        }
    }

    void noteRefusalUnheard(Refusal refusal) {
        synchronized (this) {
            unheard = refusalsKnown ? null : refusal;
            track();
        }
        if (writers != null) {
            writers.changed();
        }
    }

    synchronized void noteRefusalHeard() {
        refusalsKnown = true;
        unheard = null;
        track();
    }

    private void fail(TidewaterException cause) {
        failure = failure == null ? cause : failure;
        ended = failure;
        failureSeen |= superseded;
    }

    private void track() {
        if (writers != null) {
            writers.track(this, unheard != null || (failure == null ? bufferedBytes > 0 : !failureSeen));
        }
    }

    private synchronized void checkRoom() {
        checkOpen();
        if (bufferedBytes >= options.bufferBytes()) {
            throw new TidewaterException(
                    ErrorCode.BUSY, bufferedBytes + " bytes of stream \"" + name + "\" await acknowledgement");
        }
    }

    private void checkOpen() {
        if (ended != null) {
            TidewaterException cause = failureSeen && unheard == null ? ended : new Refusal(this, ended);
            noteFailureSeen();
            throw new TidewaterException(ended.code(), String.valueOf(ended.getMessage()), cause);
        }
    }

    private CompletableFuture<Long> enqueue(RowBatch batch, @Nullable String newCursor) {
        if (newCursor != null && !StandardCharsets.UTF_8.newEncoder().canEncode(newCursor)) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST, "the cursor holds half of a surrogate pair, which is not Unicode");
        }
        int cursorBytes = newCursor == null ? 0 : newCursor.getBytes(StandardCharsets.UTF_8).length;
        if (cursorBytes > Limits.MAX_CURSOR_BYTES) {
            throw new TidewaterException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the cursor is " + cursorBytes + " bytes, and the limit is " + Limits.MAX_CURSOR_BYTES);
        }
        EncodedBatch encoded = EncodedBatch.of(table, batch, options.onRejected());
        long size = (long) encoded.bytes().length + cursorBytes + BATCH_OVERHEAD_BYTES;
        var stored = new CompletableFuture<Long>();
        var acknowledged = stored.whenComplete((offset, thrown) -> settled(size, offset, newCursor, thrown));
        synchronized (this) {
            checkOpen();
            bufferedBytes += size;
            superseded = false;
            track();
            doubtedBefore = List.of();
            newest = acknowledged;
            pipeline.submit(nextOffset, encoded, newCursor, stored);
            nextOffset += encoded.rowCount();
        }
        if (writers != null) {
            writers.changed();
        }
        return outcomeOf(acknowledged);
    }

    private CompletableFuture<Long> outcomeOf(CompletableFuture<Long> acknowledged) {
        Outcome<Long> outcome = Outcome.of(acknowledged, this::noteFailureSeen);
        given.add(outcome);
        acknowledged.whenComplete((offset, thrown) -> given.remove(outcome));
        return outcome;
    }

    private void settled(long size, Long offset, @Nullable String batchCursor, @Nullable Throwable thrown) {
        CompletableFuture<Void> freed = null;
        synchronized (this) {
            bufferedBytes -= size;
            givenUpOn &= bufferedBytes > 0;
            if (thrown != null) {
                fail(TidewaterException.from(thrown));
            } else {
                acknowledgedBatches++;
                storedOffset = offset;
                cursor = batchCursor == null ? cursor : batchCursor;
            }
            track();
            if (bufferedBytes < options.bufferBytes()) {
                freed = room;
                room = null;
            }
        }
        if (freed != null) {
            freed.complete(null);
        }
    }
}
