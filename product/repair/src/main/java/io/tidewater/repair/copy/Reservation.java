package io.tidewater.repair.copy;

import io.tidewater.api.time.Futures;
import io.tidewater.store.ObjectStore;
import io.tidewater.store.StoreProbe;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Keeps nodes off a prefix, by taking the object in which a bucket says whose it is. Every release heeds that. */
public final class Reservation {
    private Reservation() {}

    /**
     * Gives whether the prefix now has this reservation. It is not given one unless it is empty.
     *
     * @param reason what a node that is started there says of it
     */
    public static CompletableFuture<Boolean> make(ObjectStore bucket, String reason) {
        return isFreeFor(bucket, reason)
                .thenCompose(free -> free
                        ? bucket.create(StoreProbe.KEY, markOf(reason)).thenApply(Optional::isEmpty)
                        : Futures.completed(false));
    }

    /** For a prefix that is known to have had this reservation. */
    public static CompletableFuture<Void> renew(ObjectStore bucket, String reason) {
        return bucket.upload(StoreProbe.KEY, markOf(reason));
    }

    /** Whether the prefix is empty, or has this reservation. */
    public static CompletableFuture<Boolean> isFreeFor(ObjectStore bucket, String reason) {
        return bucket.list("", "", 1)
                .thenCompose(keys -> keys.isEmpty() ? Futures.completed(true) : has(bucket, reason));
    }

    public static CompletableFuture<Boolean> has(ObjectStore bucket, String reason) {
        return bucket.find(StoreProbe.KEY)
                .thenApply(held -> held.filter(bytes -> Arrays.equals(bytes, markOf(reason)))
                        .isPresent());
    }

    private static byte[] markOf(String reason) {
        return (StoreProbe.RESERVED + reason).getBytes(StandardCharsets.UTF_8);
    }
}
