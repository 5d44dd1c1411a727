package io.tidewater.lake.object;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import io.tidewater.core.port.Lake.Upload;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The data files and manifests that this node has just made, since a job that checkpoints a table often reads it next.
 * A key only ever has one content, so nothing here goes stale. Thread-safe.
 */
public final class RecentFiles {
    /** Outlasts a burst. Kept longer, every background merge would be copied into the old generation. */
    private static final Duration KEEP = Duration.ofSeconds(5);

    private final Cache<String, byte[]> files;

    public RecentFiles(long maxBytes) {
        files = Caffeine.newBuilder()
                .executor(Runnable::run)
                .scheduler(Scheduler.systemScheduler())
                .maximumWeight(maxBytes)
                .weigher((String _, byte[] bytes) -> bytes.length)
                .expireAfterWrite(KEEP)
                .build();
    }

    public void add(Upload upload) {
        files.put(upload.key(), upload.bytes());
    }

    byte @Nullable [] find(String key) {
        return files.getIfPresent(key);
    }
}
