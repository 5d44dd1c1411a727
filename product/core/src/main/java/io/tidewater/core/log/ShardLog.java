package io.tidewater.core.log;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.api.time.Scheduler;
import io.tidewater.core.format.LogFolder;
import io.tidewater.core.format.record.LogObject;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.Outcome;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.runtime.AppendPacer;
import io.tidewater.core.runtime.Completion;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.runtime.Environment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The owner's end of a shard's log: it gathers records, has them stored as objects, applies each object to the
 * state in order and only then answers (rule R1). The first position that it cannot have closes it for good (rule R3).
 * Everything here runs on the loop.
 */
public final class ShardLog {
    private static final Logger LOG = LoggerFactory.getLogger(ShardLog.class);
    private static final long MAX_OBJECT_BYTES = 16 << 20;
    private static final long RECORD_OVERHEAD_BYTES = 256;

    /** So many waiting bytes are worth a write of their own. */
    private static final long FULL_BYTES = MAX_OBJECT_BYTES / 4;

    /** Several times what a write should take. One more may then go out, so that its records do not wait twice. */
    private static final Duration LATE = Duration.ofMillis(250);

    /** Behind a write that has taken this long, further full ones would only take connections. */
    private static final Duration STUCK = LATE.multipliedBy(4);

    /** A connection carries about 80 MB a second, and each write waits for the slowest before it. */
    static final int MOST_IN_FLIGHT = 8;

    private static final int RECENT_WRITES = 4;

    /** Whether a record may wait for others to share its write. */
    public enum Pace {
        GATHER,
        NOW
    }

    /**
     * A record, or without one a request for proof of ownership.
     *
     * @param fence noted here, so that making up an object need not fetch each of its thousands of records from memory
     */
    private record Entry(
            @Nullable LogRecord record, boolean fence, Pace pace, long bytes, Completion<Outcome> outcome) {}

    /** A seal need not know its table's id. */
    private record Place(TableName table, int index) {
        static Place of(TabletRef tablet) {
            return new Place(tablet.table(), tablet.index());
        }
    }

    /** The entries of one object, and their records. {@code answered} ends when they all have. */
    private record Batch(
            List<Entry> entries,
            List<LogRecord> records,
            long bytes,
            CompletableFuture<Void> answered,
            Set<Place> withRows) {
        /** The set is filled by the first to ask. In a burst, dozens of seals ask of each batch. */
        boolean addsRowsTo(TabletRef tablet) {
            if (withRows.isEmpty()) {
                for (Entry entry : entries) {
                    if (entry.record() instanceof LogRecord.OfTablet rows
                            && (rows instanceof LogRecord.Append || rows instanceof LogRecord.Uploaded)) {
                        withRows.add(Place.of(rows.tablet()));
                    }
                }
            }
            return withRows.contains(Place.of(tablet));
        }

        @Nullable
        LogRecord first() {
            return entries.getFirst().record();
        }
    }

    private final LogState state;
    private final Environment env;
    private final LossGuard guard;
    private final Counters counters;
    private final Duration retention;
    private final Supplier<Duration> gather;
    private final QuietPace quiet;
    private final Proofs proofs = new Proofs();
    private final Deque<Entry> waiting = new ArrayDeque<>();

    /** Sent before those: see {@link #passesRows}. */
    private final Deque<Entry> ahead = new ArrayDeque<>();

    /** What has been sent and has not counted, oldest first. */
    private final Deque<Batch> sending = new ArrayDeque<>();

    private final CompletableFuture<Void> closed = Futures.pending();
    private final List<Runnable> afterEachObject = new ArrayList<>();
    private final List<Runnable> afterEachMove = new ArrayList<>();
    private Runnable fetch = () -> {};
    private LongConsumer meter = _ -> {};
    private SegmentWriter segment;
    private int bucket;
    private Scheduler.@Nullable Timer wakeUp;
    private String whyClosed = "";
    private boolean ending;
    private boolean flushQueued;
    private int urgent;
    private long writesSinceLate = RECENT_WRITES;
    private long heldBytes;
    private long waitingBytes;
    private long lastWriteBytes;
    private long readableUntilMillis;
    private long promisedUntilMillis;
    private long sentNanos;
    private long nextSendNanos;

