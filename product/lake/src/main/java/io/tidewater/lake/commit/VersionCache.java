package io.tidewater.lake.commit;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Expiry;
import io.tidewater.api.table.BaseTable;
import io.tidewater.lake.iceberg.Manifest;
import io.tidewater.lake.iceberg.ManifestLists;
import io.tidewater.lake.iceberg.Metadata;
import io.tidewater.lake.object.LakeStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * What a commit needs of its parent, by metadata key. A key only ever has one content, so nothing here goes stale,
 * whether or not a version is committed.
 */
public final class VersionCache {
    /** For a version made here, which its table's next commit will need. */
    private static final Duration KEEP = Duration.ofHours(2);

    /**
     * For a parent, whose child may yet fail to commit, and for a version that was only read. Kept longer, these would
     * fill the cache and push out the current versions of quiet tables.
     */
    private static final Duration KEEP_BRIEFLY = Duration.ofMinutes(1);

    /** The new versions that wait to be compressed may take this fraction of the cache's size, beside it. */
    private static final int FRESH_IN_CACHE = 8;

    private final LakeStore store;
    private final Executor executor;
    private final Cache<String, PackedVersion> cache;
    private final Map<String, CompletableFuture<Contents>> loading = new ConcurrentHashMap<>();
    private final AtomicLong roomForFresh;
    private volatile Executor compressing = Runnable::run;

    /** The metadata stays as bytes: parsed, it takes several times the heap, and the catalog wants the bytes. */
    public record Contents(String metadataKey, byte[] json, List<Manifest> manifests, List<Manifest> deletes) {
        /** Parts a manifest list into the manifests of data files, and those of delete files. */
        public static Contents of(String metadataKey, byte[] json, List<Manifest> listed) {
            var manifests = new ArrayList<Manifest>(listed.size());
            var deletes = new ArrayList<Manifest>();
            listed.forEach(manifest -> (manifest.is(Manifest.Kind.DELETES) ? deletes : manifests).add(manifest));
            return new Contents(metadataKey, json, List.copyOf(manifests), List.copyOf(deletes));
        }

        List<Manifest> listed() {
            return deletes.isEmpty()
                    ? manifests
                    : Stream.concat(manifests.stream(), deletes.stream()).toList();
        }

        public Metadata parseMetadata() {
            return Metadata.parseLazily(metadataKey, json);
        }
    }

    public VersionCache(LakeStore store, Executor executor, long maxBytes) {
        this.store = store;
        this.executor = executor;
        this.roomForFresh = new AtomicLong(maxBytes / FRESH_IN_CACHE);
        this.cache = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(maxBytes)
                .weigher((String _, PackedVersion version) -> version.heapBytes())
                .expireAfter(Expiry.creating((String _, PackedVersion _) -> KEEP))
                .build();
    }

    /** New versions stay as they are until {@code later} runs their tasks. So a burst neither compresses them nor unpacks them for its readers. */
    public void compressOn(Executor later) {
        compressing = later;
    }

    /** The same as {@link #fetch}, but a version that is here is unpacked on the executor, where {@code use} runs too. */
    <T> CompletableFuture<T> use(BaseTable base, Function<Contents, T> use) {
        PackedVersion cached = cache.getIfPresent(base.metadataKey());
        return cached == null
                ? fetch(base).thenApplyAsync(use, executor)
                : CompletableFuture.supplyAsync(() -> use.apply(cached.contents()), executor);
    }

    /** About how much of the heap the versions take. */
    public long heapBytes() {
        return cache.policy().eviction().orElseThrow().weightedSize().orElseThrow();
    }

    boolean holds(BaseTable base) {
        return cache.policy().getIfPresentQuietly(base.metadataKey()) != null;
    }

    /** Keeps a version that a commit is expected to follow, and says whether it is here to keep. */
    public boolean keep(BaseTable base) {
        cache.policy().expireVariably().ifPresent(policy -> policy.setExpiresAfter(base.metadataKey(), KEEP));
        return holds(base);
    }

    /** Callers that miss at the same time, such as a prefetch and its commit, share one read. */
    public CompletableFuture<Contents> fetch(BaseTable base) {
        String key = base.metadataKey();
        PackedVersion cached = cache.getIfPresent(key);
        if (cached != null) {
            return CompletableFuture.completedFuture(cached.contents());
        }
        CompletableFuture<Contents> load = loading.computeIfAbsent(key, _ -> load(base));
        return load.whenComplete((_, _) -> loading.remove(key, load));
    }

    private CompletableFuture<Contents> load(BaseTable base) {
        String key = base.metadataKey();
        String listKey = base.manifestListKey();
        CompletableFuture<byte[]> json = store.fetch(key);
        CompletableFuture<List<Manifest>> manifests = listKey == null
                ? CompletableFuture.completedFuture(List.of())
                : store.fetch(listKey).thenApplyAsync(ManifestLists::read, executor);
        return json.thenCombine(manifests, (bytes, list) -> {
            var contents = Contents.of(key, bytes, list);
            add(contents);
            keepBriefly(key);
            return contents;
        });
    }

    public CompletableFuture<byte[]> fetchJson(String metadataKey) {
        PackedVersion cached = cache.getIfPresent(metadataKey);
        return cached == null ? store.fetch(metadataKey) : CompletableFuture.completedFuture(cached.json());
    }

    void add(Contents contents) {
        String key = contents.metadataKey();
        var plain = new PackedVersion.Plain(contents);
        int bytes = plain.heapBytes();
        if (!plain.isWorthCompressing() || roomForFresh.get() < bytes) {
            cache.put(key, PackedVersion.of(contents));
            return;
        }
        roomForFresh.addAndGet(-bytes);
        var fresh = new PackedVersion.Fresh(contents);
        cache.put(key, fresh);
        compressing.execute(() -> {
            cache.asMap().replace(key, fresh, PackedVersion.of(contents));
            roomForFresh.addAndGet(bytes);
        });
    }

    void keepBriefly(String metadataKey) {
        cache.policy().expireVariably().ifPresent(policy -> policy.setExpiresAfter(metadataKey, KEEP_BRIEFLY));
    }
}
