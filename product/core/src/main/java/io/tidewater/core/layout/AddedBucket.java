package io.tidewater.core.layout;

import io.tidewater.api.time.Futures;
import io.tidewater.store.ObjectStore;
import java.util.concurrent.CompletableFuture;

/** A bucket that a running cluster was given, for tables' files. Each takes the next number, and stays for ever. */
public record AddedBucket(String url) {
    public static String keyOf(int number) {
        return "buckets/" + number;
    }

    /** Tells the store of every bucket that had been added before this call. */
    public static CompletableFuture<Void> learnAll(ObjectStore store) {
        int next = store.buckets().known();
        String key = keyOf(next);
        return store.find(key).thenCompose(found -> {
            if (found.isEmpty()) {
                return Futures.done();
            }
            store.buckets().add(next, Envelope.CLUSTER.read(key, found.get(), AddedBucket.class).url);
            return learnAll(store);
        });
    }

    /** Safe to repeat, and beside another addition. */
    public CompletableFuture<Void> addTo(ObjectStore store) {
        return learnAll(store).thenCompose(_ -> {
            int next = store.buckets().known();
            return store.buckets().added().contains(url)
                    ? Futures.done()
                    : store.create(keyOf(next), Envelope.CLUSTER.write(this)).thenCompose(_ -> addTo(store));
        });
    }
}
