package io.tidewater.blob.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Bytes that have been received but belong to no key yet. Closing discards them, unless a key has taken them. */
public abstract sealed class Content implements AutoCloseable {
    private final long length;
    private final String md5;

    private Content(long length, String md5) {
        this.length = length;
        this.md5 = md5;
    }

    public long length() {
        return length;
    }

    public String md5() {
        return md5;
    }

    @Override
    public void close() throws IOException {}

    /** Waits on the heap to be appended to a segment, where it shares one sync with its neighbours. */
    static final class Small extends Content {
        final byte[] bytes;

        Small(byte[] bytes, String md5) {
            super(bytes.length, md5);
            this.bytes = bytes;
        }
    }

    /** Already synced in a file of its own, so it delays no other write and its space returns when it is deleted. */
    static final class Large extends Content {
        final long file;
        private final Path path;
        volatile boolean taken;

        Large(long file, Path path, long length, String md5) {
            super(length, md5);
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
