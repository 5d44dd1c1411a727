package io.tidewater.core.control.buckets;

import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.AddedBucket;
import io.tidewater.core.format.ClusterFile;
import io.tidewater.core.format.Envelope;
import io.tidewater.core.format.Keys;
import io.tidewater.store.Buckets;
import io.tidewater.store.ObjectStore;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The second bucket's copies of {@link ClusterFile} and each {@link AddedBucket}, by which a node starts while the first is
 * down. They may lack the last added bucket, so nothing that must know of every bucket reads them.
 */
public final class SpareRecords {
    static final int BUCKET = 1;
    static final String FOLDER = Keys.MIRRORS + BUCKET + "/";
    static final String CLUSTER = FOLDER + Keys.CLUSTER;

    private final ObjectStore store;
    private ClusterFile cluster;
    private CompletableFuture<Integer> bucketsCopied = Futures.completed(0);

    /** @param cluster an upgraded one, since an upgrade needs the first bucket */
    public SpareRecords(ObjectStore store, ClusterFile cluster) {
        this.store = store;
        this.cluster = cluster;
    }

    /**
     * Gives what the first bucket says, unless that is unavailable or has not answered by the end of the {@code grace}, and the
     * second has a copy.
     */
    public static CompletableFuture<ClusterFile> backUp(
            CompletableFuture<ClusterFile> original, ObjectStore store, Supplier<CompletableFuture<?>> grace) {
        if (store.buckets().first() <= BUCKET) {
            return original;
        }
        CompletableFuture<ClusterFile> either = original.copy();
        grace.get().thenRun(() -> {
            if (!original.isDone()) {
                open(store).thenAccept(either::complete);
            }
        });
        return either.exceptionallyCompose(
                failure -> TidewaterException.from(failure).code().retryable()
                        ? open(store).exceptionallyCompose(_ -> original)
                        : original);
    }

    private static CompletableFuture<ClusterFile> open(ObjectStore store) {
        return store.get(CLUSTER)
                .thenCompose(bytes -> ClusterFile.read(bytes).arrange(store, FOLDER))
                .thenCompose(cluster -> AddedBucket.useKnown(store).thenApply(_ -> cluster));
    }

    /** Stores the copy of {@link ClusterFile}, if there is a second bucket. */
    public static CompletableFuture<Void> copy(ClusterFile cluster, ObjectStore store) {
        return store.buckets().first() <= BUCKET
                ? Futures.done()
                : store.upload(CLUSTER, Envelope.CLUSTER.write(cluster));
    }

    /** Begins to store the copies, unless they are up to date or on their way. For one thread at a time. */
    public void update(int level) {
        Buckets buckets = store.buckets();
        int known = buckets.known();
        if (buckets.first() <= BUCKET
                || !bucketsCopied.isDone()
                || (bucketsCopied.resultNow() == known && level <= cluster.level())) {
            return;
        }
        ClusterFile current = level > cluster.level() ? cluster.at(level) : cluster;
        cluster = current;
        CompletableFuture<Void> stored = Futures.done();
        for (int number = buckets.first(); number < known; number++) {
            String key = FOLDER + AddedBucket.keyOf(number);
            var added = new AddedBucket(buckets.added().get(number - buckets.first()));
            stored = stored.thenCompose(_ -> store.upload(key, Envelope.CLUSTER.write(added)));
        }
        bucketsCopied =
                stored.thenCompose(_ -> copy(current, store)).handle((_, failure) -> failure == null ? known : 0);
    }
}