    public ShardLog(
            LogState state,
            Environment env,
            LossGuard guard,
            Counters counters,
            Duration retention,
            Supplier<Duration> gather,
            Duration quietGather) {
        this.state = state;
        this.env = env;
        this.guard = guard;
        this.counters = counters;
        this.segment = new SegmentWriter(env, state, guard, counters, new Progress());
        this.bucket = state.folder().numberAmong(env.store().buckets());
        this.retention = retention;
        // After a hand-over the link's date is by another node's clock.
        long now = env.loop().wallMillis();
        this.readableUntilMillis = Math.min(state.writtenAtMillis(), now + lagBehindStore(now)) + retention.toMillis();
        this.promisedUntilMillis = readableUntilMillis;
        this.gather = gather;
        this.nextSendNanos = env.loop().nanoTime();
        this.quiet = new QuietPace(quietGather, nextSendNanos);
    }

    /**
     * Gives the record's outcome once its object is stored and applied. Fails as {@link ErrorCode#MOVED} if the log
     * closes first, and the record may then have been stored or not.
     */
    public CompletableFuture<Outcome> submit(LogRecord record, Pace pace) {
        return enqueue(record, pace);
    }

    /** The same without a future. If {@code outcome} throws, the log closes. */
    public void submit(LogRecord record, Pace pace, Completion<Outcome> outcome) {
        enqueue(record, pace, outcome);
    }

    /** Like {@link #submit}, but a record that is refused fails the future. */
    public CompletableFuture<Void> commit(LogRecord record, Pace pace) {
        return submit(record, pace).thenAccept(outcome -> {
            if (outcome instanceof Outcome.Refused refused) {
                throw refused.toException();
            }
        });
    }

    /** Rule R6: completes once a position that is first sent after this call has counted. */
    public CompletableFuture<Void> barrier(Pace pace) {
        return enqueue(null, pace).thenAccept(_ -> {});
    }

    /**
     * As good as a {@link #barrier}, and no slower. But unless a write comes first, the log is only read: a successor's link would be at its
     * next position, for ever. It logs no new promise for receipts.
     */
    public CompletableFuture<Void> confirm() {
        if (!isOpen()) {
            return Futures.failed(moved());
        }
        CompletableFuture<Void> proven = proofs.await(nextUnsent());
        readForProofs();
        return proven;
    }

    /** The same for a caller that is in no hurry. It costs a busy log no request. */
    public CompletableFuture<Void> confirmAtLeisure() {
        return isIdle() ? confirm() : barrier(Pace.GATHER);
    }

    /** The same for an answer with a receipt. That lasts from the last write, so the log is written to once a tenth of its time has gone. */
    public CompletableFuture<Void> confirmReceipts() {
        long now = env.loop().wallMillis();
        long left = readableUntilMillis - now - lagBehindStore(now);
        return left >= retention.toMillis() - retention.toMillis() / 10 ? confirm() : barrier(Pace.NOW);
    }

    /** With a write in flight from before a request, a free position proves nothing: that write may have landed and been trimmed. */
    private void readForProofs() {
        if (sending.isEmpty() && urgent == 0 && canMove() && proofs.beginRead()) {
            CompletableFuture<Boolean> read = segment.endsBefore(state.keyAt(nextUnsent()));
            Scheduler.Timer patience = env.loop().schedule(LATE, () -> read.complete(false));
            read.thenAccept(isLast -> {
                patience.cancel();
                proofs.endRead(isLast);
                if (isLast) {
                    readForProofs();
                } else if (sending.isEmpty() && !proofs.isEmpty()) {
                    var _ = barrier(Pace.NOW);
                }
            });
        }
    }

    /** Whether no record is waiting or on its way, so that a new one would have a write to itself at any pace. */
    public boolean isIdle() {
        return next() == null && sending.isEmpty();
    }

    /** The first position that has not been sent. Once the state reaches it, it has served as a barrier. */
    public long nextUnsent() {
        return segment.nextUnsent();
    }

