package io.tidewater.lake.object;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.Keys;
import io.tidewater.store.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The store as the lake sees it: read-only, with whole objects checked against their keys. */
public final class LakeStore {
    /** Few enough that a round of maintenance cannot crowd out the reads that checkpoints wait for. */
    private static final int PARALLEL_READS = 16;

    private final ObjectStore store;
    private final @Nullable RecentFiles recent;
    private final @Nullable Reads reads;

    public LakeStore(ObjectStore store) {
        this(store, null, null);
    }

    private LakeStore(ObjectStore store, @Nullable RecentFiles recent, @Nullable Reads reads) {
        this.store = store;
        this.recent = recent;
        this.reads = reads;
    }

    /** The same store, for a reader that need not see for itself that an object is there. */
    public LakeStore through(RecentFiles files) {
        return new LakeStore(store, files, reads);
    }

    /** The same store, for a reader that may call its reads off. */
    public LakeStore noting(Reads own) {
        return new LakeStore(store, recent, own);
    }

    /** Whether the object can be had without a read, for now. */
    public boolean holds(String key) {
        return recent != null && recent.has(key);
    }

    /** The object. Checking it takes about 0.1 ms a megabyte, on the thread that completes the read. */
    public CompletableFuture<byte[]> fetch(String key) {
        byte[] held = recent == null ? null : recent.find(key);
        return held != null
                ? CompletableFuture.completedFuture(held)
                : noted(store.get(key)).thenApply(bytes -> CheckedKeys.verify(key, bytes));
    }

    /** The objects, in the order of their keys, read a few at a time. */
    public CompletableFuture<List<byte[]>> fetchAll(List<String> keys) {
        return inTurns(keys, this::fetch);
    }

    /** The same for any other way of reading. */
    public static <A, B> CompletableFuture<List<B>> inTurns(List<A> items, Function<A, CompletableFuture<B>> read) {
        return inTurns(items, PARALLEL_READS, read);
    }

    public static <A, B> CompletableFuture<List<B>> inTurns(
            List<A> items, int atOnce, Function<A, CompletableFuture<B>> read) {
        var reads = new ArrayList<CompletableFuture<B>>(items.size());
        for (A item : items) {
            int ahead = reads.size() - atOnce;
            reads.add(ahead < 0 ? read.apply(item) : reads.get(ahead).thenCompose(_ -> read.apply(item)));
        }
        return Futures.all(reads);
    }

    public CompletableFuture<Optional<byte[]>> find(String key) {
        return store.find(key).thenApply(found -> found.map(bytes -> CheckedKeys.verify(key, bytes)));
    }

    public CompletableFuture<byte[]> fetchRange(String key, long offset, int length) {
        byte[] held = recent == null ? null : recent.findRange(key, offset, length);
        return held != null ? CompletableFuture.completedFuture(held) : noted(store.getRange(key, offset, length));
    }

    private CompletableFuture<byte[]> noted(CompletableFuture<byte[]> read) {
        return reads == null ? read : reads.add(read);
    }

    public String locationOf(String key) {
        return store.locationOf(key);
    }

    /** The inverse of {@link #locationOf}. It asks the store, which may stripe its keys over several buckets. */
    public String keyOf(String location) {
        String key = keyIn(location);
        if (store.locationOf(key).equals(location)) {
            return key;
        }
        throw new TidewaterException(
                ErrorCode.CORRUPT,
                "Iceberg metadata names " + location + ", which is outside this store. Was the bucket moved?");
    }

    /** The same for a location in any store. */
    public static String keyIn(String location) {
        int uploads = Math.max(0, location.lastIndexOf(Keys.UPLOADS));
        return location.substring(
                location.indexOf(Keys.OFFLINE, uploads) < 0 ? uploads : location.lastIndexOf(Keys.OFFLINE));
    }
}
