package io.tidewater.core.shard.pack;

import io.tidewater.api.time.Futures;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.lease.Workers;
import io.tidewater.core.memory.DecodingMemory;
import io.tidewater.core.pack.PackBuilder;
import io.tidewater.core.port.BlockCodec;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.runtime.Environment;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.store.Due;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** Takes rows all the way into a pack that the log names. */
public final class PackWriter {
    /** A pack that is in the store, and in the cache if there was room. */
    public record Stored(String key, long upload, int sizeBytes, List<LogRecord.PackEntry> entries) {}

    private PackWriter() {}

    /** Rule R5: the pack exists once the record that {@code name} submits is in the log, which is after it is stored. */
    public static <T> CompletableFuture<T> write(
            ShardContext context,
            List<PackBuilder.Source> sources,
            Workers pool,
            Due due,
            Function<Stored, CompletableFuture<T>> name) {
        Environment env = context.env();
        BlockCodec codec = env.lake().blocks();
        return context.uploads().withUploadId(uploadId -> {
            String key = uploadId.keyPrefix() + Keys.PACK;
            Executor slices = pool.slices(due);
            CompletableFuture<Void> over = Futures.pending();
            Function<PackBuilder.Built, CompletableFuture<Stored>> store = pack -> {
                CompletableFuture<Void> uploaded = env.store().upload(key, pack.bytes(), due);
                over.thenRun(() -> uploaded.cancel(false));
                env.cache().put(key, pack.bytes());
                var described = new Stored(key, uploadId.number(), pack.bytes().length, pack.entries());
                return uploaded.thenApply(_ -> described);
            };
            CompletableFuture<Stored> stored = Futures.done()
                    .thenComposeAsync(_ -> build(sources, codec, pool, slices).thenCompose(store), slices);
            return context.resumeUnlessMoved(stored)
                    .whenComplete((_, _) -> over.complete(null))
                    .thenCompose(pack -> {
                        context.counters().increment(Counters.Count.PACKS);
                        return name.apply(pack);
                    });
        });
    }

    private static CompletableFuture<PackBuilder.Built> build(
            List<PackBuilder.Source> sources, BlockCodec codec, Workers pool, Executor slices) {
        DecodingMemory.Lease memory = pool.leasePackingMemory();
        return memory.take(PackBuilder.decodingBytes(sources, codec), () -> PackBuilder.build(sources, codec), slices)
                .whenComplete((_, _) -> memory.giveBack());
    }
}
