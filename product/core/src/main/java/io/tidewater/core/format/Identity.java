package io.tidewater.core.format;

import io.tidewater.api.time.Futures;
import io.tidewater.store.BlockingBucket;
import io.tidewater.store.ObjectStore;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The object by which each bucket shows whose it is. It also has the fields of a {@link ClusterFile}, so a copy of the first
 * bucket's can stand in for one that is lost. Only the level of that one ever changes.
 *
 * @param id random, and the same in a copy of the cluster
 * @param buckets the URLs that the cluster began with, by which its tables name their files
 */
public record Identity(String id, List<String> buckets, int roots, int level, boolean childrenApart) {
    public static final String KEY = "identity";

    private static final int FIRST_LEVEL = 2;

    public static Identity of(String id, List<String> buckets, ClusterFile cluster) {
        return new Identity(id, buckets, cluster.roots(), cluster.level(), cluster.childrenApart());
    }

    public static Optional<Identity> in(BlockingBucket bucket) {
        return bucket.get(KEY).map(bytes -> Envelope.CLUSTER.read(bucket.url() + KEY, bytes, Identity.class));
    }

    /** Gives the identity that the bucket then has, which may be a rival's. */
    public Identity offerTo(BlockingBucket bucket) {
        // A node that is about to refuse an upgrade must leave nothing that the running release cannot read.
        bucket.putIfAbsent(KEY, Envelope.CLUSTER.write(this, Math.max(level, FIRST_LEVEL)));
        return in(bucket).orElseThrow(() -> bucket.unfit("does not show an object that it has just stored"));
    }

    /** Stores the first bucket's again with this level, in a format that the running nodes of the last release can read. */
    public static CompletableFuture<Void> raise(ObjectStore store, int to) {
        return store.find(KEY)
                .thenCompose(found -> found.map(bytes -> Envelope.CLUSTER.read(KEY, bytes, Identity.class))
                        .filter(identity -> identity.level < to)
                        .map(identity -> of(
                                identity.id,
                                identity.buckets,
                                identity.cluster().at(to)))
                        .map(raised -> store.upload(KEY, Envelope.CLUSTER.write(raised)))
                        .orElseGet(Futures::done));
    }

    public ClusterFile cluster() {
        return new ClusterFile(roots, level, childrenApart);
    }

    /** Throws unless this, which was found in {@code bucket}, is of a cluster with these buckets. */
    public void requireNamed(List<String> urls, BlockingBucket bucket) {
        if (!buckets.equals(urls)) {
            throw bucket.unfit(
                    ("belongs to a cluster that was created as %s, but is given as %s. Tables name their files by"
                                    + " those URLs, so a cluster or a copy of it opens only under them, at any endpoint")
                            .formatted(String.join(",", buckets), String.join(",", urls)));
        }
    }

    /** Throws unless {@code other}, which was found in {@code bucket}, is this. */
    public void requireSame(Identity other, BlockingBucket bucket) {
        if (!id.equals(other.id)) {
            throw bucket.unfit(
                    "belongs to another cluster, %s at %s, and not to this one, %s: check its URL and its endpoint"
                            .formatted(other.id, String.join(",", other.buckets), id));
        }
    }
}
