package io.tidewater.core.pack;

import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.Generation;
import io.tidewater.api.table.Generation.PackRange;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.time.Futures;
import io.tidewater.core.port.BlockCodec;
import io.tidewater.core.port.PackCache;
import io.tidewater.store.ObjectStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads unmerged rows, from the local cache where it has them and otherwise from the store. Thread-safe. */
public final class GenerationReader {
    private final ObjectStore store;
    private final PackCache cache;
    private final BlockCodec codec;
    private final Executor executor;

    public GenerationReader(ObjectStore store, PackCache cache, BlockCodec codec, Executor executor) {
        this.codec = codec;
        this.store = store;
        this.cache = cache;
        this.executor = executor;
    }

    /**
     * Fetches the generation's ranges. The iterator decodes them, on its caller's thread, to batches of the table's
     * current schema, and throws rather than end with any row missing.
     */
    public CompletableFuture<UnmergedRows.Batches> read(TableDefinition table, Generation generation) {
        return fetch(generation.packed()).thenApply(ranges -> UnmergedRows.batches(table, generation, ranges, codec));
    }

    public static List<PackRange> rangesOf(List<Generation> generations) {
        return generations.stream()
                .flatMap(generation -> generation.packed().stream())
                .toList();
    }

    /** A range that is damaged in the cache is read from the store instead. */
    public CompletableFuture<List<CheckedRange>> fetch(List<PackRange> ranges) {
        return fetch(ranges, Map.of());
    }

    private CompletableFuture<List<CheckedRange>> fetch(
            List<PackRange> ranges, Map<PackRange, CompletableFuture<CheckedRange>> begun) {
        if (ranges.isEmpty()) {
            return Futures.completed(List.of());
        }
        return cache.read(ranges, executor)
                .thenCompose(cached -> Futures.all(IntStream.range(0, ranges.size())
                        .mapToObj(i -> Objects.requireNonNullElseGet(
                                begun.get(ranges.get(i)), () -> checkOrFetch(ranges.get(i), cached.get(i))))
                        .toList()));
    }

    /**
     * Fetches the ranges, and gives them to {@code work} in a slice of the {@code worker}. Where the cache has them all in memory,
     * that slice reads them itself, so a pass that waits for a core holds no bytes and wakes no other thread.
     *
     * @param begun ranges that are being fetched already
     */
    public <T> CompletableFuture<T> fetchFor(
            List<PackRange> ranges,
            Map<PackRange, CompletableFuture<CheckedRange>> begun,
            Executor worker,
            Function<FetchedRanges, CompletableFuture<T>> work) {
        Supplier<CompletableFuture<T>> slowly =
                () -> fetch(ranges, begun).thenComposeAsync(found -> work.apply(FetchedRanges.of(found)), worker);
        if (ranges.isEmpty() || !begun.isEmpty() || !holdsAll(ranges)) {
            return slowly.get();
        }
        return Futures.done()
                .thenComposeAsync(
                        _ -> {
                            FetchedRanges found = readFromMemory(ranges);
                            return found == null ? slowly.get() : work.apply(found);
                        },
                        worker);
    }

    private boolean holdsAll(List<PackRange> ranges) {
        for (PackRange range : ranges) {
            if (!cache.holds(range.key())) {
                return false;
            }
        }
        return true;
    }

    /** Null if any of them is only on the disk, or is damaged. */
    private @Nullable FetchedRanges readFromMemory(List<PackRange> ranges) {
        int bytes = 0;
        for (PackRange range : ranges) {
            bytes = Math.addExact(bytes, range.length());
        }
        byte[] buffer = ReadBuffers.take(bytes);
        var checked = new ArrayList<CheckedRange>(ranges.size());
        int at = 0;
        for (PackRange range : ranges) {
            if (!cache.readFromMemory(range, buffer, at)) {
                ReadBuffers.giveBack(buffer);
                return null;
            }
            try {
                checked.add(new CheckedRange(range.key(), ByteBuffer.wrap(buffer, at, range.length())));
            } catch (TidewaterException damaged) {
                // The slow way will evict it, which may block.
                return null;
            }
            at += range.length();
        }
        return new FetchedRanges(checked, () -> ReadBuffers.giveBack(buffer));
    }

    /** Reads the disk on the caller's thread if the range is cached. */
    public CompletableFuture<CheckedRange> fetch(PackRange range) {
        return checkOrFetch(range, cache.read(range.key(), range.offset(), range.length()));
    }

    private CompletableFuture<CheckedRange> checkOrFetch(PackRange range, Optional<byte[]> cached) {
        if (cached.isPresent()) {
            try {
                return Futures.completed(new CheckedRange(range.key(), cached.get()));
            } catch (TidewaterException damagedOnDisk) {
                cache.evict(range.key());
            }
        }
        return store.getRange(range.key(), range.offset(), range.length())
                .thenApply(bytes -> new CheckedRange(range.key(), bytes));
    }
}