    /**
     * Submits a seal ahead of the waiting records. None of them is acknowledged, so it need not cover their rows.
     *
     * @param rowsAreFinal runs, before the seal is applied, as soon as no rows for the tablet are ahead of it
     */
    public CompletableFuture<Outcome> sealFirst(TabletRef tablet, Runnable rowsAreFinal) {
        if (!isOpen()) {
            return Futures.failed(moved());
        }
        CompletableFuture<Outcome> sealed = enqueue(new LogRecord.Seal(tablet), Pace.NOW);
        ahead.addFirst(ahead.removeLast());
        sending.stream()
                .filter(batch -> batch.addsRowsTo(tablet))
                .reduce((_, later) -> later)
                .ifPresentOrElse(batch -> batch.answered().thenRun(rowsAreFinal), rowsAreFinal);
        return sealed;
    }

    /** Writes what is waiting, then the fence, and closes. */
    public CompletableFuture<Void> end(LogRecord.Fence fence) {
        CompletableFuture<Void> stored = commit(fence, Pace.NOW);
        ending = true;
        return stored;
    }

    /**
     * Ends the segment with a link to a new one in that bucket, where the records that have not counted are sent again. It
     * needs one write and one round of reads in the old bucket. Does nothing unless the log {@link #canMove}.
     */
    public void moveTo(int number) {
        if (canMove() && number != bucket) {
            LogFolder target = state.folder().in(number, env.store().buckets());
            List<LogRecord> claim = List.of(Objects.requireNonNull(state.claim()));
            segment.leave(position -> objectAt(position, state.epoch(), claim).linkingTo(target.bucket()));
        }
    }

    public boolean canMove() {
        return isOpen() && !segment.isLeaving();
    }

    /** The number of the bucket that the log is in. */
    public int bucket() {
        return bucket;
    }

    /** Runs the action whenever {@link #bucket} has changed. */
    public void onMove(Runnable action) {
        afterEachMove.add(action);
    }

    /** Stops writing and tells everyone who waits. */
    public void close(String why) {
        if (isClosed()) {
            return;
        }
        whyClosed = why;
        segment.stop();
        var abandoned = new ArrayList<Entry>();
        sending.forEach(batch -> abandoned.addAll(batch.entries()));
        abandoned.addAll(ahead);
        abandoned.addAll(waiting);
        ahead.clear();
        waiting.clear();
        hold(-heldBytes);
        closed.complete(null);
        TidewaterException moved = moved();
        abandoned.forEach(entry -> entry.outcome().fail(moved));
        sending.forEach(batch -> batch.answered().completeExceptionally(moved));
        proofs.fail(moved);
    }

    public String whyClosed() {
        return whyClosed;
    }

    public boolean isClosed() {
        return closed.isDone();
    }

    /** Whether records are still accepted. */
    public boolean isOpen() {
        return !ending && !isClosed();
    }

    public void onClose(Runnable action) {
        closed.thenRun(action);
    }

    /** Runs the action once each object is applied, before anyone is answered. */
    public void onApplied(Runnable action) {
        afterEachObject.add(action);
    }

    /** Runs the action just before each object is made up. Records that it submits share the write. */
    public void beforeEachWrite(Runnable action) {
        fetch = action;
    }

    /** Names who is told whenever {@link #heldBytes} changes. */
    public void onHeldBytes(LongConsumer listener) {
        meter = listener;
    }

    /** How long the versions that were current at the last object stay readable. */
    public long readableUntilMillis() {
        return readableUntilMillis;
    }

    /** No receipt that this owner has given lasts longer, whatever its clock has done. */
    public long promisedUntilMillis() {
        return promisedUntilMillis;
    }

    /** The memory held by records that are not applied yet. */
    public long heldBytes() {
        return heldBytes;
    }

    /** How long the oldest object that is being stored has taken so far. */
    public Duration waitingForStore() {
        return segment.waited();
    }

    /** Whether a write is late, or one of the last few was. */
    public boolean hasBeenLate() {
        return writesSinceLate < RECENT_WRITES || waitingForStore().compareTo(LATE) >= 0;
    }

    /** The size of the largest object in flight, or else of the last. */
    public long writeBytes() {
        return sending.stream().mapToLong(Batch::bytes).reduce(lastWriteBytes, Math::max);
    }

    public TidewaterException moved() {
        return new TidewaterException(ErrorCode.MOVED, "this node no longer owns shard " + state.shard());
    }

    private CompletableFuture<Outcome> enqueue(@Nullable LogRecord record, Pace pace) {
        return Completion.of(outcome -> enqueue(record, pace, outcome));
    }

