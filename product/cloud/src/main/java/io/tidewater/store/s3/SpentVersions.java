package io.tidewater.store.s3;

import io.tidewater.store.http.Answer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import org.slf4j.LoggerFactory;

/**
 * Deletes the versions that this process's overwrites leave in a versioned bucket. A heartbeat would leave 28,800 a day, and some
 * stores take no write to a key that has 10,000. Thread-safe.
 */
final class SpentVersions {
    private final BiFunction<String, String, CompletableFuture<Answer>> deleteVersion;
    private final Map<String, Set<String>> stored = new ConcurrentHashMap<>();
    private final AtomicBoolean denied = new AtomicBoolean();

    /** @param deleteVersion takes a key and a version's id */
    SpentVersions(BiFunction<String, String, CompletableFuture<Answer>> deleteVersion) {
        this.deleteVersion = deleteVersion;
    }

    /** What a write that is sent now is sure to replace. One that overlaps it may turn out to be the newer. */
    List<String> soFar(String key) {
        return List.copyOf(stored.getOrDefault(key, Set.of()));
    }

    void replace(String key, List<String> earlier, Answer toWrite) {
        // While versioning is suspended, every write has this one id.
        String version = toWrite.headers().get("x-amz-version-id", "null");
        if (version.equals("null") || earlier.contains(version) || denied.get()) {
            return;
        }
        Set<String> known = stored.computeIfAbsent(key, _ -> ConcurrentHashMap.newKeySet());
        known.add(version);
        for (String spent : earlier) {
            if (known.remove(spent)) {
                deleteVersion.apply(key, spent).thenAccept(this::stopIfDenied);
            }
        }
    }

    private void stopIfDenied(Answer answer) {
        if (answer.status() == 403 && answer.millisToSignBy().isEmpty() && !denied.getAndSet(true)) {
            LoggerFactory.getLogger(SpentVersions.class)
                    .warn(
                            "Old heartbeats will pile up in this versioned bucket: allow s3:DeleteObjectVersion for them");
        }
    }
}
