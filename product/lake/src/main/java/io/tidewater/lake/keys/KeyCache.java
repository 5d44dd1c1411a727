package io.tidewater.lake.keys;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.RemovalCause;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.Generation;
import io.tidewater.api.time.Futures;
import io.tidewater.core.port.PackCache;
import io.tidewater.lake.object.LakeStore;
import io.tidewater.lake.scan.OpenFile;
import io.tidewater.parquet.ParquetReader;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.apache.iceberg.DataFile;
import org.jspecify.annotations.Nullable;

/**
 * Gives the keys of data files, and reads the store only for those that it does not hold. What the heap has no room for goes to the node's
 * disk, so the disk is not touched while all keys fit. It may forget anything. Thread-safe.
 */
final class KeyCache {

    private static final Duration KEEP = Duration.ofHours(2);
    private static final Duration KEEP_FRESH = Duration.ofMinutes(1);
    private static final long MOST_SPILLED_BYTES = 1 << 30;

    private final LakeStore store;
    private final Executor executor;
    private final Cache<String, FileKeys> heap;

    /** The keys of files that have just been made, until a version has them. A full cache would refuse them, since nobody has asked for them yet. */
    private final Cache<String, FileKeys> fresh;

    private volatile @Nullable Supplier<PackCache> openDisk;

    /** Absent until the first keys have had to leave the heap. */
    private volatile @Nullable PackCache disk;

    KeyCache(LakeStore store, Executor executor, long heapBytes) {
        this.store = store;
        this.executor = executor;
        this.fresh = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(heapBytes / 3)
                .weigher((String _, FileKeys keys) -> keys.heapBytes())
                .expireAfterWrite(KEEP_FRESH)
                .build();
        this.heap = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(heapBytes / 3 * 2)
                .weigher((String _, FileKeys keys) -> keys.heapBytes())
                .expireAfterAccess(KEEP)
                .<String, FileKeys>removalListener((location, keys, cause) -> {
                    if (cause == RemovalCause.SIZE && location != null && keys != null) {
                        spill(location, keys);
                    }
                })
                .build();
    }

    /** @param open is called at most once, and may block */
    void spillTo(Supplier<PackCache> open) {
        openDisk = open;
    }

    /** It waits for the disk, so that keys cannot pile up on their way there. */
    private void spill(String location, FileKeys keys) {
        PackCache own = disk == null ? opened() : disk;
        if (own != null && !own.holds(location) && keys.encodedBytes() <= MOST_SPILLED_BYTES) {
            own.put(location, keys.encode());
        }
    }

    private synchronized @Nullable PackCache opened() {
        Supplier<PackCache> open = openDisk;
        openDisk = null;
        if (open != null) {
            disk = open.get();
        }
        return disk;
    }

    boolean isInMemory(DataFile file) {
        return heap.policy().getIfPresentQuietly(file.location()) != null;
    }

    /** Fails as {@link ErrorCode#CORRUPT}, and names the file, if it must be read and is missing or damaged. */
    CompletableFuture<FileKeys> keysOf(KeyColumns columns, DataFile file) {
        FileKeys held = Optional.ofNullable(fresh.getIfPresent(file.location()))
                .orElseGet(() -> heap.getIfPresent(file.location()));
        if (held != null && (held.deletes() != null || !columns.readsDeletes())) {
            return Futures.completed(held);
        }
        PackCache own = disk;
        if (own == null || columns.readsDeletes() || !own.holds(file.location())) {
            return fetch(columns, file);
        }
        var all =
                new Generation.PackRange(file.location(), 0, Math.toIntExact(file.recordCount() * columns.rowBytes()));
        // They stay on the disk. Every commit scans a table's files in turn, so in the heap they would only push others
        // out.
        return own.read(List.of(all), executor)
                .thenComposeAsync(
                        found -> found.getFirst()
                                .map(bytes -> Futures.completed(FileKeys.blank(columns, file.recordCount())
                                        .decode(bytes)))
                                .orElseGet(() -> fetch(columns, file)),
                        executor);
    }

    private CompletableFuture<FileKeys> fetch(KeyColumns columns, DataFile file) {
        return OpenFile.withFooter(store, file).thenComposeAsync(open -> read(columns, open), executor);
    }

    /** It fetches all row groups at once, and decodes one in each step. */
    private CompletableFuture<FileKeys> read(KeyColumns columns, OpenFile file) {
        FileKeys keys = FileKeys.blank(columns, file.file().recordCount());
        CompletableFuture<Integer> filled = Futures.completed(0);
        for (var groups = file.parseFooter().rowGroups(columns.read()); groups.hasNext(); ) {
            filled = filled.thenCombineAsync(
                    file.fetch(groups.next(), Runnable::run),
                    (first, batches) -> keys.fill(columns, batches.get(), first),
                    executor);
        }
        return filled.thenApply(rows -> keep(file.file().location(), keys, rows));
    }

    /** Takes the keys of a file that has just been made, and that the store may not have yet. It works on the caller's thread. */
    FileKeys add(KeyColumns columns, String key, long rows, byte[] file) {
        FileKeys keys = FileKeys.blank(columns, rows);
        FileKeys whole = keep(
                store.locationOf(key),
                keys,
                keys.fill(columns, ParquetReader.ofDataFile(key, rows, file).batches(columns.read(), file), 0));
        fresh.put(store.locationOf(key), whole);
        return whole;
    }

    /** A version has been made with this file. */
    void noteListed(DataFile file) {
        fresh.invalidate(file.location());
    }

    private FileKeys keep(String location, FileKeys keys, int filled) {
        if (filled != keys.rows()) {
            throw new TidewaterException(
                    ErrorCode.CORRUPT, location + " has " + filled + " keys for " + keys.rows() + " rows");
        }
        FileKeys whole = keys.filled();
        heap.put(location, whole);
        return whole;
    }

    /** Makes room, since a new version no longer has the file. */
    void forget(DataFile file) {
        heap.invalidate(file.location());
        PackCache own = disk;
        if (own != null) {
            own.evict(file.location());
        }
    }
}
