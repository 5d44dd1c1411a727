package io.tidewater.lake.keys;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.lake.object.LakeStore;
import io.tidewater.lake.scan.OpenFile;
import io.tidewater.parquet.ParquetReader;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.apache.iceberg.DataFile;

/** Gives the keys of data files, and reads the store only for those that it does not hold. It may forget anything. Thread-safe. */
final class KeyCache {

    private static final Duration KEEP = Duration.ofHours(2);

    private final LakeStore store;
    private final Executor executor;
    private final Cache<String, FileKeys> heap;

    KeyCache(LakeStore store, Executor executor, long heapBytes) {
        this.store = store;
        this.executor = executor;
        this.heap = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(heapBytes)
                .weigher((String _, FileKeys keys) -> keys.heapBytes())
                .expireAfterAccess(KEEP)
                .build();
    }

    boolean isInMemory(DataFile file) {
        return heap.policy().getIfPresentQuietly(file.location()) != null;
    }

    /** Fails as {@link ErrorCode#CORRUPT}, and names the file, if it must be read and is missing or damaged. */
    CompletableFuture<FileKeys> keysOf(KeyColumns columns, DataFile file) {
        FileKeys held = heap.getIfPresent(file.location());
        return held != null
                ? Futures.completed(held)
                : OpenFile.withFooter(store, file).thenComposeAsync(open -> read(columns, open), executor);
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
        return keep(
                store.locationOf(key),
                keys,
                keys.fill(columns, ParquetReader.ofDataFile(key, rows, file).batches(columns.read(), file), 0));
    }

    private FileKeys keep(String location, FileKeys keys, int filled) {
        if (filled != keys.rows()) {
            throw new TidewaterException(
                    ErrorCode.CORRUPT, location + " has " + filled + " keys for " + keys.rows() + " rows");
        }
        heap.put(location, keys);
        return keys;
    }

    /** Makes room, since a new version no longer has the file. */
    void forget(DataFile file) {
        heap.invalidate(file.location());
    }
}
