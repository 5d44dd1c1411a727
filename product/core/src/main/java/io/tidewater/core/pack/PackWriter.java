package io.tidewater.core.pack;

import io.tidewater.api.time.Futures;
import io.tidewater.core.Counters;
import io.tidewater.core.Environment;
import io.tidewater.core.log.Tenure;
import io.tidewater.core.merge.WorkerPool;
import io.tidewater.core.record.LogRecord;
import io.tidewater.store.Due;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Takes rows all the way into a pack that the log names. */
public final class PackWriter {
    /** A pack that is in the store, and in the cache if there was room. */
    public record Stored(String key, long upload, int sizeBytes, List<LogRecord.PackEntry> entries) {}

    private PackWriter() {}

    /** Rule R5: the pack exists once the record that {@code name} submits is in the log, which is after it is stored. */
    public static <T> CompletableFuture<T> write(
            Tenure tenure,
            List<PackBuilder.Source> sources,
            WorkerPool pool,
            Due due,
            Function<Stored, CompletableFuture<T>> name) {
        Environment env = tenure.env();
        return tenure.uploads().withLot(lot -> {
            String key = lot.keyPrefix() + "rows.pack";
            CompletableFuture<Stored> stored = Futures.done()
                    .thenComposeAsync(
                            _ -> {
                                PackBuilder.Built pack =
                                        PackBuilder.build(sources, env.lake().blocks());
                                CompletableFuture<Void> uploaded = env.store().upload(key, pack.bytes(), due);
                                env.cache().put(key, pack.bytes());
                                var described = new Stored(key, lot.number(), pack.bytes().length, pack.entries());
                                return uploaded.thenApply(_ -> described);
                            },
                            pool.slices(due));
            return tenure.resume(stored).thenCompose(pack -> {
                tenure.counters().increment(Counters.Count.PACKS);
                return name.apply(pack);
            });
        });
    }
}
