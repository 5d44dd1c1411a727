package io.tidewater.core.shard.ingest;

import io.tidewater.api.table.Generation.LoggedRows;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.Outcome;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.lease.RowMemory;
import io.tidewater.core.lease.Workers;
import io.tidewater.core.log.ShardLog;
import io.tidewater.core.pack.PackBuilder;
import io.tidewater.core.runtime.Completion;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.pack.PackWriter;
import io.tidewater.core.shard.state.Tablet;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Keeps large batches out of the log, where every other table's appends and seals would wait behind them. Each goes up
 * as a pack of its own, beside the others, and a small record then names it (rule R5). A stream's records are still
 * submitted in the order of its batches, and a batch that is sent again joins its first copy. Runs on the loop.
 */
public final class LargeBatches {
    /** A pack of its own costs a PUT and a trip to the store, which is about what this much adds to a log write. */
    private static final long LEAST_BYTES = 1 << 20;

    private record StreamKey(TabletRef tablet, String stream) {}

    private record Place(StreamKey stream, long token, long offset, long sequence) {}

    private record UnderWay(LogRecord.Append append, CompletableFuture<Outcome> outcome) {}

    private final ShardContext context;
    private final RowMemory memory;
    private final Workers pool;
    private final UploadWatch uploads;
    private final long leastBytes;

    /** For each stream that has a batch on its way: completes once its latest has been submitted, or has failed. */
    private final Map<StreamKey, CompletableFuture<Void>> turns = new HashMap<>();

    private final Map<Place, UnderWay> underWay = new HashMap<>();

    public LargeBatches(ShardContext context, RowMemory memory, Workers pool) {
        this.context = context;
        this.memory = memory;
        this.pool = pool;
        this.uploads = new UploadWatch(context);
        this.leastBytes = Math.min(LEAST_BYTES, context.settings().mergeBytes() / 2);
    }

    /**
     * Tells the append's outcome once it is stored, in the log or beside it.
     *
     * @param obstacle asked just before the record is logged, if it has had to wait
     */
    public void submit(
            LogRecord.Append append, Tablet tablet, Supplier<Optional<Outcome>> obstacle, Completion<Outcome> outcome) {
        boolean large = append.rows() > 0 && append.batch().length >= leastBytes;
        // A job waits for its commit, as it does for a seal.
        ShardLog.Pace pace = append.commit() ? ShardLog.Pace.NOW : ShardLog.Pace.GATHER;
        if (large || (!turns.isEmpty() && turns.containsKey(new StreamKey(tablet.ref(), append.stream())))) {
            outcome.follow(submitInTurn(append, tablet, obstacle, pace, large));
        } else {
            context.log().submit(append, pace, outcome);
        }
    }

    private CompletableFuture<Outcome> submitInTurn(
            LogRecord.Append append,
            Tablet tablet,
            Supplier<Optional<Outcome>> obstacle,
            ShardLog.Pace pace,
            boolean large) {
        var key = new StreamKey(tablet.ref(), append.stream());
        CompletableFuture<Void> submitted = Futures.pending();
        CompletableFuture<Void> turn = Objects.requireNonNullElseGet(turns.put(key, submitted), Futures::done);
        submitted.thenRun(() -> turns.remove(key, submitted));
        // Not at once, or a long queue behind one batch would nest as deep as it is long.
        Runnable endTurn = () -> context.env().loop().execute(() -> submitted.complete(null));
        Function<LogRecord, CompletableFuture<Outcome>> log = record -> turn.thenCompose(_ -> {
            CompletableFuture<Outcome> outcome = obstacle.get()
                    .map(Futures::completed)
                    .orElseGet(() -> context.log().submit(record, pace));
            endTurn.run();
            return outcome;
        });
        int bytes = append.batch().length;
        memory.countWaiting(bytes);
        return (large ? joinOrUpload(key, append, tablet, log) : log.apply(append)).whenComplete((_, _) -> {
            memory.countWaiting(-bytes);
            if (!submitted.isDone()) {
                turn.thenRun(endTurn);
            }
        });
    }

    /** Otherwise a batch that takes longer than a call may wait would be encoded and sent anew each time, and never end. */
    private CompletableFuture<Outcome> joinOrUpload(
            StreamKey stream,
            LogRecord.Append append,
            Tablet tablet,
            Function<LogRecord, CompletableFuture<Outcome>> log) {
        var place = new Place(stream, append.token(), append.offset(), append.sequence());
        UnderWay earlier = underWay.get(place);
        if (earlier != null && isRepeat(append, earlier.append())) {
            // The first copy may be refused for a gap that has been filled since. Its write may have begun before this
            // copy came, and so does not prove the claim for it (rule R6).
            return earlier.outcome()
                    .thenCompose(outcome -> outcome instanceof Outcome.Done
                            ? context.log().barrier(ShardLog.Pace.GATHER).thenApply(_ -> outcome)
                            : upload(append, tablet, log));
        }
        var first = new UnderWay(append, upload(append, tablet, log));
        underWay.put(place, first);
        return first.outcome().whenComplete((_, _) -> underWay.remove(place, first));
    }

    private static boolean isRepeat(LogRecord.Append append, LogRecord.Append earlier) {
        return append.schemaId() == earlier.schemaId()
                && append.posted() == earlier.posted()
                && Objects.equals(append.cursor(), earlier.cursor())
                && Arrays.equals(append.batch(), earlier.batch());
    }

    private CompletableFuture<Outcome> upload(
            LogRecord.Append append, Tablet tablet, Function<LogRecord, CompletableFuture<Outcome>> log) {
        var rows = new LoggedRows(0, append.schemaId(), ByteBuffer.wrap(append.batch()));
        var source = new PackBuilder.Source(tablet.ref(), tablet.definition(), 0, List.of(rows));
        CompletableFuture<Outcome> outcome = PackWriter.write(
                context, List.of(source), pool, context.dueNow(tablet.ref().table()), pack -> {
                    context.counters().increment(Counters.Count.LARGE_BATCHES);
                    return log.apply(new LogRecord.Uploaded(
                            append.withoutBatch(), rows.sizeBytes(), pack.key(), pack.upload(), pack.sizeBytes()));
                });
        return uploads.watch(tablet.ref().table(), outcome);
    }
}
