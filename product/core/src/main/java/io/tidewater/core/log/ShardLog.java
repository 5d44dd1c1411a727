package io.tidewater.core.log;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.api.time.Scheduler;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.record.LogObject;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.Outcome;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.runtime.Environment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The owner's end of a shard's log: it gathers records, stores them one object at a time, applies each object to the
 * state and only then answers (rule R1). The first position that it cannot have closes it for good (rule R3).
 * Everything here runs on the loop.
 */
public final class ShardLog {
    private static final Logger LOG = LoggerFactory.getLogger(ShardLog.class);
    private static final long MAX_OBJECT_BYTES = 16 << 20;
    private static final long RECORD_OVERHEAD_BYTES = 256;
    private static final Duration RETRY_PAUSE = Duration.ofMillis(200);

    /** Whether a record may wait for others to share its write. */
    public enum Pace {
        GATHER,
        NOW
    }

    /** A record, or without one a request for proof of ownership. */
    private record Entry(@Nullable LogRecord record, Pace pace, long bytes, CompletableFuture<Outcome> outcome) {}

    private final LogState state;
    private final Environment env;
    private final Counters counters;
    private final RollbackDetector rollbackDetector;
    private final Duration retention;
    private final Supplier<Duration> gather;
    private final Deque<Entry> waiting = new ArrayDeque<>();
    private final CompletableFuture<Void> closed = Futures.pending();
    private final List<Runnable> afterEachObject = new ArrayList<>();
    private Runnable fetch = () -> {};
    private LongConsumer meter = _ -> {};
    private List<Entry> sending = List.of();
    private Scheduler.@Nullable Timer wakeUp;
    private String whyClosed = "";
    private boolean ending;
    private boolean flushQueued;
    private int urgent;
    private long heldBytes;
    private long readableUntilMillis;
    private long promisedUntilMillis;
    private long sentNanos;
    private long nextSendNanos;

    public ShardLog(LogState state, Environment env, Counters counters, Duration retention, Supplier<Duration> gather) {
        this.state = state;
        this.env = env;
        this.counters = counters;
        this.rollbackDetector = new RollbackDetector(env, state);
        this.retention = retention;
        this.readableUntilMillis = state.writtenAtMillis() + retention.toMillis();
        this.promisedUntilMillis = readableUntilMillis;
        this.gather = gather;
        this.nextSendNanos = env.loop().nanoTime();
    }

