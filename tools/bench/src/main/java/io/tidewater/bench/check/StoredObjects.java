package io.tidewater.bench.check;

import io.tidewater.api.time.ThreadScheduler;
import io.tidewater.store.ObjectStore;
import io.tidewater.store.RetryingStore;
import io.tidewater.store.cloud.CloudStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Fetches objects by {@code s3://} location, from whichever buckets the locations name. Thread-safe. */
public final class StoredObjects implements AutoCloseable {
    private final Function<String, CloudStore> opener;
    private final ThreadScheduler timers = new ThreadScheduler("bench-store", Throwable::printStackTrace);
    private final List<CloudStore> opened = new ArrayList<>();
    private final Map<String, ObjectStore> buckets = new HashMap<>();

    /**
     * Opens nothing until it is needed.
     *
     * @param opener opens {@code s3://BUCKET}
     */
    public StoredObjects(Function<String, CloudStore> opener) {
        this.opener = opener;
    }

    byte[] fetch(String location) {
        int slash = location.indexOf('/', "s3://".length());
        return bucket(location.substring(0, slash))
                .get(location.substring(slash + 1))
                .join();
    }

    private synchronized ObjectStore bucket(String url) {
        return buckets.computeIfAbsent(url, _ -> {
            opened.add(opener.apply(url));
            return new RetryingStore(opened.getLast().stripes().getFirst(), timers);
        });
    }

    @Override
    public synchronized void close() {
        opened.forEach(CloudStore::close);
        timers.close();
    }
}
