package io.tidewater.core.shard.merge;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tidewater.api.checkpoint.CheckpointWork;
import io.tidewater.api.table.DataFile;
import io.tidewater.api.table.Generation;
import io.tidewater.api.table.Merge;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.lease.PackReads;
import io.tidewater.core.lease.Workers;
import io.tidewater.core.log.ShardLog;
import io.tidewater.core.pack.UnmergedRows;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.publish.Demands;
import io.tidewater.core.shard.publish.MergePublisher;
import io.tidewater.core.shard.state.RowLoan;
import io.tidewater.core.shard.state.Tablet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One pass: makes some of a tablet's sealed generations into files, stores them and commits the merge. It may begin while the pass before
 * it is still committing. Its record then follows that one's in the log, and it fails if that one does. Runs on the loop.
 */
final class Pass {
    private final ShardContext context;
    private final MergePublisher publisher;
    private final Demands demands;
    private final Tablet tablet;

    /** When a checkpoint asked for it. That is the far future if none had when it started. */
    private final long askedNanos;

    private final List<Generation> generations;
    private final RowLoan loan = new RowLoan();
    private final PassFiles output;

    /** The merge of the pass before, if that was not logged yet when this one began. */
    private final List<Merge> ahead;

    private final CompletableFuture<Void> aheadSubmitted;
    private final CompletableFuture<Void> submitted = Futures.pending();
    private final CompletableFuture<Void> aheadEnded;
    private final CompletableFuture<Void> ended = Futures.pending();
    private @Nullable Merge merge;

    /** @param before a pass whose files are made, and which has not ended */
    Pass(
            ShardContext context,
            PackReads reader,
            MergePublisher publisher,
            Demands demands,
            Tablet tablet,
            long through,
            @Nullable Pass before) {
        this.context = context;
        this.publisher = publisher;
        this.demands = demands;
        this.askedNanos =
                demands.needsMerge(tablet) ? demands.deadlineOf(tablet).nanos() : Long.MAX_VALUE;
        this.tablet = tablet;
        this.generations = new ArrayList<>();
        this.ahead = before == null ? List.of() : List.of(Objects.requireNonNull(before.merge));
        this.aheadSubmitted = before == null ? Futures.done() : before.submitted;
        this.aheadEnded = before == null ? Futures.done() : before.ended;
        long first = 1 + Math.max(tablet.generations().mergedThrough(), before == null ? 0 : before.last());
        long last = Math.min(through, tablet.cuts().lastBeside(first));
        long bytes = 0;
        for (Generation generation : tablet.generations().unmerged(loan)) {
            if (generation.number() < first) {
                continue;
            }
            bytes += generation.bytes();
            if (generation.number() > last || (bytes > context.settings().passBytes() && !generations.isEmpty())) {
                break;
            }
            generations.add(generation);
        }
        this.output = new PassFiles(
                context, reader, tablet, PassChunk.cut(generations, PassChunk.mostBytes(context.settings())));
    }

    CompletableFuture<Void> run(Workers.Worker worker, Runnable encoded) {
        return context.uploads()
                .withUploadId(
                        tablet.definition(),
                        uploadId -> output.make(uploadId.keyPrefix(), worker).thenCompose(files -> {
                            loan.end();
                            var made = new Merge(
                                    tablet.index(), generations.getFirst().number(), last(), files);
                            merge = made;
                            encoded.run();
                            return commit(made, uploadId.number(), worker);
                        }))
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        submitted.completeExceptionally(failure);
                    }
                    ended.complete(null);
                });
    }

    /** The number of its last generation. */
    long last() {
        return generations.getLast().number();
    }

    boolean isUploaded() {
        return output.isUploaded();
    }

    /** Rule R8: the record is submitted only after the files are stored. */
    private CompletableFuture<Void> commit(Merge made, long upload, Workers.Worker worker) {
        List<DataFile> files = made.files();
        long rows = files.stream().mapToLong(DataFile::rows).sum();
        UnmergedRows.requireAll(tablet.definition(), generations, rows);
        long encodedNanos = context.env().loop().nanoTime();
        var record = new LogRecord.Merged(tablet.ref(), made, upload);
        var unlogged = new ArrayList<>(ahead);
        unlogged.add(record.merge().restore());
        CompletableFuture<Void> ready = output.stored()
                .thenRun(() -> noteWork(files, worker.begunNanos(), encodedNanos))
                .thenCompose(_ -> aheadSubmitted);
        // While the earlier pass makes a version, this merge could not share a log object with its own.
        CompletableFuture<Void> turn =
                tablet.definition().tablets() == 1 && publisher.isBusy(tablet) ? aheadEnded : Futures.done();
        return turn.thenCompose(
                        _ -> publisher.commitMerge(tablet, unlogged, ready, pace -> submit(record, pace), worker.due()))
                .thenRun(() -> {
                    context.counters().increment(Counters.Count.PASSES);
                    context.counters().add(Counters.Count.PASSES_COPIED, output.hasCopied() ? 1 : 0);
                });
    }

    private CompletableFuture<Void> submit(LogRecord.Merged record, ShardLog.Pace pace) {
        CompletableFuture<Void> logged = context.log().commit(record, pace);
        submitted.complete(null);
        return logged;
    }

    /** Tells what the pass took to any checkpoint that waits for it. Of a pass that was under way, that counts only the rest. */
    private void noteWork(List<DataFile> files, long begunNanos, long encodedNanos) {
        if (!demands.needsMerge(tablet)) {
            return;
        }
        long asked = Math.min(askedNanos, demands.deadlineOf(tablet).nanos());
        long begun = Math.max(asked, begunNanos);
        long encoded = Math.max(begun, encodedNanos);
        long bytes = 0;
        for (DataFile file : files) {
            bytes += file.sizeBytes();
        }
        demands.noteWork(
                tablet,
                new CheckpointWork(
                        NANOSECONDS.toMillis(begun - asked),
                        NANOSECONDS.toMillis(encoded - begun),
                        NANOSECONDS.toMillis(context.env().loop().nanoTime() - encoded),
                        files.size(),
                        bytes));
    }
}
