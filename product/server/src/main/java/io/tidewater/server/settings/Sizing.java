package io.tidewater.server.settings;

import java.io.File;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Supplier;

/** The sizes that follow from the machine when they are not set. */
final class Sizing {
    /** A node of the reference load packs at half of this, which is just over a pack interval's rows. */
    private static final long REFERENCE_ROW_BYTES = 2L << 30;

    /** The rest of the default heap: room for the other budgets when all are full, and for the collector. */
    private static final long BESIDE_ROWS_BYTES = 4608L << 20;

    private Sizing() {}

    /** Its value in bytes, if the setting is one of them. */
    static Optional<Long> of(String key, long heapBytes, Supplier<Path> cacheDirectory) {
        return Optional.ofNullable(
                switch (key) {
                    case "row-memory" ->
                        Math.max(heapBytes / 5, Math.min(REFERENCE_ROW_BYTES, heapBytes - BESIDE_ROWS_BYTES));
                    case "request-memory", "metadata-memory" -> heapBytes / 32;
                    case "cache-size" -> Math.max(1, freeBytesAt(cacheDirectory.get()) / 2);
                    default -> null;
                });
    }

    /** The directory need not exist yet. */
    private static long freeBytesAt(Path directory) {
        File existing = directory.toAbsolutePath().toFile();
        while (!existing.exists() && existing.getParentFile() != null) {
            existing = existing.getParentFile();
        }
        return existing.getUsableSpace();
    }
}
