package io.tidewater.blob.disk;

import java.util.concurrent.atomic.AtomicBoolean;

/** Bytes that have been written to a file but belong to no key yet. Closing discards them, unless a key has taken them. */
public final class Content implements AutoCloseable {
    private final DataFiles files;
    private final long file;
    private final long offset;
    private final long length;
    private final String tag;
    private final AtomicBoolean closed = new AtomicBoolean();

    Content(DataFiles files, long file, long offset, long length, String tag) {
        this.files = files;
        this.file = file;
        this.offset = offset;
        this.length = length;
        this.tag = tag;
    }

    public long length() {
        return length;
    }

    /** For the ETag: the MD5 in hex, or as many random digits if the bytes were received without hashing. */
    public String tag() {
        return tag;
    }

    StoredObject storedAt(long modifiedMillis) {
        return new StoredObject(file, offset, length, tag, modifiedMillis);
    }

    @Override
    public void close() {
        if (!closed.getAndSet(true)) {
            files.release(storedAt(0));
        }
    }
}
