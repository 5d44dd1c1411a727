package io.tidewater.server.settings;

import java.io.File;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Supplier;

/** The sizes that follow from the machine when they are not set. */
final class Sizing {
    private Sizing() {}

    /** Its value in bytes, if the setting is one of them. */
    static Optional<Long> of(String key, long heapBytes, Supplier<Path> cacheDirectory) {
        return Optional.ofNullable(
                switch (key) {
                    case "row-memory" -> heapBytes / 5;
                    case "request-memory", "metadata-memory" -> heapBytes / 32;
                    case "cache-size" -> freeBytesAt(cacheDirectory.get()) / 2;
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
