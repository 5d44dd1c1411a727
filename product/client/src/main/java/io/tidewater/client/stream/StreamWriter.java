package io.tidewater.client.stream;

import io.tidewater.api.Limits;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.StreamState;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.wire.Call;
import io.tidewater.protocol.routing.Caller;
import io.tidewater.protocol.routing.Operation;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Appends to one open stream, and blocks only once the JVM is ending. Each batch is atomic with its cursor, and is stored exactly once and
 * in order. A writer that fails, by being fenced for instance, stays failed. Thread-safe.
 *
 * <p>A batch is <em>lost</em> if it fails, or if the writer refuses it because it has failed or is closed. The program
 * <em>settles</em> a loss by calling {@link #abandon}, or by opening the stream again and reading the new writer's {@link #cursor}
 * or {@link #nextOffset}. Otherwise the JVM exits with status 1, whoever has caught the error.
 */
public final class StreamWriter {
    /** What a batch holds besides its rows, so that the buffer also bounds a flood of empty ones. */
    private static final int BATCH_OVERHEAD_BYTES = 256;

    private static final AtomicLong OPENED = new AtomicLong();

    /** Orders the writers that this JVM has opened. */
    private final long number = OPENED.incrementAndGet();

    private final Caller caller;
    private final String name;
    private final StreamOptions options;
    private final Pipeline pipeline;
    private final OpenWriters writers;
    private final int firstSchemaId;
    private final long era;

    private volatile TableDefinition table;
    private long nextOffset;
    private @Nullable String cursor;
    private long bufferedBytes;
    private CompletableFuture<Long> newest;

    /** The same batch, without waiting for the application's stages of it. */
    private CompletableFuture<Long> newestAnswer;

    /** The newest batch whose append did not wait for it. */
    private CompletableFuture<Long> newestOwed;

    /** The thread on which a batch has been answered, until the application's stages of it have run. */
    private @Nullable Thread runningStages;

    /** Batches that have been answered, and whose stages have not all run. */
    private int answering;

    private @Nullable CompletableFuture<Void> room;
    private @Nullable TidewaterException ended;
    private @Nullable TidewaterException failure;

    /** The batches that the program has handed over, including those that were refused because the writer had ended. */
    private long offeredBatches;

    /** How many of those the program has settled, whatever becomes of them. */
    private long settledBatches;

    /** Why a batch was lost, if one was. */
    private @Nullable TidewaterException lossCause;

    /** The loss has been thrown, so reads and the client's {@code close} do not throw it again. */
    private boolean lossThrown;

    /** What the client was last told, since telling it takes a lock that all its writers share. */
    private boolean unsettled;

    private long storedOffset;
    private long acknowledgedBatches;

    StreamWriter(
            Caller caller,
            TableDefinition table,
            StreamState opened,
            StreamOptions options,
            Pipeline pipeline,
            OpenWriters writers) {
        this.writers = writers;
        this.storedOffset = opened.nextOffset();
        this.caller = caller;
        this.table = table;
        this.firstSchemaId = table.history().firstWithCurrentNames();
        this.name = opened.name();
        this.era = opened.era();
        this.options = options;
        this.pipeline = pipeline;
        this.nextOffset = opened.nextOffset();
        this.cursor = opened.cursor();
        this.newest = CompletableFuture.completedFuture(nextOffset);
        this.newestOwed = newest;
        this.newestAnswer = newest;
    }

    public String name() {
        return name;
    }

    /** See {@link StreamState#era}. */
    public long era() {
        return era;
    }

    public TableDefinition table() {
        return table;
    }

    /** The schema when the stream was opened, or last brought columns. It stays valid for this writer however the table changes. */
    public Schema schema() {
        return table.schema();
    }

    /** The offset that the next appended row will get. */
    public long nextOffset() {
        settleEarlierWriters();
        synchronized (this) {
            return nextOffset;
        }
    }

    /** The newest cursor that is known to be stored: just after opening, the one that the previous writer left. */
    public @Nullable String cursor() {
        settleEarlierWriters();
        synchronized (this) {
            return cursor;
        }
    }

    /** A program that asks where the stream stands, before it appends, learns what became of earlier writers' batches. */
    private void settleEarlierWriters() {
        synchronized (this) {
            if (offeredBatches > 0) {
                return;
            }
        }
        for (StreamWriter other : writers.unsettledInAnyClient()) {
            if (other.number < number && other.name.equals(name) && writesTableOf(other)) {
                other.settleBatchesSoFar();
            }
        }
    }

    /** A table that is made again, or restored, has a new id. A namesake at other addresses may be another cluster's. */
    private boolean writesTableOf(StreamWriter other) {
        return other.table.id().equals(table.id())
                || (other.table.name().equals(table.name()) && writers.hasSeedsOf(other.writers));
    }

    public CompletableFuture<Long> append(RowBatch batch) {
        return append(batch, null);
    }

    /**
     * Queues a batch. The future gives the offset after it once it is durable, and cancelling it takes nothing back.
     * Once the JVM is ending, this returns only when the batch is stored, and throws if it may not be.
     *
     * @throws TidewaterException if the batch was not queued: it has a bad row or is too large, the buffer is full
     *     ({@code busy}; see {@link #whenReady}), or the writer has ended
     */
    public CompletableFuture<Long> append(RowBatch batch, @Nullable String newCursor) {
        checkRoom();
        return enqueue(batch, newCursor);
    }

    /**
     * The same for rows in the native encoding, which must not change afterwards. Encode {@link RowBatch#unrounded} and
     * give its schema, so that no digit is lost if a float is widened.
     */
    public CompletableFuture<Long> appendEncoded(Schema schema, byte[] rows, @Nullable String newCursor) {
        checkRoom();
        return enqueue(() -> EncodedBatch.of(table, firstSchemaId, schema, rows), newCursor);
    }

    /**
     * The same for rows given by column name. It cannot wait for a new column, so if the table gains those, it refuses a
     * batch that has one as {@code schema_conflict}: call {@link #bringColumns}, and append it again.
     */
    public CompletableFuture<Long> append(Iterable<? extends Map<String, ?>> rows, @Nullable String newCursor) {
        TableDefinition known = table;
        return append(rows, newCursor, known.schema(), columns -> {
            if (!known.history().with(columns).equals(known.schema())
                    && known.rules().gainsColumns()) {
                throw new TidewaterException(
                        ErrorCode.SCHEMA_CONFLICT,
                        "the rows have new columns (" + columns + "): call bringColumns first");
            }
            return known.schema();
        });
    }

    /** The same for a caller whose {@code bring} waits for {@link #bringColumns}. */
    public CompletableFuture<Long> append(
            Iterable<? extends Map<String, ?>> rows,
            @Nullable String newCursor,
            Schema first,
            UnaryOperator<Schema> bring) {
        checkRoom();
        var source = new RowSource(rows);
        var named = new NamedRows(
                source.upcoming(),
                first,
                table.rounding().cuttingNanoseconds(options.cutsNanoseconds()),
                columns -> bringOrLose(bring, columns));
        long index = 0;
        while (source.hasNext()) {
            Optional<BadRowException> bad = named.add(source.next());
            if (bad.isPresent()) {
                options.onRejected().reject(source.last(), bad.get().atRow(index));
            }
            index++;
        }
        return enqueue(named.builder().build(), newCursor);
    }

    /** If the table is gone or the client is closed, the rows are lost before they are queued. */
    private Schema bringOrLose(UnaryOperator<Schema> bring, Schema columns) {
        try {
            return bring.apply(columns);
        } catch (TidewaterException refusal) {
            if (refusal.code() == ErrorCode.NO_SUCH_TABLE || refusal.code() == ErrorCode.UNAVAILABLE) {
                noteRefused(refusal);
            }
            throw refusal;
        }
    }

    /**
     * If the table has opted in, has it gain these columns, and moves this writer to its newest schema.
     * {@code NewColumns} finds those of some rows. Gives the schema to write in. Earlier ones stay valid.
     */
    public CompletableFuture<Schema> bringColumns(Schema columns) {
        return Operation.run(
                caller,
                operation -> operation
                        .call(new Call.BringColumns(table, columns))
                        .thenApply(reply -> adopt(reply.definition())));
    }

    private synchronized Schema adopt(TableDefinition newer) {
        table = newer.schemaId() >= table.schemaId() ? newer : table;
        return table.schema();
    }

    /** Moves the cursor without rows, for a job whose input was all filtered out. */
    public CompletableFuture<Long> saveCursor(String newCursor) {
        return append(RowBatch.empty(schema()), newCursor);
    }

    /** Completes when the buffer has room, or when the writer has ended. */
    public synchronized CompletableFuture<Void> whenReady() {
        if (ended != null || bufferedBytes < options.bufferBytes()) {
            return outcomeOf(CompletableFuture.completedFuture(null));
        }
        if (room == null) {
            room = new CompletableFuture<>();
        }
        return outcomeOf(room);
    }

    /** Gives the next offset once every batch queued so far is durable. */
    public synchronized CompletableFuture<Long> flush() {
        if (bufferedBytes == 0 && Thread.currentThread().equals(runningStages)) {
            return outcomeOf(
                    failure == null
                            ? CompletableFuture.completedFuture(nextOffset)
                            : CompletableFuture.failedFuture(failure));
        }
        return outcomeOf(newestBatch());
    }

    /** The same for the library's own waits, which say nothing of what the application knows. */
    synchronized CompletableFuture<Long> newestBatch() {
        if (newestOwed.isDone() || !writers.isTooLateToQueue() || writers.inCallback()) {
            return newest;
        }
        CompletableFuture<Long> answer = newestAnswer;
        return ExitHook.afterLateStages(answer, newestOwed, writers.patience()).thenCompose(ran -> answer);
    }

    synchronized CompletableFuture<Long> newestOwedBatch() {
        return newestOwed;
    }

    /** Whether the program has been told of this writer's failure, and has abandoned it. */
    public synchronized boolean isGivenUp() {
        return settledBatches == Long.MAX_VALUE && lossThrown;
    }

    /** Refuses further appends, and flushes. */
    public synchronized CompletableFuture<Long> close() {
        if (ended == null) {
            ended = new TidewaterException(ErrorCode.BAD_REQUEST, "the writer of stream \"" + name + "\" is closed");
        }
        return flush();
    }

    /**
     * Stops at once, and settles every loss of this writer. Batches that were not acknowledged fail, though a first part of them
     * may be stored.
     */
    public void abandon() {
        close();
        settle(Long.MAX_VALUE);
        stop(new TidewaterException(
                ErrorCode.UNAVAILABLE, "stream \"" + name + "\" was abandoned before the batch was acknowledged"));
    }

    /** Fails the batches that are under way, if there are any. */
    void stop(TidewaterException cause) {
        synchronized (this) {
            if (bufferedBytes == 0) {
                return;
            }
            fail(cause);
            track();
        }
        pipeline.abandon(cause);
    }

    private synchronized void settleBatchesSoFar() {
        settle(offeredBatches);
    }

    private synchronized void settle(long batches) {
        settledBatches = Math.max(settledBatches, batches);
        track();
    }

    private boolean hasLoss() {
        return lossCause != null && offeredBatches > settledBatches;
    }

    synchronized long acknowledgedBatches() {
        return acknowledgedBatches;
    }

    /** The loss that the program has yet to settle, if there is one. */
    synchronized Optional<TidewaterException> loss() {
        return Optional.ofNullable(hasLoss() ? lossCause : null).map(this::lossBy);
    }

    synchronized Optional<TidewaterException> unthrownLoss() {
        return lossThrown ? Optional.empty() : loss();
    }

    /** Waits for the batches so far, and gives the loss that a read which comes after them must fail with. */
    synchronized CompletableFuture<Optional<TidewaterException>> lossBeforeRead() {
        Optional<TidewaterException> known = unthrownLoss();
        if (known.isPresent() || failure != null || offeredBatches <= settledBatches) {
            return CompletableFuture.completedFuture(known);
        }
        return newest.handle((offset, thrown) -> thrown == null ? Optional.empty() : loss());
    }

    /** It says what the application needs to resume. */
    private synchronized TidewaterException lossBy(TidewaterException cause) {
        return new TidewaterException(
                cause.code(),
                "rows of stream \"" + name + "\" of " + table.name() + " may not be stored: " + cause.getMessage()
                        + "; it is stored at least up to offset " + storedOffset
                        + (cursor == null ? "" : " and cursor \"" + cursor + '"')
                        + ". Open it again to see where to resume",
                cause);
    }

    synchronized void noteLossThrown() {
        lossThrown = true;
        track();
    }

    /** What is thrown in a callback only goes to another future. */
    @SuppressWarnings("ReferenceEquality")
    private synchronized void noteThrown(Throwable thrown) {
        if (failure != null && thrown.getCause() == failure && !writers.inCallback()) {
            noteLossThrown();
        }
    }

    /** Only the first failure is news, since it fails every batch behind it. */
    private TidewaterException fail(TidewaterException cause) {
        if (failure == null) {
            failure = cause;
            ended = cause;
            lossCause = cause;
            lossThrown = false;
        }
        return failure;
    }

    private void track() {
        boolean now = (hasLoss() && (writers.guardsEnd() || !lossThrown))
                || (failure == null && (bufferedBytes > 0 || answering > 0));
        if (now != unsettled) {
            unsettled = now;
            writers.track(this, now);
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
        TidewaterException end = ended;
        if (end == null) {
            return;
        }
        // A JVM that is ending cuts its threads off anyway, so one that meets a writer which a hook has closed loses
        // nothing more.
        if (failure != null || writers.inCallback() || !writers.isTooLateToQueue()) {
            noteRefused(end);
        }
        throw new TidewaterException(end.code(), String.valueOf(end.getMessage()), end);
    }

    private synchronized void noteRefused(TidewaterException cause) {
        lossThrown = !writers.inCallback();
        lossCause = cause;
        offeredBatches++;
        track();
        failJvmIfEnding();
    }

    /** The client's hook may have looked already, so it would miss this loss. */
    private void failJvmIfEnding() {
        if (writers.isTooLateToQueue()) {
            loss().ifPresent(loss -> ExitHook.fail(String.valueOf(loss.getMessage())));
        }
    }

    private CompletableFuture<Long> enqueue(RowBatch batch, @Nullable String newCursor) {
        return enqueue(() -> EncodedBatch.of(table, firstSchemaId, batch, options.onRejected()), newCursor);
    }

    private CompletableFuture<Long> enqueue(Supplier<EncodedBatch> encode, @Nullable String newCursor) {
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
        EncodedBatch encoded = encode.get();
        long size = (long) encoded.bytes().length + cursorBytes + BATCH_OVERHEAD_BYTES;
        boolean late = mustWait();
        var stored = new CompletableFuture<Long>();
        var given = new Outcome<Long>(this::noteThrown);
        var answered =
                stored.handle((offset, thrown) -> Optional.ofNullable(noteAnswer(size, offset, newCursor, thrown)));
        var acknowledged = answered.thenApplyAsync(failed -> answer(given, failed.orElse(null), stored), stages -> {
            if (!late && writers.isTooLateToQueue()) {
                ExitHook.runLate(stages);
            } else {
                stages.run();
            }
        });
        synchronized (this) {
            checkOpen();
            bufferedBytes += size;
            offeredBatches++;
            track();
            newest = acknowledged;
            newestAnswer = answered.thenCompose(
                    failed -> failed.map(CompletableFuture::<Long>failedFuture).orElse(stored));
            if (!late) {
                newestOwed = acknowledged;
            }
            pipeline.submit(nextOffset, encoded, newCursor, stored);
            nextOffset += encoded.rowCount();
        }
        // If the JVM is not ending even now, its hook will find this batch.
        if (late || mustWait()) {
            // It must not wait behind the stages of earlier batches.
            awaitStored(late ? acknowledged : answered.thenCompose(failed -> stored));
        }
        return given;
    }

    /** The application's stages run first, so whoever waits for the batch also learns of any that they append. */
    private Long answer(Outcome<Long> given, @Nullable TidewaterException failed, CompletableFuture<Long> stored) {
        synchronized (this) {
            runningStages = Thread.currentThread();
        }
        try {
            if (failed != null) {
                given.completeExceptionally(failed);
                throw failed;
            }
            Long offset = stored.join();
            given.complete(offset);
            return offset;
        } finally {
            synchronized (this) {
                runningStages = null;
                answering--;
                track();
            }
        }
    }

    /** Throws in a callback, which cannot wait for the thread that it runs on. */
    private boolean mustWait() {
        boolean late = writers.isTooLateToQueue();
        if (late && writers.inCallback()) {
            TidewaterException loss = lossBy(
                    new TidewaterException(ErrorCode.UNAVAILABLE, "a callback appended while the JVM was ending"));
            ExitHook.fail(String.valueOf(loss.getMessage()));
            throw loss;
        }
        return late;
    }

    private void awaitStored(CompletableFuture<Long> batch) {
        writers.awaitOrStop(List.of(this), List.of(batch));
        synchronized (this) {
            if (failure != null && (!batch.isDone() || batch.isCompletedExceptionally())) {
                noteLossThrown();
                failJvmIfEnding();
                throw lossBy(failure);
            }
        }
    }

    private <T> CompletableFuture<T> outcomeOf(CompletableFuture<T> source) {
        return new Outcome<T>(this::noteThrown).following(source);
    }

    /** Gives the writer's failure if the batch has failed. */
    private @Nullable TidewaterException noteAnswer(
            long size, Long offset, @Nullable String batchCursor, @Nullable Throwable thrown) {
        CompletableFuture<Void> freed = null;
        TidewaterException failed = null;
        synchronized (this) {
            if (thrown != null) {
                failed = fail(TidewaterException.from(thrown));
            } else {
                acknowledgedBatches++;
                storedOffset = offset;
                cursor = batchCursor == null ? cursor : batchCursor;
            }
            runningStages = Thread.currentThread();
            answering++;
            bufferedBytes -= size;
            track();
            if (bufferedBytes < options.bufferBytes()) {
                freed = room;
                room = null;
            }
        }
        if (freed != null) {
            freed.complete(null);
        }
        return failed;
    }
}
