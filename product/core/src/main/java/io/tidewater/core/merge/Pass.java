package io.tidewater.core.merge;

import io.tidewater.api.table.Generation;
import io.tidewater.api.table.Merge;
import io.tidewater.api.time.Futures;
import io.tidewater.core.Counters;
import io.tidewater.core.log.ShardLog;
import io.tidewater.core.log.Tenure;
import io.tidewater.core.manifest.Tablet;
import io.tidewater.core.port.Lake;
import io.tidewater.core.record.LogRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** One pass: reads some of a tablet's sealed generations, encodes them, stores the files and commits the merge. */
final class Pass {
    private final Tenure tenure;
    private final Encoder encoder;
    private final Publisher publisher;
    private final BooleanSupplier triggered;
    private final Tablet tablet;
    private final List<Generation> generations;

    Pass(Tenure tenure, Encoder encoder, Publisher publisher, Tablet tablet, long through, BooleanSupplier triggered) {
        this.tenure = tenure;
        this.encoder = encoder;
        this.publisher = publisher;
        this.triggered = triggered;
        this.tablet = tablet;
        this.generations = new ArrayList<>();
        long bytes = 0;
        for (Generation generation : tablet.generations().unmerged()) {
            bytes += generation.bytes();
            if (generation.number() > through || (bytes > tenure.settings().passBytes() && !generations.isEmpty())) {
                break;
            }
            generations.add(generation);
        }
    }

    CompletableFuture<Void> run(WorkerPool.Worker worker, Runnable encoded) {
        return tenure.uploads()
                .withLot(lot -> tenure.resume(encoder.encode(tablet.definition(), generations, lot.keyPrefix(), worker))
                        .thenCompose(files -> {
                            worker.holds(files.heldBytes());
                            encoded.run();
                            return commit(files, lot.number());
                        }));
    }

    /** Rule R8: the record is submitted only after the files are stored. */
    private CompletableFuture<Void> commit(Lake.Encoded files, long upload) {
        var merge = new Merge(
                tablet.index(),
                generations.getFirst().number(),
                generations.getLast().number(),
                files.files());
        long rows = generations.stream().mapToLong(Generation::rows).sum();
        var logged = new CompletableFuture<Void>();
        CompletableFuture<Void> stored =
                tenure.upload(files.uploads(), Publisher.urgencyOf(tablet, triggered.getAsBoolean()));
        CompletableFuture<Void> metadataReady = tablet.isHome()
                ? publisher.publishAlong(tablet, merge, triggered.getAsBoolean(), logged)
                : Futures.done();
        return CompletableFuture.allOf(stored, metadataReady)
                .thenCompose(_ -> {
                    CompletableFuture<Void> committed = tenure.log()
                            .commit(
                                    new LogRecord.Merged(tablet.ref(), merge, upload),
                                    triggered.getAsBoolean() ? ShardLog.Pace.NOW : ShardLog.Pace.GATHER);
                    logged.complete(null);
                    return committed;
                })
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        logged.completeExceptionally(failure);
                    } else {
                        tenure.counters().increment(Counters.Count.PASSES);
                        tenure.counters().add(Counters.Count.MERGED_ROWS, rows);
                    }
                });
    }
}
