package io.tidewater.core.format;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.store.ObjectStore;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The object that the first node writes. Only its level ever changes.
 *
 * @param roots how many shards the cluster started with
 * @param level see {@link Levels}. Format 1 has none, and it is below {@link Levels#LOWEST} until an upgrade has ended
 * @param childrenApart see {@link ShardStriping}
 */
@JsonIgnoreProperties({"id", "buckets"}) // A copy of the Identity may stand in for a lost one.
public record ClusterFile(int roots, int level, boolean childrenApart) {
    /** A new cluster has no older node to wait for, so it has every safeguard of this release from its first write. */
    public static ClusterFile fresh(int roots) {
        return new ClusterFile(roots, Levels.NEWEST, true);
    }

    public ClusterFile at(int otherLevel) {
        return new ClusterFile(roots, otherLevel, childrenApart);
    }

    /**
     * The cluster in this store, which is {@code fresh} if there is none. The store learns its buckets, and uses
     * those that work. {@code ClusterBuckets} has seen to it that a store without this object is empty.
     */
    public static CompletableFuture<ClusterFile> openOrCreate(ObjectStore store, ClusterFile fresh) {
        return store.create(Keys.CLUSTER, Envelope.CLUSTER.write(fresh))
                .thenCompose(rival -> rival.map(ClusterFile::read).orElse(fresh).arrange(store, ""))
                .thenCompose(cluster -> AddedBucket.useKnown(store).thenApply(_ -> cluster));
    }

    /** For a command. Fails if the cluster is beyond this release. */
    public static CompletableFuture<ClusterFile> open(ObjectStore store) {
        return fetch(store)
                .thenCompose(cluster -> cluster.refusalOf(Levels.NEWEST)
                        .map(why -> Futures.<ClusterFile>failed(new TidewaterException(ErrorCode.BAD_REQUEST, why)))
                        .orElseGet(() -> cluster.arrange(store, "")));
    }

    /** Only reads it, for a store that is open already. */
    public static CompletableFuture<ClusterFile> fetch(ObjectStore store) {
        return store.find(Keys.CLUSTER)
                .thenApply(found -> found.map(ClusterFile::read)
                        .orElseThrow(() -> new TidewaterException(
                                ErrorCode.BAD_REQUEST, "there is no Tidewater cluster at " + store.locationOf(""))));
    }

    /** Why a release that knows no level above {@code newest} may not use this cluster, if it may not. */
    public Optional<String> refusalOf(int newest) {
        return level <= newest
                ? Optional.empty()
                : Optional.of("the cluster is at level " + level + ", and this release knows levels up to " + newest
                        + ": upgrade Tidewater");
    }

    /**
     * Stores it again, with this level. A write that lands late can undo a later one's, which is safe: nodes then write less
     * than they might, and raise it again.
     */
    public CompletableFuture<ClusterFile> raise(ObjectStore store, int to) {
        var raised = at(to);
        return store.upload(Keys.CLUSTER, Envelope.CLUSTER.write(raised)).thenApply(_ -> raised);
    }

    /** The same for a rise. The identity goes first, so that a copy of it never takes the cluster back below what its logs hold. */
    public CompletableFuture<ClusterFile> raiseWithIdentity(ObjectStore store, int to) {
        return Identity.raise(store, to).thenCompose(_ -> raise(store, to));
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
