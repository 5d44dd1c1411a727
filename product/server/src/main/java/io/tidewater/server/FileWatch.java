package io.tidewater.server;

import io.tidewater.api.error.TidewaterException;
import io.tidewater.server.settings.ServerSettings;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells of small files whose text has changed, once they are completely written. It compares the text, since a mounted secret
 * changes by a swap of links, which neither times nor the system's notices show reliably.
 */
final class FileWatch implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FileWatch.class);

    private final List<Group> groups = new ArrayList<>();
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("file-watch").factory());

    /**
     * @param inUse the files' texts as they were last read
     * @param apply takes the new texts, or throws and changes nothing
     */
    void follow(List<Path> files, List<String> inUse, Consumer<List<String>> apply) {
        var group = new Group(files, inUse, apply);
        groups.add(group);
        var _ = thread.scheduleWithFixedDelay(group::look, 1, 1, TimeUnit.SECONDS);
    }

    @Override
    public void close() {
        thread.close();
        groups.forEach(group -> group.writes.forEach(FileWrites::close));
    }

    static final class Group {
        private final List<Path> files;
        private final List<FileWrites> writes;
        private final Consumer<List<String>> apply;
        private List<String> inUse;
        private List<String> lastSeen;
        private @Nullable String complaint;

        Group(List<Path> files, List<String> inUse, Consumer<List<String>> apply) {
            this.files = files;
            this.writes = files.stream().map(FileWrites::new).toList();
            this.apply = apply;
            this.inUse = inUse;
            this.lastSeen = inUse;
        }

        /** A text counts once two looks in a row have found it, so that files which are replaced together are taken together. */
        void look() {
            try {
                // In the other order, a writer could finish between the two, and half of its text would pass for the
                // whole.
                List<FileWrites.State> states =
                        writes.stream().map(FileWrites::state).toList();
                List<String> texts =
                        files.stream().map(ServerSettings::readText).toList();
                boolean settled = texts.equals(lastSeen);
                lastSeen = texts;
                if (settled && !texts.equals(inUse)) {
                    for (int i = 0; i < files.size(); i++) {
                        requireWhole(files.get(i), texts.get(i), states.get(i));
                    }
                    apply.accept(texts);
                    inUse = texts;
                    LOG.info("Reloaded {}", files);
                }
                complaint = null;
            } catch (RuntimeException e) {
                String why = String.valueOf(TidewaterException.from(e).getMessage());
                if (!why.equals(complaint)) {
                    LOG.warn("Cannot reload {}, so what was read before stays in use: {}", files, why);
                }
                complaint = why;
            }
        }

        /** A writer that died has closed its file too. Only a file that was renamed into place is known to be finished. */
        private static void requireWhole(Path file, String text, FileWrites.State state) {
            if (state == FileWrites.State.BEING_WRITTEN) {
                throw ServerSettings.invalid(file + " is still being written");
            }
            if (state == FileWrites.State.OVERWRITTEN && !text.endsWith("\n")) {
                throw ServerSettings.invalid(file + " was overwritten and ends within a line: end its last line");
            }
        }
    }
}
