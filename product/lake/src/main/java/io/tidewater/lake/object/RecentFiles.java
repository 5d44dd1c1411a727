package io.tidewater.lake.object;

import io.tidewater.core.port.Lake.Upload;
import io.tidewater.store.Body;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The data files and manifests that this node has just made, since a job that checkpoints a table often reads it next.
 * A key only ever has one content, so nothing here goes stale. The oldest go first. Thread-safe.
 */
public final class RecentFiles {
    /** Outlasts a burst. */
    private static final long KEEP_NANOS = Duration.ofSeconds(5).toNanos();

    private record Kept(Body body, long sinceNanos) {}

    private final FilePages pages;
    private final long mostBytes;
    private final SequencedMap<String, Kept> files = new LinkedHashMap<>();
    private long bytes;

    /** An eighth of the memory is left for files that are being written, and for the unused ends of pages. */
    public RecentFiles(long memoryBytes) {
        this.pages = new FilePages(memoryBytes);
        this.mostBytes = memoryBytes - memoryBytes / 8;
    }

    /** Where to write the data files that will be added. */
    public FilePages pages() {
        return pages;
    }

    /** The upload must not have ended yet. */
    public synchronized void add(Upload upload) {
        if (upload.body().size() <= mostBytes && !files.containsKey(upload.key())) {
            files.put(upload.key(), new Kept(FilePages.share(upload.body()), System.nanoTime()));
            bytes += upload.body().size();
        }
        dropOld();
    }

    byte @Nullable [] find(String key) {
        Body body;
        synchronized (this) {
            dropOld();
            Kept kept = files.get(key);
            if (kept == null) {
                return null;
            }
            body = FilePages.share(kept.body);
        }
        try {
            return body.toArray();
        } finally {
            body.release();
        }
    }

    private void dropOld() {
        long now = System.nanoTime();
        while (!files.isEmpty()
                && (bytes > mostBytes || now - files.firstEntry().getValue().sinceNanos > KEEP_NANOS)) {
            Body oldest = files.pollFirstEntry().getValue().body;
            bytes -= oldest.size();
            oldest.release();
        }
    }
}
