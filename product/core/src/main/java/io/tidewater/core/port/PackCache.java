package io.tidewater.core.port;

import io.tidewater.api.table.Generation.PackRange;
import io.tidewater.api.time.Futures;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** A bounded local copy of packs. It may forget anything, and what it returns is checked. Thread-safe; may block. */
public interface PackCache {
    void put(String key, byte[] pack);

    /** This one never blocks. */
    boolean holds(String key);

    /** This one never blocks either. */
    List<String> keys();

    /** Whether the pack is not here, and would fit without displacing another. */
    boolean wantsSpare(String key, long sizeBytes);

    /** Keeps a pack that may never be read. It displaces none, and is the first to go. False if it was not taken. */
    boolean putSpare(String key, List<byte[]> pieces);

    Optional<byte[]> read(String key, long offset, int length);

    /**
     * Copies the range to {@code target}, but only if that needs no disk, so this one never blocks. After false, that part of the
     * array holds anything.
     */
    default boolean readFromMemory(PackRange range, byte[] target, int at) {
        return false;
    }

    /** Reads them all without blocking the caller. A cache that has no threads of its own uses the executor. */
    default CompletableFuture<List<Optional<byte[]>>> read(List<PackRange> ranges, Executor executor) {
        return Futures.supplyAsync(
                () -> ranges.stream()
                        .map(range -> read(range.key(), range.offset(), range.length()))
                        .toList(),
                executor);
    }

    /** The pack will not be wanted again. */
    void evict(String key);
}
