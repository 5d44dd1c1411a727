package io.tidewater.store;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;

/** A bucket on the heap that answers at once. Tests and the simulator wrap it to add delays and faults. */
public final class MemoryBucket implements Bucket {
    private static final int PAGE_KEYS = 1000;

    private final NavigableMap<String, byte[]> objects = new ConcurrentSkipListMap<>();
    private final String url;

    public MemoryBucket() {
        this("s3://memory");
    }

    /** Stands in for the store at {@code url}, which Iceberg metadata that is copied from there names. */
    public MemoryBucket(String url) {
        this.url = url;
    }

    /** A live, read-only view of what is stored. */
    public NavigableMap<String, byte[]> objects() {
        return Collections.unmodifiableNavigableMap(objects);
    }

    @Override
    public CompletableFuture<Void> put(String key, byte[] bytes) {
        objects.put(key, bytes.clone());
        return completedFuture(null);
    }

    @Override
    public CompletableFuture<Boolean> putIfAbsent(String key, byte[] bytes) {
        return completedFuture(objects.putIfAbsent(key, bytes.clone()) == null);
    }

    @Override
    public CompletableFuture<Optional<byte[]>> get(String key) {
        return getRange(key, 0, Integer.MAX_VALUE);
    }

    @Override
    public CompletableFuture<Optional<byte[]>> getRange(String key, long offset, int length) {
        return completedFuture(Optional.ofNullable(objects.get(key))
                .map(bytes -> Arrays.copyOfRange(
                        bytes, Math.clamp(offset, 0, bytes.length), Math.clamp(offset + length, 0, bytes.length))));
    }

    @Override
    public CompletableFuture<Page> list(String prefix, String startAfter) {
        var rest =
                startAfter.compareTo(prefix) < 0 ? objects.tailMap(prefix, true) : objects.tailMap(startAfter, false);
        List<String> keys = rest.keySet().stream()
                .takeWhile(key -> key.startsWith(prefix))
                .limit(PAGE_KEYS + 1)
                .toList();
        boolean more = keys.size() > PAGE_KEYS;
        return completedFuture(
                more
                        ? new Page(keys.subList(0, PAGE_KEYS), () -> list(prefix, keys.get(PAGE_KEYS - 1)))
                        : new Page(keys, null));
    }

    @Override
    public CompletableFuture<Void> delete(List<String> keys) {
        keys.forEach(objects::remove);
        return completedFuture(null);
    }

    @Override
    public String locationOf(String key) {
        return url + "/" + key;
    }
}
