package io.tidewater.blob.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Bytes that have been received but belong to no key yet. Closing discards them, unless a key has taken them. */
public abstract sealed class Content implements AutoCloseable {
    private final long length;
    private final String tag;

    private Content(long length, String tag) {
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

    @Override
    public void close() throws IOException {}

    /** Waits on the heap to be appended to a segment, where it shares one sync with its neighbours. */
    static final class Small extends Content {
        final byte[] bytes;

        Small(byte[] bytes, String tag) {
            super(bytes.length, tag);
            this.bytes = bytes;
        }
    }

    /** Already synced in a file of its own, so it delays no other write and its space returns when it is deleted. */
    static final class Large extends Content {
        final long file;
        private final Path path;
        volatile boolean taken;

        Large(long file, Path path, long length, String tag) {
            super(length, tag);
            this.file = file;
            this.path = path;
        }

        @Override
        public void close() throws IOException {
            if (!taken) {
                Files.deleteIfExists(path);
            }
        }
    }
}
