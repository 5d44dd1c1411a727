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
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Appends to one open stream, and blocks only once the JVM is ending. Each batch is atomic with its cursor, and is stored exactly once and
 * in order. A writer that fails, by being fenced for instance, stays failed: only the application may decide to open the
 * stream again, and the cursor that it gets then says where to resume. Thread-safe.
 */
public final class StreamWriter {
    /** What a batch holds besides its rows, so that the buffer also bounds a flood of empty ones. */
    private static final int BATCH_OVERHEAD_BYTES = 256;

    private final Caller caller;
    private final String name;
    private final StreamOptions options;
    private final Pipeline pipeline;
    private final OpenWriters writers;
    private final int firstSchemaId;
    private final long era;
    private final Turn turn;

    private volatile TableDefinition table;
    private long nextOffset;
    private @Nullable String cursor;
    private long bufferedBytes;
    private CompletableFuture<Long> newest;

    /** The same batch, without waiting for the application's stages of it. */
    private CompletableFuture<Long> newestAnswer;

    /** The newest batch whose append did not wait for it, and how many such are under way. */
    private CompletableFuture<Long> newestOwed;

    private int owedBatches;

    /** The thread on which a batch has been answered, until the application's stages of it have run. */
    private @Nullable Thread runningStages;

    /** Batches that have been answered, and whose stages have not all run. */
    private int answering;

    /** How often the failure has been thrown at the application, other than into a stage's future. */
    private long tellings;

    private final Map<Thread, Integer> tellingsOn = new WeakHashMap<>();

    private boolean hasEndedAThread;

    private @Nullable CompletableFuture<Void> room;
    private @Nullable TidewaterException ended;
    private @Nullable TidewaterException failure;

    /** Why rows were lost, until that has been thrown at the application. */
    private @Nullable TidewaterException unreported;

    private @Nullable TidewaterException reported;

    /** The loss has failed a read, and fails no other. Nobody may have looked at that read's future, though. */
    private boolean failedARead;

    /** The application's wait for batches that are still under way has timed out. */
    private boolean givenUpOn;

    /** The application has abandoned the batches so far, or has learnt from a later writer what became of them. */
    private boolean excused;

    /** What the client was last told, since telling it takes a lock that all its writers share. */
    private boolean unsettled;

    private long storedOffset;
    private long acknowledgedBatches;

    /** Earlier writers of the stream that were in doubt. A job that asks where to resume knows what they have lost. */
    private volatile List<StreamWriter> doubtedBefore;

