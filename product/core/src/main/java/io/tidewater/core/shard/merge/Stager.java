package io.tidewater.core.shard.merge;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.DataFile;
import io.tidewater.api.table.Generation;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.record.FileList;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.Outcome;
import io.tidewater.core.format.record.StagedBatch;
import io.tidewater.core.lease.Leases;
import io.tidewater.core.lease.RowMemory;
import io.tidewater.core.lease.Workers;
import io.tidewater.core.log.ShardLog;
import io.tidewater.core.port.Lake;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.state.ShardState;
import io.tidewater.core.shard.state.Tablet;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes each batch of a part into data files, on the workers that passes use, and logs it as staged. The rows are held only
 * until their files are stored, and never enter the log or a pack. Runs on the loop.
 */
public final class Stager {
    private record Place(Tablet home, String part, long index) {}

    private final ShardContext context;
    private final Leases leases;
    private final Consumer<Tablet> onStaged;
    private final Map<Place, Staging> underWay = new LinkedHashMap<>();

    /** @param onStaged is told of each home that has taken a batch */
    public Stager(ShardContext context, Leases leases, Consumer<Tablet> onStaged) {
        this.context = context;
        this.leases = leases;
        this.onStaged = onStaged;
        context.log().onClose(() -> List.copyOf(underWay.values()).forEach(Staging::withdraw));
    }

    /**
     * A batch without rows is not staged, and does not count among its part's. One that is sent again joins its first copy, or
     * one that takes longer than a call may wait would never end.
     */
    public CompletableFuture<Outcome> stage(LogRecord.Append batch, Tablet home) {
        if (batch.rows() == 0) {
            return confirmed(Outcome.DONE);
        }
        if (!context.log().isOpen()) {
            return Futures.failed(context.log().moved());
        }
        var place = new Place(home, batch.stream(), batch.sequence());
        Staging earlier = underWay.get(place);
        if (earlier != null) {
            boolean same =
                    batch.schemaId() == earlier.batch.schemaId() && Arrays.equals(batch.batch(), earlier.batch.batch());
            return earlier.outcome.thenComposeAsync(
                    outcome -> same ? confirmed(outcome) : stage(batch, home),
                    context.env().loop());
        }
        Optional<Outcome> settled = home.staged()
                .settled(batch, home.formerSchemas())
                .or(() -> home.formerSchemas().refusalForNewRows(batch.schemaId()));
        if (settled.isPresent()) {
            return confirmed(settled.get());
        }
        var staging = new Staging(batch, home);
        long bytes = staging.bytes();
        RowMemory memory = leases.rows();
        if (staging.bucket != Workers.Job.ANY_BUCKET && staging.bucket != context.bucket()) {
            // It was let in by the room that the log's bucket has.
            memory = memory.boundFor(staging.bucket);
            String lack = memory.lackOfMemory();
            if (lack != null) {
                return Futures.failed(new TidewaterException(ErrorCode.BUSY, lack));
            }
        }
        LongConsumer count = memory::countWaiting;
        underWay.put(place, staging);
        count.accept(bytes);
        staging.outcome.whenComplete((_, _) -> {
            underWay.remove(place);
            count.accept(-bytes);
            onStaged.accept(home);
        });
        leases.workers().enqueue(staging, context.dueNow(home.ref().table()));
        return staging.outcome;
    }

    /** No two stagings share a list's key. Below level 5 there is no stamp, since a node of 0.4 would not find a part by its stamped name. */
    private @Nullable Long stampFor(String listKey) {
        return context.env().level().current() >= 5
                ? UUID.nameUUIDFromBytes(listKey.getBytes(StandardCharsets.UTF_8))
                                .getMostSignificantBits()
                        >>> Integer.SIZE
                : null;
    }

    /** For a call that has no write of its own to prove the claim (rule R6). */
    private CompletableFuture<Outcome> confirmed(Outcome outcome) {
        return context.log().barrier(ShardLog.Pace.GATHER).thenApply(_ -> outcome);
    }

    private final class Staging implements Workers.Job {
        final CompletableFuture<Outcome> outcome = Futures.pending();
        private final LogRecord.Append batch;
        private final Tablet home;
        private final int bucket;

        Staging(LogRecord.Append batch, Tablet home) {
            this.batch = batch;
            this.home = home;
            this.bucket = context.bucketForFilesOf(home);
        }

        @Override
        public long bytes() {
            return batch.batch().length;
        }

        @Override
        public int bucket() {
            return bucket;
        }

        void withdraw() {
            leases.workers().remove(this);
            outcome.completeExceptionally(context.log().moved());
        }

        @Override
        public CompletableFuture<?> run(Workers.Worker worker) {
            CompletableFuture<Outcome> logged = home.isDropped()
                    ? Futures.completed(ShardState.noSuchTable(home.ref()))
                    : context.uploads()
                            .withUploadId(
                                    home.definition(),
                                    uploadId -> store(uploadId.keyPrefix(), worker)
                                            .thenCompose(listKey -> {
                                                // A log that is stuck must not keep other shards' jobs out of the pool.
                                                worker.end();
                                                var staged = new StagedBatch(
                                                        batch.stream(),
                                                        (int) batch.sequence(),
                                                        batch.token(),
                                                        listKey,
                                                        batch.rows(),
                                                        // Too early a date would let the batch expire early.
                                                        Math.max(
                                                                context.commitTimeMillis(),
                                                                context.env()
                                                                        .loop()
                                                                        .wallMillis()),
                                                        StagedBatch.StagedDigest.of(batch),
                                                        stampFor(listKey));
                                                return context.log()
                                                        .submit(
                                                                new LogRecord.Staged(
                                                                        home.ref(),
                                                                        staged,
                                                                        uploadId.number(),
                                                                        batch.batch().length),
                                                                ShardLog.Pace.NOW);
                                            }));
            return logged.whenComplete((result, failure) -> {
                if (failure == null) {
                    outcome.complete(result);
                } else {
                    outcome.completeExceptionally(failure);
                }
            });
        }

        /** Gives the key of the files' list, once it and they are stored. */
        private CompletableFuture<String> store(String keyPrefix, Workers.Worker worker) {
            var rows = new Generation.LoggedRows(0, batch.schemaId(), ByteBuffer.wrap(batch.batch()));
            var output =
                    new PassFiles(context, leases.packs(), home, List.of(new PassChunk(0, List.of(), List.of(rows))));
            String listKey = keyPrefix + FileList.SUFFIX;
            int level = context.env().level().current();
            return output.make(keyPrefix, worker)
                    .thenCompose(files -> context.resume(
                            Futures.supplyAsync(() -> FileList.encode(requireAll(files), level), worker)))
                    .thenCompose(list -> {
                        worker.encoded();
                        return Futures.allOf(
                                        output.stored(),
                                        context.upload(List.of(new Lake.Upload(listKey, list)), worker.due()))
                                .thenRun(() -> context.stagedLists().stored(listKey, list));
                    })
                    .thenApply(_ -> listKey);
        }

        private List<DataFile> requireAll(List<DataFile> files) {
            long rows = files.stream().mapToLong(DataFile::rows).sum();
            if (rows != batch.rows()) {
                throw new IllegalStateException(
                        "a batch of " + batch.rows() + " rows for " + home + " made files of " + rows);
            }
            return files;
        }
    }
}
