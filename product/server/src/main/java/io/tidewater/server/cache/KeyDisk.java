package io.tidewater.server.cache;

import io.tidewater.core.port.PackCache;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The disk for the keys of data files, which few nodes ever need. So it is opened only when asked for. It is apart from the packs' cache,
 * where keys could take the room that a standby needs. Thread-safe.
 */
public final class KeyDisk implements Supplier<PackCache>, AutoCloseable {

    private final Path directory;
    private final LongSupplier capacity;
    private @Nullable DiskPackCache opened;
    private boolean closed;

    public KeyDisk(Path directory, LongSupplier capacity) {
        this.directory = directory;
        this.capacity = capacity;
    }

    /** It blocks. If the disk has trouble, the cache holds nothing. */
    @Override
    public synchronized PackCache get() {
        if (closed) {
            throw new IllegalStateException("the node has stopped");
        }
        try {
            opened = opened == null ? new DiskPackCache(directory, capacity) : opened;
            return opened;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        if (opened != null) {
            opened.close();
        }
    }
}
