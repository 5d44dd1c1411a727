package io.tidewater.server.tables;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tidewater.core.memory.Budget;
import io.tidewater.core.memory.MemoryPool;
import io.tidewater.core.memory.MemoryUse;
import io.tidewater.server.calls.SharedLookUps;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A metadata file holds every schema that its table has had, which can be tens of megabytes, and thousands of jobs may ask
 * for one at once. They share its reads and its bytes, and take turns at whatever needs more memory. Thread-safe.
 */
public final class MetadataFiles {
    /** Work of up to this size is bounded by the count of requests. */
    public static final int SMALL_BYTES = 64 << 10;

    private static final Budget WORK = Budget.of(MemoryUse.METADATA_WORK, 0);

    /** A key names its contents, so any copy will do. */
    private static final Cache<String, byte[]> IN_USE =
            Caffeine.newBuilder().weakValues().executor(Runnable::run).build();

    private final SharedLookUps<String, byte[]> reads = new SharedLookUps<>();

    /** The result of a read that began after this call. */
    public CompletableFuture<byte[]> share(String key, Supplier<CompletableFuture<byte[]>> read) {
        return reads.get(key, () -> read.get().thenApply(json -> IN_USE.get(key, _ -> json)));
    }

    /** Starts the work, on a thread of its own, when there is room for it. Cancelling gives up its place in the queue. */
    public static <T> CompletableFuture<T> inTurn(Object owner, long bytes, Supplier<CompletableFuture<T>> work) {
        if (bytes <= SMALL_BYTES) {
            return work.get();
        }
        Budget.Share share = WORK.shareOf(owner);
        var turn = new CompletableFuture<Boolean>();
        share.ask(bytes, () -> turn.complete(true));
        CompletableFuture<T> done = turn.thenComposeAsync(_ -> work.get(), Thread::startVirtualThread);
        done.whenComplete((_, _) -> share.release());
        CompletableFuture<T> result = done.copy();
        result.whenComplete((_, _) -> turn.cancel(false));
        return result;
    }

    public static void drawFrom(MemoryPool pool) {
        WORK.drawFrom(pool);
    }
}