    StreamWriter(
            Caller caller,
            TableDefinition table,
            StreamState opened,
            StreamOptions options,
            Pipeline pipeline,
            OpenWriters writers,
            List<StreamWriter> doubtedBefore) {
        this.doubtedBefore = doubtedBefore;
        this.writers = writers;
        this.storedOffset = opened.nextOffset();
        this.caller = caller;
        this.table = table;
        this.firstSchemaId = table.history().firstWithCurrentNames();
        this.name = opened.name();
        this.era = opened.era();
        this.turn = new Turn(table.id() + "/" + name);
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
        turn.take();
        doubtedBefore.forEach(StreamWriter::excuse);
        doubtedBefore = List.of();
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
        var named = new NamedRows(source.upcoming(), first, bring);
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

    /** Refuses further appends, and flushes. */
    public synchronized CompletableFuture<Long> close() {
        if (ended == null) {
            ended = new TidewaterException(ErrorCode.BAD_REQUEST, "the writer of stream \"" + name + "\" is closed");
        }
        return flush();
    }

    /** Stops at once. Batches that were not acknowledged fail, though a first part of them may be stored. */
    public void abandon() {
        close();
        excuse();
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

    synchronized boolean isInDoubt() {
        return unreported != null || givenUpOn;
    }

    private synchronized void excuse() {
        excused = true;
        unreported = null;
        track();
    }

    synchronized long acknowledgedBatches() {
        return acknowledgedBatches;
    }

    /** What the application must still be told. */
    synchronized Optional<TidewaterException> unreportedLoss() {
        return Optional.ofNullable(unreported).map(this::lossBy);
    }

    /** Waits for the batches so far, and gives the loss that a read which comes after them must fail with. */
    synchronized CompletableFuture<Optional<TidewaterException>> lossBeforeRead() {
        if (unreported != null && !failedARead) {
            return CompletableFuture.completedFuture(unreportedLoss());
        }
        if (failure != null || excused) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return newest.handle((offset, thrown) -> lossUnlessExcused(thrown));
    }

    private synchronized Optional<TidewaterException> lossUnlessExcused(@Nullable Throwable thrown) {
        return thrown == null || excused ? Optional.empty() : Optional.of(lossBy(TidewaterException.from(thrown)));
    }

    synchronized void noteFailedARead() {
        failedARead = true;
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

    /**
     * The writer's failure is being thrown. What a callback throws goes to a future at which nobody may look, and whether
     * a shutdown hook hears before the client's own is chance, so neither counts.
     */
    synchronized void noteReported(Throwable thrown) {
        if (writers.isTooLateToQueue()) {
            ExitHook.failIfUncaught();
        } else if (!writers.inCallback() && !(hasEndedAThread && mayDiscardErrors(Thread.currentThread()))) {
            tellings++;
            Thread told = Thread.currentThread();
            tellingsOn.merge(told, 1, Integer::sum);
            TidewaterException loss = unreported == null ? reported : unreported;
            Stages.noteTelling(
                    thrown, () -> noteSwallowed(loss, 1), this::noteReported, () -> noteEndedThread(loss, told));
            Stages.watchThisThread();
            reported = loss;
            unreported = null;
            track();
        }
    }

    /**
     * An error that was thrown at {@code first} ends this thread, which may be another. Nothing that either was told
     * counts, since a {@code close} in a {@code finally} discards the error before it.
     */
    private synchronized void noteEndedThread(@Nullable TidewaterException loss, Thread first) {
        hasEndedAThread = true;
        int told = 0;
        for (Thread thread : new ArrayList<>(tellingsOn.keySet())) {
            if (thread.equals(first) || thread.equals(Thread.currentThread()) || mayDiscardErrors(thread)) {
                told += tellingsOn.getOrDefault(thread, 0);
                tellingsOn.remove(thread);
            }
        }
        if (!turn.isPassed()) {
            noteSwallowed(loss, told);
        }
    }

    /** A parallel stream passes on only one of its workers' errors. */
    private static boolean mayDiscardErrors(Thread thread) {
        return thread instanceof ForkJoinWorkerThread;
    }

    private synchronized void noteSwallowed(@Nullable TidewaterException loss, int counted) {
        tellings -= counted;
        if (loss != null && !excused && (failure == null || tellings <= 0)) {
            unreported = loss;
            track();
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private synchronized void noteThrown(Throwable thrown) {
        if (thrown instanceof TimeoutException) {
            givenUpOn = bufferedBytes > 0;
        } else if (failure != null && thrown.getCause() == failure) {
            noteReported(thrown);
        }
    }

    /** Only the first failure is news, since it fails every batch behind it. */
    private TidewaterException fail(TidewaterException cause) {
        if (failure == null) {
            failure = cause;
            ended = cause;
            unreported = excused || owedBatches == 0 ? unreported : cause;
        }
        return failure;
    }

    private void track() {
        boolean now = unreported != null || (failure == null && (bufferedBytes > 0 || answering > 0));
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
        var refusal = new TidewaterException(end.code(), String.valueOf(end.getMessage()), end);
        if (failure != null) {
            noteReported(refusal);
        } else if (writers.inCallback() && !excused) {
            unreported = new TidewaterException(end.code(), "a callback appended, but " + end.getMessage(), end);
            track();
        }
        Stages.noteTelling(refusal, () -> noteSwallowed(end, 0), this::noteReported, () -> {});
        throw refusal;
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
        var given = new Outcome<Long>(this::noteThrown, writers.guardsEnd());
        var answered =
                stored.handle((offset, thrown) -> Optional.ofNullable(settled(size, !late, offset, newCursor, thrown)));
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
            excused = false;
            track();
            doubtedBefore = List.of();
            newest = acknowledged;
            newestAnswer = answered.thenCompose(
                    failed -> failed.map(CompletableFuture::<Long>failedFuture).orElse(stored));
            if (!late) {
                newestOwed = acknowledged;
                owedBatches++;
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
                TidewaterException loss = lossBy(failure);
                noteReported(loss);
                throw loss;
            }
        }
    }

    private <T> CompletableFuture<T> outcomeOf(CompletableFuture<T> source) {
        return new Outcome<T>(this::noteThrown, writers.guardsEnd()).following(source);
    }

    /** Gives the writer's failure if the batch has failed. */
    private @Nullable TidewaterException settled(
            long size, boolean owed, Long offset, @Nullable String batchCursor, @Nullable Throwable thrown) {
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
            owedBatches -= owed ? 1 : 0;
            givenUpOn &= bufferedBytes > 0;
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
