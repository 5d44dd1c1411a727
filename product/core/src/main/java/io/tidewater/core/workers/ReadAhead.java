package io.tidewater.core.workers;

import io.tidewater.api.table.Generation.PackRange;
import io.tidewater.api.time.Scheduler;
import io.tidewater.core.lease.PackReads;
import io.tidewater.core.memory.MemoryPool;
import io.tidewater.core.pack.CheckedRange;
import io.tidewater.core.pack.FetchedRanges;
import io.tidewater.core.pack.GenerationReader;
import io.tidewater.core.port.PackCache;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * Fetches the ranges that the cache lacks while their pass is still queued. After a takeover most passes lack one, and
 * each would hold a worker for a trip to the store, which is many times what its copying takes. Runs on the loop.
 */
public final class ReadAhead implements PackReads {
    /** A range is left untaken if its shard moves on, or if it is packed again meanwhile. */
    private static final Duration KEEP = Duration.ofSeconds(10);

    /** One large range must not take the room of hundreds of small ones, which gain more. */
    private static final int LEAST_RANGES = 64;

    private final GenerationReader reader;
    private final PackCache cache;
    private final Scheduler loop;
    private final MemoryPool memory;
    private final Map<PackRange, CompletableFuture<CheckedRange>> begun = new HashMap<>();

    public ReadAhead(GenerationReader reader, PackCache cache, Scheduler loop, MemoryPool memory) {
        this.reader = reader;
        this.cache = cache;
        this.loop = loop;
        this.memory = memory;
    }

    @Override
    public void begin(List<PackRange> ranges) {
        for (PackRange range : ranges) {
            if (range.length() <= Math.min(memory.mostBytes() / LEAST_RANGES, memory.freeBytes())
                    && !cache.holds(range.key())
                    && !begun.containsKey(range)) {
                memory.add(range.length());
                begun.put(range, reader.fetch(range));
                loop.schedule(KEEP, () -> take(range));
            }
        }
    }

    @Override
    public <T> CompletableFuture<T> fetchFor(
            List<PackRange> ranges, Executor worker, Function<FetchedRanges, CompletableFuture<T>> work) {
        var taken = new HashMap<PackRange, CompletableFuture<CheckedRange>>();
        ranges.forEach(range -> take(range).ifPresent(read -> taken.put(range, read)));
        return reader.fetchFor(ranges, taken, worker, work);
    }

    private Optional<CompletableFuture<CheckedRange>> take(PackRange range) {
        CompletableFuture<CheckedRange> read = begun.remove(range);
        memory.add(read == null ? 0 : -range.length());
        return Optional.ofNullable(read);
    }
}
