package io.tidewater.lake.deletes;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tidewater.api.time.Futures;
import io.tidewater.lake.iceberg.DeleteEntry;
import io.tidewater.lake.iceberg.Manifest;
import io.tidewater.lake.object.LakeStore;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.apache.iceberg.DataFile;

/** Reads delete manifests and delete files. What it caches is a function of one immutable object (rule K7). Thread-safe. */
public final class DeleteReader {

    private static final Duration KEEP = Duration.ofHours(2);

    private final LakeStore store;
    private final Executor executor;
    private final Cache<String, List<DeleteEntry>> manifests;
    private final Cache<String, HiddenRows> files;

    public DeleteReader(LakeStore store, Executor executor, long cacheBytes) {
        this.store = store;
        this.executor = executor;
        this.manifests = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(cacheBytes / 4)
                .weigher((String _, List<DeleteEntry> entries) -> 200 + 400 * entries.size())
                .expireAfterAccess(KEEP)
                .build();
        this.files = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(cacheBytes / 4 * 3)
                .weigher((String _, HiddenRows rows) -> rows.heapBytes())
                .expireAfterAccess(KEEP)
                .build();
    }

    /** The delete files of the version that has these delete manifests. */
    public CompletableFuture<DeleteIndex> indexOf(List<Manifest> listed) {
        return LakeStore.inTurns(listed, this::entriesOf)
                .thenApply(entries -> new DeleteIndex(
                        this, entries.stream().flatMap(List::stream).toList()));
    }

    private CompletableFuture<List<DeleteEntry>> entriesOf(Manifest manifest) {
        return cached(manifests, manifest.path(), DeleteEntry::allIn);
    }

    CompletableFuture<HiddenRows> hiddenBy(DeleteEntry entry, DataFile data) {
        return cached(
                files,
                entry.location(),
                bytes -> DeleteFiles.read(store.keyOf(entry.location()), data.recordCount(), bytes));
    }

    private <T> CompletableFuture<T> cached(Cache<String, T> cache, String location, Function<byte[], T> parse) {
        T held = cache.getIfPresent(location);
        return held != null
                ? Futures.completed(held)
                : store.fetch(store.keyOf(location))
                        .thenApplyAsync(bytes -> cache.get(location, _ -> parse.apply(bytes)), executor);
    }

    /** Saves the table's next commit a read of a manifest that was just made. */
    public void remember(Manifest manifest, List<DeleteEntry> entries) {
        manifests.put(manifest.path(), entries);
    }

    public void remember(DeleteEntry entry, HiddenRows rows) {
        files.put(entry.location(), rows);
    }

    /** Makes room, since a new version no longer has this manifest or delete file. */
    public void forget(String location) {
        manifests.invalidate(location);
        files.invalidate(location);
    }
}
