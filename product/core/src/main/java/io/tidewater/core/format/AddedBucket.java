package io.tidewater.core.format;

import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.store.Buckets;
import io.tidewater.store.ObjectStore;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A bucket that a running cluster was given, for logs and tables' files. Each takes the next number, and stays for ever. */
public record AddedBucket(String url) {
    private static final Logger LOG = LoggerFactory.getLogger(AddedBucket.class);

    public static String keyOf(int number) {
        return "buckets/" + number;
    }

    /** Tells the store of every bucket that had been added before this call. */
    public static CompletableFuture<Void> learnAll(ObjectStore store) {
        return learnFrom("", store);
    }

    /** The same, but only if the key is in a bucket that the store has not heard of. */
    public static CompletableFuture<Void> learnFor(String key, ObjectStore store) {
        return store.buckets().numberOf(key).isPresent() ? Futures.done() : learnAll(store);
    }

    static CompletableFuture<Void> learnFrom(String folder, ObjectStore store) {
        int next = store.buckets().known();
        String key = folder + keyOf(next);
        return store.find(key).thenCompose(found -> {
            if (found.isEmpty()) {
                return Futures.done();
            }
            store.buckets().add(next, Envelope.CLUSTER.read(key, found.get(), AddedBucket.class).url);
            return learnFrom(folder, store);
        });
    }

    /** Lets new files go to the added buckets that the store knows of, up to the first that fails a trial. Never fails. */
    public static CompletableFuture<Void> useKnown(ObjectStore store) {
        Buckets buckets = store.buckets();
        CompletableFuture<Void> done = Futures.done();
        for (int number = buckets.inUse(); number < buckets.known(); number++) {
            int next = number;
            CompletableFuture<Void> trial = store.probe(next);
            done = done.thenCompose(_ -> trial).thenRun(() -> {
                buckets.use(next + 1);
                LOG.info("tables' files now go to {} buckets", next + 1);
            });
        }
        return done.exceptionally(failure -> {
            LOG.warn(
                    "this node cannot use an added bucket: {}",
                    TidewaterException.from(failure).getMessage());
            return null;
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
