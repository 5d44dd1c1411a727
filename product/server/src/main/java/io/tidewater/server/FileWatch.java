package io.tidewater.server;

import io.tidewater.api.error.TidewaterException;
import io.tidewater.server.settings.ServerSettings;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells of small files whose text has changed. It compares the text, since a mounted secret changes by a swap of links, which
 * neither times nor the system's notices show reliably.
 */
final class FileWatch implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FileWatch.class);

    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("file-watch").factory());

    /**
     * @param inUse the files' texts as they were last read
     * @param apply takes the texts in use and the new ones, or throws and changes nothing
     */
    void follow(List<Path> files, List<String> inUse, BiConsumer<List<String>, List<String>> apply) {
        var _ = thread.scheduleWithFixedDelay(new Group(files, inUse, apply)::look, 1, 1, TimeUnit.SECONDS);
    }

    @Override
    public void close() {
        thread.close();
    }

    static final class Group {
        private final List<Path> files;
        private final BiConsumer<List<String>, List<String>> apply;
        private List<String> inUse;
        private List<String> lastSeen;
        private @Nullable String complaint;

        Group(List<Path> files, List<String> inUse, BiConsumer<List<String>, List<String>> apply) {
            this.files = files;
            this.apply = apply;
            this.inUse = inUse;
            this.lastSeen = inUse;
        }

        /** A text counts once two looks in a row have found it, so that a file is not taken while it is being written. */
        void look() {
            try {
                List<String> texts =
                        files.stream().map(ServerSettings::readText).toList();
                boolean settled = texts.equals(lastSeen);
                lastSeen = texts;
                if (settled && !texts.equals(inUse)) {
                    apply.accept(inUse, texts);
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
    }
}
