package io.tidewater.lake.history;

import com.github.benmanes.caffeine.cache.AsyncLoadingCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.lake.iceberg.Metadata;
import io.tidewater.lake.iceberg.Snapshot;
import io.tidewater.lake.iceberg.Summary;
import io.tidewater.lake.object.LakeStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** A version of a table with every snapshot that is kept, as the catalog serves it. Thread-safe. */
public final class WholeHistory {
    private static final int HEAP_BYTES_PER_SNAPSHOT = 800;

    private final Executor executor;
    private final AsyncLoadingCache<String, List<Snapshot>> segments;

    public WholeHistory(LakeStore store, Executor executor, long cacheBytes) {
        this.executor = executor;
        this.segments = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(cacheBytes)
                .weigher((String _, List<Snapshot> snapshots) -> snapshots.size() * HEAP_BYTES_PER_SNAPSHOT)
                .expireAfterAccess(Duration.ofMinutes(15))
                .buildAsync((key, _) -> store.fetch(key)
                        .thenApplyAsync(json -> Segment.parse(key, json).snapshots(), executor));
    }

    /** The history starts after the last damaged segment, if there is one, so that the rows can still be read. */
    public CompletableFuture<byte[]> of(String metadataKey, byte[] stored) {
        Metadata table = Metadata.parse(metadataKey, stored);
        if (table.snapshots().isEmpty() || table.snapshots().getFirst().parentSnapshotId() == null) {
            return CompletableFuture.completedFuture(stored);
        }
        return Futures.all(SegmentRef.allIn(table).stream().map(this::fetch).toList())
                .thenApplyAsync(older -> join(older, table), executor);
    }

    private CompletableFuture<List<Snapshot>> fetch(SegmentRef segment) {
        return segments.get(segment.key()).exceptionally(failure -> {
            TidewaterException cause = TidewaterException.from(failure);
            if (cause.code() != ErrorCode.CORRUPT) {
                throw cause;
            }
            return List.of();
        });
    }

    /**
     * Spark starts a new stream at the oldest snapshot, and reads only what that one added. Where earlier ones have
     * expired it would miss their rows in silence, but it refuses to stream an overwrite.
     */
    private static byte[] join(List<List<Snapshot>> older, Metadata table) {
        var all = new ArrayList<Snapshot>();
        older.subList(older.lastIndexOf(List.<Snapshot>of()) + 1, older.size()).forEach(all::addAll);
        all.addAll(table.snapshots());
        Snapshot oldest = all.getFirst();
        if (oldest.parentSnapshotId() != null) {
            all.set(0, oldest.with(Summary.of(oldest).asOverwrite()));
        }
        return Metadata.toJson(table.withSnapshots(all).with(table.location(), SegmentRef.listedIn(table, List.of())));
    }
}
