package io.tidewater.repair.restore;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.ClusterFile;
import io.tidewater.core.format.Envelope;
import io.tidewater.core.format.Identity;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.backup.Provenance;
import io.tidewater.repair.copy.Reservation;
import io.tidewater.store.ObjectStore;
import io.tidewater.store.StoreProbe;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/**
 * The buckets that a restore fills. They are reserved first and opened to nodes last, so no node starts on half a cluster.
 *
 * @param store all of them, as the cluster's nodes will see them
 * @param buckets each by itself
 */
public record Destination(ObjectStore store, List<ObjectStore> buckets) {
    String url() {
        return buckets.getFirst().locationOf("");
    }

    public List<String> urls() {
        return buckets.stream().map(bucket -> bucket.locationOf("")).toList();
    }

    /** An emptied prefix looks new, but a node or a request of its old cluster may still be on its way there. */
    void requireUnknownTo(Provenance source, String from) {
        List<String> urls = urls();
        for (int i = 0; i < urls.size(); i++) {
            String url = urls.get(i);
            source.overlap(url).ifPresent(old -> {
                throw refusal(url + (old.equals(url) ? " is" : " overlaps " + old + ", which is")
                        + " known to the old cluster's nodes, so one that wakes could harm what is restored there");
            });
            for (String other :
                    Stream.concat(Stream.of(from), urls.stream().limit(i)).toList()) {
                if (url.startsWith(other) || other.startsWith(url)) {
                    throw refusal(url + " overlaps " + other);
                }
            }
        }
    }

    /** A refusal has written nothing, unless a node or a rival came at the same moment. */
    CompletableFuture<Void> reserve() {
        return requireOfEach(Reservation::isFreeFor).thenCompose(_ -> requireOfEach(Reservation::make));
    }

    private CompletableFuture<Void> requireOfEach(BiFunction<ObjectStore, String, CompletableFuture<Boolean>> test) {
        CompletableFuture<Void> done = Futures.done();
        for (int i = 0; i < buckets.size(); i++) {
            ObjectStore bucket = buckets.get(i);
            String reason = reservationOf(i);
            done = done.thenCompose(_ -> test.apply(bucket, reason)).thenAccept(passed -> {
                if (!passed) {
                    throw refusal(bucket.locationOf("") + " has been used, or is part of a restore to other buckets");
                }
            });
        }
        return done;
    }

    private String reservationOf(int index) {
        return "is %s of a restore that has not finished. Run `tidewater restore --store %s` again"
                .formatted(StoreProbe.placeOf(index, buckets.size()), String.join(",", urls()));
    }

    /** Throws unless these are the buckets of a restore that has finished, on which no node has claimed a shard. */
    CompletableFuture<Void> requireUnserved(int shards) {
        // In this order, since a rival that opens the buckets stores the identity and then ends the reservation.
        return requireOfEach((bucket, reason) -> Reservation.has(bucket, reason)
                        .thenCompose(reserved -> reserved ? Futures.completed(true) : hasOurIdentity(bucket)))
                .thenCompose(_ -> store.list(Keys.logOf(ShardId.root(0, shards)), "", 1))
                .thenAccept(log -> {
                    if (!log.isEmpty()) {
                        throw refusal(url() + " holds a restored cluster that has run");
                    }
                });
    }

    private CompletableFuture<Boolean> hasOurIdentity(ObjectStore bucket) {
        return bucket.find(Identity.KEY)
                .thenApply(found -> found.map(bytes -> Envelope.CLUSTER.read(Identity.KEY, bytes, Identity.class))
                        .filter(identity -> identity.buckets().equals(urls()))
                        .isPresent());
    }

    /** The first bucket's place comes last, since a node looks at that first. Safe to repeat. */
    CompletableFuture<Void> open(String clusterId, int shards) {
        ClusterFile file = ClusterFile.fresh(shards);
        byte[] identity = Envelope.CLUSTER.write(Identity.of(clusterId, urls(), file));
        CompletableFuture<?> done = Futures.all(buckets.stream()
                        .map(bucket -> bucket.create(Identity.KEY, identity))
                        .toList())
                .thenCompose(_ -> buckets.getFirst().create(Keys.CLUSTER, Envelope.CLUSTER.write(file)));
        for (int i = buckets.size() - 1; i >= 0; i--) {
            ObjectStore bucket = buckets.get(i);
            byte[] place = StoreProbe.placeOf(i, buckets.size()).getBytes(StandardCharsets.UTF_8);
            done = done.thenCompose(_ -> bucket.upload(StoreProbe.KEY, place));
        }
        return done.thenRun(() -> {});
    }

    static TidewaterException refusal(String why) {
        return new TidewaterException(ErrorCode.BAD_REQUEST, why + ". Restore to a prefix that was never used");
    }
}
