package io.tidewater.core.shard.deletion;

import static java.util.stream.Collectors.toMap;

import io.tidewater.api.time.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Measures waiting periods where the store does not tell its time, since any node's clock may be wrong. Runs on the loop. */
final class Ages {
    private final Scheduler loop;
    private Map<String, Long> firstSeenNanos = Map.of();

    Ages(Scheduler loop) {
        this.loop = loop;
    }

    /** Those of the keys that have been in every call for so long. */
    List<String> olderThan(Duration age, List<String> keys) {
        long now = loop.nanoTime();
        Map<String, Long> before = firstSeenNanos;
        firstSeenNanos = keys.stream().distinct().collect(toMap(key -> key, key -> before.getOrDefault(key, now)));
        return keys.stream()
                .filter(key -> now - before.getOrDefault(key, now) >= age.toNanos())
                .toList();
    }
}
