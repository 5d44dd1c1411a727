package io.tidewater.bench;

import io.tidewater.cluster.Directories;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Holds a run's bucket, node disks and logs, which come to gigabytes. */
record RunDirectory(Path path, boolean kept) {
    /** @param keep absent for a temporary directory */
    static RunDirectory create(@Nullable Path keep) throws IOException {
        if (keep == null) {
            return new RunDirectory(Files.createTempDirectory("tidewater-bench-"), false);
        }
        var dir = new RunDirectory(Files.createDirectories(keep.toAbsolutePath()), true);
        if (!dir.entries().isEmpty()) {
            throw Bench.refusal(keep + " is not empty, and a run needs a bucket of its own");
        }
        return dir;
    }

    /** Deletes what was not asked for. True if anything is left. */
    boolean clear(boolean saveLogs) {
        if (kept) {
            return true;
        }
        List<Path> entries = entries();
        List<Path> spent = entries.stream()
                .filter(entry -> !(saveLogs && entry.toString().endsWith(".log")))
                .toList();
        boolean anyLeft = spent.size() < entries.size();
        (anyLeft ? spent : List.of(path)).forEach(Directories::delete);
        return anyLeft;
    }

    private List<Path> entries() {
        try (Stream<Path> entries = Files.list(path)) {
            return entries.toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
