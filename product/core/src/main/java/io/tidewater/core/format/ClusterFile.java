package io.tidewater.core.format;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.store.ObjectStore;
import java.util.concurrent.CompletableFuture;

/**
 * The object that the first node writes. Only its level ever changes.
 *
 * @param roots how many shards the cluster started with
 * @param level the format that nodes write, and that a node must know to start or to be heard. A release with a later
 *     format writes this one until every node's status shows that it knows the later, and only then raises it
 * @param childrenApart see {@link ShardStriping}
 */
@JsonIgnoreProperties({"id", "buckets"}) // A copy of the Identity may stand in for a lost one.
public record ClusterFile(int roots, int level, boolean childrenApart) {
    public static ClusterFile fresh(int roots) {
        return new ClusterFile(roots, Levels.LOWEST, true);
    }

    /**
     * The cluster in this store, made with {@code roots} shards if there is none. The store learns its buckets, and uses
     * those that work. {@code ClusterBuckets} has seen to it that a store without this object is empty.
     */
    public static CompletableFuture<ClusterFile> openOrCreate(ObjectStore store, int roots) {
        var fresh = fresh(roots);
        return store.create(Keys.CLUSTER, Envelope.CLUSTER.write(fresh))
                .thenCompose(rival -> rival.map(ClusterFile::read).orElse(fresh).arrange(store, ""))
                .thenCompose(cluster -> AddedBucket.useKnown(store).thenApply(_ -> cluster));
    }

    public static CompletableFuture<ClusterFile> open(ObjectStore store) {
        return store.find(Keys.CLUSTER)
                .thenCompose(found -> found.map(ClusterFile::read)
                        .orElseThrow(() -> new TidewaterException(
                                ErrorCode.BAD_REQUEST, "there is no Tidewater cluster at " + store.locationOf("")))
                        .arrange(store, ""));
    }

    /** The object's envelope gets the new version too, so that earlier releases refuse to start. */
    public CompletableFuture<ClusterFile> raise(ObjectStore store) {
        var raised = new ClusterFile(roots, Levels.LOWEST, childrenApart);
        return store.upload(Keys.CLUSTER, Envelope.CLUSTER.write(raised)).thenApply(_ -> raised);
    }

    /** Tells the store how keys are spread over buckets. The added buckets' records are in {@code folder}. */
    public CompletableFuture<ClusterFile> arrange(ObjectStore store, String folder) {
        store.buckets().stripeBy(new ShardStriping(childrenApart));
        return AddedBucket.learnFrom(folder, store).thenApply(_ -> this);
    }

    public static ClusterFile read(byte[] bytes) {
        return Envelope.CLUSTER.read(Keys.CLUSTER, bytes, ClusterFile.class);
    }
}
