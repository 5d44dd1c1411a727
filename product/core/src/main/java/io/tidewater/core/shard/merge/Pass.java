package io.tidewater.core.shard.merge;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tidewater.api.checkpoint.CheckpointWork;
import io.tidewater.api.table.DataFile;
import io.tidewater.api.table.Generation;
import io.tidewater.api.table.Merge;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.lease.PackReads;
import io.tidewater.core.lease.Workers;
import io.tidewater.core.pack.UnmergedRows;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.publish.Demands;
import io.tidewater.core.shard.publish.MergePublisher;
import io.tidewater.core.shard.state.RowLoan;
import io.tidewater.core.shard.state.Tablet;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One pass: makes some of a tablet's sealed generations into files, stores them and commits the merge. Runs on the loop. */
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

    Pass(
            ShardContext context,
            PackReads reader,
            MergePublisher publisher,
            Demands demands,
            Tablet tablet,
            long through) {
        this.context = context;
        this.publisher = publisher;
        this.demands = demands;
        this.askedNanos =
                demands.needsMerge(tablet) ? demands.deadlineOf(tablet).nanos() : Long.MAX_VALUE;
        this.tablet = tablet;
        this.generations = new ArrayList<>();
        long last =
                Math.min(through, tablet.cuts().lastBeside(tablet.generations().mergedThrough() + 1));
        long bytes = 0;
        for (Generation generation : tablet.generations().unmerged(loan)) {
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
                            encoded.run();
                            return commit(files, uploadId.number(), worker);
                        }));
    }

    boolean isUploaded() {
        return output.isUploaded();
    }

    /** Rule R8: the record is submitted only after the files are stored. */
    private CompletableFuture<Void> commit(List<DataFile> files, long upload, Workers.Worker worker) {
        var merge = new Merge(
                tablet.index(),
                generations.getFirst().number(),
                generations.getLast().number(),
                files);
        long rows = files.stream().mapToLong(DataFile::rows).sum();
        UnmergedRows.requireAll(tablet.definition(), generations, rows);
        CompletableFuture<Void> stored = output.stored();
        long encodedNanos = context.env().loop().nanoTime();
        return publisher
                .commitMerge(
                        tablet,
                        new LogRecord.Merged(tablet.ref(), merge, upload),
                        stored.thenRun(() -> noteWork(files, worker.begunNanos(), encodedNanos)),
                        worker.due())
                .thenRun(() -> {
                    context.counters().increment(Counters.Count.PASSES);
                    context.counters().add(Counters.Count.PASSES_COPIED, output.hasCopied() ? 1 : 0);
                });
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