    private void enqueue(@Nullable LogRecord record, Pace pace, Completion<Outcome> outcome) {
        if (!isOpen()) {
            outcome.fail(moved());
            return;
        }
        long bytes = RECORD_OVERHEAD_BYTES + (record instanceof LogRecord.Append append ? append.batch().length : 0);
        (passesRows(record) ? ahead : waiting)
                .add(new Entry(record, record instanceof LogRecord.Fence, pace, bytes, outcome));
        waitingBytes += bytes;
        hold(bytes);
        urgent += pace == Pace.NOW ? 1 : 0;
        // Nothing else brings a write forward, and an append is spared a look at the clock.
        if (wakeUp == null || pace == Pace.NOW || waitingBytes >= FULL_BYTES) {
            arrangeFlush();
        }
    }

    /**
     * A full log has seconds of rows waiting. The records that take stored rows further have nothing to do with those, and a tablet
     * makes one merge at a time, so behind them it would fall ever further back.
     */
    private static boolean passesRows(@Nullable LogRecord record) {
        return record instanceof LogRecord.Seal
                || record instanceof LogRecord.Merged
                || record instanceof LogRecord.Published
                || record instanceof LogRecord.Retired
                || record instanceof LogRecord.Packed;
    }

    private @Nullable Entry next() {
        return (ahead.isEmpty() ? waiting : ahead).peek();
    }

    private boolean isFenceNext() {
        Entry next = next();
        return next != null && next.fence();
    }

    private void hold(long moreBytes) {
        heldBytes += moreBytes;
        meter.accept(heldBytes);
    }

    /**
     * How long until the waiting records should be sent, or nothing if an earlier object must count first. A log writes once
     * between two beats, so an idle one writes at once, and all busy ones together. Their threads then wake once for all, and sockets
     * need be read only shortly before (journal/decisions/speed/one-beat.md). A write goes beside another only if it is full or that one is
     * late, which keeps within that rate. A fence never does, so a stored split is no stray.
     */
    private OptionalLong nanosToNextSend() {
        if (next() == null || segment.isLeaving() || sending.size() >= (isFenceNext() ? 1 : MOST_IN_FLIGHT)) {
            return OptionalLong.empty();
        }
        long now = env.loop().nanoTime();
        if (waitingBytes >= FULL_BYTES && segment.waited().compareTo(STUCK) < 0) {
            return OptionalLong.of(0);
        }
        if (sending.isEmpty()) {
            return OptionalLong.of(urgent > 0 ? 0 : nextSendNanos - now);
        }
        return sending.size() == 1
                ? OptionalLong.of(Math.max(nextSendNanos - now, sentNanos + LATE.toNanos() - now))
                : OptionalLong.empty();
    }

    private void arrangeFlush() {
        OptionalLong waitNanos = flushQueued ? OptionalLong.empty() : nanosToNextSend();
        if (waitNanos.isEmpty()) {
            return;
        }
        if (waitNanos.getAsLong() <= 0) {
            // Not at once: records submitted later in this turn of the loop should share the object.
            flushQueued = true;
            env.loop().execute(this::flush);
        } else if (wakeUp == null) {
            wakeUp = env.loop().schedule(Duration.ofNanos(waitNanos.getAsLong()), this::flush);
        }
    }

    private void cancelWakeUp() {
        if (wakeUp != null) {
            wakeUp.cancel();
            wakeUp = null;
        }
    }

    private void flush() {
        // What the fetch submits needs no flush but this one.
        flushQueued = true;
        fetch.run();
        flushQueued = false;
        cancelWakeUp();
        if (nanosToNextSend().orElse(1) <= 0) {
            if (skipsBeat()) {
                awaitNextBeat(env.loop().nanoTime());
            } else {
                sending.add(takeBatch());
                quiet.wrote(sending.getLast().records(), env.loop().nanoTime());
                send(sending.getLast());
            }
        }
        arrangeFlush();
    }

    private boolean skipsBeat() {
        return urgent == 0
                && ahead.isEmpty()
                && gather.get().isPositive()
                && QuietPace.isLittle(waiting.size(), waitingBytes)
                && waiting.stream().allMatch(entry -> entry.record() instanceof LogRecord.Append)
                && quiet.mayWait(
                        waiting.stream().map(Entry::record).toList(), env.loop().nanoTime());
    }

