package io.tidewater.core.layout;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.store.ObjectStore;
import java.util.concurrent.CompletableFuture;

/**
 * The object that the first node writes, and that never changes.
 *
 * @param roots how many shards the cluster started with
 */
public record ClusterFile(int roots) {
    /** The cluster in this store, made with {@code roots} shards if there is none. */
    public static CompletableFuture<ClusterFile> openOrCreate(ObjectStore store, int roots) {
        var fresh = new ClusterFile(roots);
        return store.create(Keys.CLUSTER, Envelope.CLUSTER.write(fresh))
                .thenApply(rival -> rival.map(ClusterFile::read).orElse(fresh));
    }

    public static CompletableFuture<ClusterFile> open(ObjectStore store) {
        return store.find(Keys.CLUSTER)
                .thenApply(found -> found.map(ClusterFile::read)
                        .orElseThrow(() -> new TidewaterException(
                                ErrorCode.BAD_REQUEST, "there is no Tidewater cluster at " + store.locationOf(""))));
    }

    private static ClusterFile read(byte[] bytes) {
        return Envelope.CLUSTER.read(Keys.CLUSTER, bytes, ClusterFile.class);
    }
}