    /**
     * Gives the record's outcome once its object is stored and applied. Fails as {@link ErrorCode#MOVED} if the log
     * closes first, and the record may then have been stored or not.
     */
    public CompletableFuture<Outcome> submit(LogRecord record, Pace pace) {
        return enqueue(record, pace);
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

    /** The first position that has not been sent. Once the state reaches it, it has served as a barrier. */
    public long nextUnsent() {
        return state.position() + (sending.isEmpty() ? 1 : 2);
    }

    /**
     * Submits a seal ahead of the waiting records. None of them is acknowledged, so it need not cover their rows.
     *
     * @param rowsAreFinal runs, before the seal is sent, as soon as no rows for the tablet are ahead of it
     */
    public CompletableFuture<Outcome> sealFirst(TabletRef tablet, Runnable rowsAreFinal) {
        if (!isOpen()) {
            return Futures.failed(moved());
        }
        CompletableFuture<Outcome> sealed = enqueue(new LogRecord.Seal(tablet), Pace.NOW);
        waiting.addFirst(waiting.removeLast());
        sending.stream()
                .filter(entry -> entry.record() instanceof LogRecord.OfTablet rows
                        && (rows instanceof LogRecord.Append || rows instanceof LogRecord.Uploaded)
                        && rows.tablet().index() == tablet.index()
                        && rows.tablet().table().equals(tablet.table()))
                .findAny()
                .ifPresentOrElse(rows -> rows.outcome().thenRun(rowsAreFinal), rowsAreFinal);
        return sealed;
    }

    /** Writes what is waiting, then the fence, and closes. */
    public CompletableFuture<Void> end(LogRecord.Fence fence) {
        CompletableFuture<Void> stored = commit(fence, Pace.NOW);
        ending = true;
        return stored;
    }

    /** Stops writing and tells everyone who waits. */
    public void close(String why) {
        if (isClosed()) {
            return;
        }
        whyClosed = why;
        var abandoned = new ArrayList<>(sending);
        abandoned.addAll(waiting);
        waiting.clear();
        hold(-heldBytes);
        closed.complete(null);
        TidewaterException moved = moved();
        abandoned.forEach(entry -> entry.outcome().completeExceptionally(moved));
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

    /** How long the object that is being stored has taken so far. */
    public Duration waitingForStore() {
        return sending.isEmpty() ? Duration.ZERO : Duration.ofNanos(env.loop().nanoTime() - sentNanos);
    }

    public TidewaterException moved() {
        return new TidewaterException(ErrorCode.MOVED, "this node no longer owns shard " + state.shard());
    }

    private CompletableFuture<Outcome> enqueue(@Nullable LogRecord record, Pace pace) {
        if (!isOpen()) {
            return Futures.failed(moved());
        }
        long bytes = RECORD_OVERHEAD_BYTES + (record instanceof LogRecord.Append append ? append.batch().length : 0);
        var entry = new Entry(record, pace, bytes, Futures.pending());
        waiting.add(entry);
        hold(bytes);
        urgent += pace == Pace.NOW ? 1 : 0;
        arrangeFlush();
        return entry.outcome();
    }

    private void hold(long moreBytes) {
        heldBytes += moreBytes;
        meter.accept(heldBytes);
    }

    /** The gathering time runs from the last send, so a quiet shard writes at once and a busy one at a fixed rate. */
    private void arrangeFlush() {
        if (flushQueued || !sending.isEmpty() || waiting.isEmpty()) {
            return;
        }
        long waitNanos = nextSendNanos - env.loop().nanoTime();
        if (urgent > 0 || waitNanos <= 0 || heldBytes >= MAX_OBJECT_BYTES / 2) {
            // Not at once: records submitted later in this turn of the loop should share the object.
            flushQueued = true;
            env.loop().execute(this::flush);
        } else if (wakeUp == null) {
            wakeUp = env.loop().schedule(Duration.ofNanos(waitNanos), this::flush);
        }
    }

    private void flush() {
        // What the fetch submits needs no flush but this one.
        flushQueued = true;
        fetch.run();
        flushQueued = false;
        if (wakeUp != null) {
            wakeUp.cancel();
            wakeUp = null;
        }
        if (!sending.isEmpty() || waiting.isEmpty()) {
            return;
        }
        sending = takeBatch();
        sentNanos = env.loop().nanoTime();
        nextSendNanos = sentNanos + gather.get().toNanos();
        List<LogRecord> records =
                sending.stream().map(Entry::record).filter(Objects::nonNull).toList();
        long epoch = state.epoch() + (sending.getFirst().record() instanceof LogRecord.Claim ? 1 : 0);
        long now = env.loop().wallMillis();
        var object = new LogObject(
                state.shard().name(),
                state.position() + 1,
                epoch,
                now,
                retention.toMillis() + lagBehindStore(now),
                records);
        Futures.supplyAsync(() -> object.encode(env.level().current()), env.background())
                .thenAccept(bytes -> store(object, bytes))
                .exceptionallyAsync(this::halt, env.loop());
    }

    /** Receipts name a time on the store's clock, so a node that is behind it promises that much more. */
    private long lagBehindStore(long nowMillis) {
        return env.store()
                .storeTime(Keys.logOf(state.shard()))
                .map(time -> Math.max(0, time.earliestMillis() - nowMillis))
                .orElse(0L);
    }

    /** A fence goes alone, and is always last in the queue. */
    private List<Entry> takeBatch() {
        var batch = new ArrayList<Entry>(waiting.size());
        long bytes = 0;
        do {
            Entry entry = waiting.remove();
            batch.add(entry);
            bytes += entry.bytes();
            urgent -= entry.pace() == Pace.NOW ? 1 : 0;
        } while (!waiting.isEmpty()
                && bytes < MAX_OBJECT_BYTES
                && !(waiting.element().record() instanceof LogRecord.Fence));
        return batch;
    }

    /** A position is never skipped: after an unknown outcome the same bytes go again. */
    private void store(LogObject object, byte[] bytes) {
        // A successor's claim acknowledges nothing, and the successor lists the log itself. A node that is giving a
        // shard up because its reads fail must still be able to write it.
        var created = object.holdsClaim()
                ? env.store().create(Keys.log(state.shard(), object.position()), bytes)
                : rollbackDetector.create(object.position(), bytes);
        created.handleAsync(
                        (rival, failure) -> {
                            if (isClosed()) {
                                return null;
                            }
                            if (failure != null
                                    && TidewaterException.from(failure) instanceof RollbackDetector.Broken lost) {
                                close(String.valueOf(lost.getMessage()));
                            } else if (failure != null) {
                                LOG.warn(
                                        "shard {} cannot write its log: {}",
                                        state.shard(),
                                        TidewaterException.from(failure).getMessage());
                                env.loop().schedule(RETRY_PAUSE, () -> store(object, bytes));
                            } else if (rival.isPresent()) {
                                close("another node claimed it at position " + object.position());
                            } else {
                                counted(object);
                            }
                            return null;
                        },
                        env.loop())
                .exceptionally(this::halt);
    }

    private void counted(LogObject object) {
        Iterator<Outcome> outcomes = state.apply(object).iterator();
        readableUntilMillis = object.writtenAtMillis() + Objects.requireNonNull(object.retentionMillis());
        promisedUntilMillis = Math.max(promisedUntilMillis, readableUntilMillis);
        counters.increment(Counters.Count.LOG_OBJECTS);
        List<Entry> stored = sending;
        sending = List.of();
        afterEachObject.forEach(Runnable::run);
        for (Entry entry : stored) {
            hold(-entry.bytes());
            entry.outcome().complete(entry.record() == null ? Outcome.DONE : outcomes.next());
        }
        if (stored.getFirst().record() instanceof LogRecord.Fence) {
            close("its log has ended");
        }
        arrangeFlush();
    }

    /** The state may be half changed, so nothing more is answered from it. */
    private @Nullable Void halt(Throwable broken) {
        LOG.error("shard {} stops on a broken invariant", state.shard(), broken);
        close("it broke an invariant");
        return null;
    }
}
