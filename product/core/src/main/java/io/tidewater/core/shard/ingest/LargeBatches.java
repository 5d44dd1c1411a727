package io.tidewater.core.shard.ingest;

import io.tidewater.api.table.Generation.LoggedRows;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.Outcome;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.lease.RowMemory;
import io.tidewater.core.lease.Workers;
import io.tidewater.core.log.ShardLog;
import io.tidewater.core.pack.PackBuilder;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.pack.PackWriter;
import io.tidewater.core.shard.state.Tablet;
import io.tidewater.store.Due;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Keeps large batches out of the log, where every other table's appends and seals would wait behind them. Each goes up as a pack of
 * its own, beside the others, and a small record then names it (rule R5). Runs on the loop.
 */
public final class LargeBatches {
    /** A pack of its own costs a PUT and a trip to the store, which is about what this much adds to a log write. */
    private static final long LEAST_BYTES = 1 << 20;

    private record Place(TabletRef tablet, String stream, long token, long offset, long sequence) {}

    private record UnderWay(LogRecord.Append append, CompletableFuture<Outcome> outcome) {}

    private final ShardContext context;
    private final RowMemory memory;
    private final Workers pool;
    private final UploadWatch uploads;
    private final FirstBatches firstBatches;
    private final long leastBytes;

    private final Map<Place, UnderWay> underWay = new HashMap<>();

    public LargeBatches(ShardContext context, RowMemory memory, Workers pool, BooleanSupplier catchingUp) {
        this.firstBatches = new FirstBatches(catchingUp);
        this.context = context;
        this.memory = memory;
        this.pool = pool;
        this.uploads = new UploadWatch(context);
        this.leastBytes = Math.min(LEAST_BYTES, context.settings().mergeBytes() / 2);
    }

    public boolean isLarge(LogRecord.Append append) {
        return append.rows() > 0 && append.batch().length >= leastBytes;
    }

    /** Stores the rows, and gives the outcome of the record that names them, which {@code log} submits. */
    public CompletableFuture<Outcome> store(
            LogRecord.Append append, Tablet tablet, Function<LogRecord, CompletableFuture<Outcome>> log) {
        int bytes = append.batch().length;
        memory.countWaiting(bytes);
        return joinOrUpload(append, tablet, log).whenComplete((_, _) -> memory.countWaiting(-bytes));
    }

    /**
     * A batch that is sent again joins its first copy. Otherwise one that takes longer than a call may wait would be encoded and sent
     * anew each time, and never end.
     */
    private CompletableFuture<Outcome> joinOrUpload(
            LogRecord.Append append, Tablet tablet, Function<LogRecord, CompletableFuture<Outcome>> log) {
        var place = new Place(tablet.ref(), append.stream(), append.token(), append.offset(), append.sequence());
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
        Due due = firstBatches.dueOf(tablet.ref(), context.dueNow(tablet.ref().table()));
        CompletableFuture<Outcome> outcome = PackWriter.write(context, List.of(source), pool, due, pack -> {
            context.counters().increment(Counters.Count.LARGE_BATCHES);
            return log.apply(new LogRecord.Uploaded(
                    append.withoutBatch(),
                    rows.sizeBytes(),
                    pack.key(),
                    pack.upload(),
                    pack.sizeBytes(),
                    context.env().level().current() >= 5 ? true : null));
        });
        return uploads.watch(tablet.ref().table(), outcome);
    }
}
