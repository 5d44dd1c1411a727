package io.tidewater.lake.object;

import io.tidewater.api.bytes.Body;
import io.tidewater.core.port.Lake.Upload;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Function;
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
    private final long memoryBytes;
    private final Shelf inPages = new Shelf();

    /** Manifests, and the smallest data files. They get the memory that pages have not taken. */
    private final Shelf inArrays = new Shelf();

    public RecentFiles(long memoryBytes) {
        this.pages = new FilePages(memoryBytes - memoryBytes / 5);
        this.memoryBytes = memoryBytes;
    }

    /** Where to write the data files that will be added. */
    public FilePages pages() {
        return pages;
    }

    /** The upload must not have ended yet. */
    public synchronized void add(Upload upload) {
        Body body = upload.body();
        if (body instanceof Body.InArray) {
            inArrays.add(upload.key(), body, roomForArrays());
        } else {
            inPages.add(upload.key(), body, roomInPages());
        }
        dropOld();
    }

    synchronized boolean has(String key) {
        return inPages.files.containsKey(key) || inArrays.files.containsKey(key);
    }

    byte @Nullable [] find(String key) {
        return read(key, Body::toArray);
    }

    /** Null also if the file ends before the range does, so that the store gets to say so. */
    byte @Nullable [] findRange(String key, long offset, int length) {
        return read(key, body -> {
            if (offset < 0 || length < 0 || offset + length > body.size()) {
                return null;
            }
            var bytes = new byte[length];
            body.copyTo((int) offset, ByteBuffer.wrap(bytes));
            return bytes;
        });
    }

    private byte @Nullable [] read(String key, Function<Body, byte @Nullable []> copy) {
        Body body;
        synchronized (this) {
            dropOld();
            Kept kept = inPages.files.getOrDefault(key, inArrays.files.get(key));
            if (kept == null) {
                return null;
            }
            body = FilePages.share(kept.body);
        }
        try {
            return copy.apply(body);
        } finally {
            body.release();
        }
    }

    /** The other pages are left for files that are being written, and for the unused ends of pages. */
    private long roomInPages() {
        return memoryBytes / 10 * 7;
    }

    private long roomForArrays() {
        return memoryBytes - pages.sizeBytes();
    }

    private void dropOld() {
        inPages.trim(roomInPages());
        inArrays.trim(roomForArrays());
    }

    /** Files in the order of their age. */
    private static final class Shelf {
        final SequencedMap<String, Kept> files = new LinkedHashMap<>();
        private long bytes;

        void add(String key, Body body, long roomBytes) {
            if (body.size() <= roomBytes && !files.containsKey(key)) {
                files.put(key, new Kept(FilePages.share(body), System.nanoTime()));
                bytes += body.size();
            }
        }

        void trim(long roomBytes) {
            long now = System.nanoTime();
            while (!files.isEmpty()
                    && (bytes > roomBytes || now - files.firstEntry().getValue().sinceNanos > KEEP_NANOS)) {
                Body oldest = files.pollFirstEntry().getValue().body;
                bytes -= oldest.size();
                oldest.release();
            }
        }
    }
}