    private void awaitNextBeat(long nowNanos) {
        nextSendNanos =
                nowNanos + AppendPacer.nanosToWrite(gather.get(), env.loop().wallMillis());
    }

    private void send(Batch batch) {
        sentNanos = env.loop().nanoTime();
        awaitNextBeat(sentNanos);
        List<LogRecord> records = batch.records();
        segment.send(
                batch.first() instanceof LogRecord.Claim
                        ? objectAt(nextUnsent(), state.epoch() + 1, records)
                                .linkingTo(state.folder().bucket())
                        : objectAt(nextUnsent(), state.epoch(), records));
    }

    private LogObject objectAt(long position, long epoch, List<LogRecord> records) {
        long now = env.loop().wallMillis();
        return new LogObject(
                state.shard().name(),
                state.chain().placeOf(position),
                state.position(),
                epoch,
                now,
                retention.toMillis() + lagBehindStore(now),
                records);
    }

    /** Receipts name a time on the store's clock, so a node's own error, which is negative if it is ahead, is taken out. */
    private long lagBehindStore(long nowMillis) {
        return env.store()
                .storeTime(state.folder().log())
                .map(time -> time.nearestTo(nowMillis) - nowMillis)
                .orElse(0L);
    }

    /** A fence goes alone, and is always last in the queue. */
    private Batch takeBatch() {
        var batch = new ArrayList<Entry>(waiting.size());
        var records = new ArrayList<LogRecord>(waiting.size());
        long bytes = 0;
        do {
            Entry entry = (ahead.isEmpty() ? waiting : ahead).remove();
            batch.add(entry);
            if (entry.record() != null) {
                records.add(entry.record());
            }
            bytes += entry.bytes();
            waitingBytes -= entry.bytes();
            urgent -= entry.pace() == Pace.NOW ? 1 : 0;
        } while (next() != null && bytes < MAX_OBJECT_BYTES && !isFenceNext());
        lastWriteBytes = bytes;
        return new Batch(batch, records, bytes, Futures.pending(), new HashSet<>());
    }

    private List<Outcome> apply(LogObject object) {
        List<Outcome> outcomes = state.apply(object);
        readableUntilMillis = object.writtenAtMillis() + Objects.requireNonNull(object.retentionMillis());
        promisedUntilMillis = Math.max(promisedUntilMillis, readableUntilMillis);
        counters.increment(Counters.Count.LOG_OBJECTS);
        return outcomes;
    }

    private final class Progress implements SegmentWriter.Listener {
        @Override
        public void counted(LogObject object, Duration took) {
            writesSinceLate = took.compareTo(LATE) >= 0 ? 0 : writesSinceLate + 1;
            Iterator<Outcome> outcomes = apply(object).iterator();
            Batch stored = sending.remove();
            cancelWakeUp();
            afterEachObject.forEach(Runnable::run);
            hold(-stored.bytes());
            for (Entry entry : stored.entries()) {
                entry.outcome().succeed(entry.record() == null ? Outcome.DONE : outcomes.next());
            }
            stored.answered().complete(null);
            if (stored.first() instanceof LogRecord.Fence) {
                // It proves only that this node is no longer the owner.
                close("its log has ended");
            }
            proofs.counted(state.position());
            arrangeFlush();
            readForProofs();
        }

        @Override
        public void left(LogObject link) {
            apply(link);
            int from = bucket;
            bucket = state.folder().numberAmong(env.store().buckets());
            LOG.info("the log of shard {} has moved from bucket number {} to {}", state.shard(), from, bucket);
            counters.increment(Counters.Count.LOG_MOVES);
            segment = new SegmentWriter(env, state, guard, counters, this);
            sending.forEach(ShardLog.this::send);
            afterEachObject.forEach(Runnable::run);
            afterEachMove.forEach(Runnable::run);
            arrangeFlush();
            readForProofs();
        }

        @Override
        public void lost(String why) {
            close(why);
        }

        /** The state may be half changed, so nothing more is answered from it. */
        @Override
        public void broke(Throwable cause) {
            LOG.error("shard {} stops on a broken invariant", state.shard(), cause);
            close("it broke an invariant");
        }
    }
}
