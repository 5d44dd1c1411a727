package io.tidewater.server;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Editors and installers often remove a file and write a new one under its name, which is no more atomic than overwriting it. */
@EnabledOnOs(OS.LINUX)
class FileWatchTest {
    private final List<String> taken = new ArrayList<>();
    private Path file;
    private FileWatch.Group group;

    @BeforeEach
    void followAFileAndRemoveIt(@TempDir Path folder) throws IOException {
        file = Files.writeString(folder.resolve("tokens"), "old\n");
        group = new FileWatch.Group(List.of(file), List.of("old\n"), taken::addAll);
        Files.move(file, folder.resolve("tokens.old"));
    }

    @Test
    void aNewFileIsTakenOnlyOnceItsWriterHasClosedIt() throws IOException {
        try (Writer writer = Files.newBufferedWriter(file)) {
            writer.append("first\n").flush();
            assertThat(takenAfterLooking()).isEmpty();
            writer.append("second\n");
        }

        assertThat(takenAfterLooking()).containsExactly("first\nsecond\n");
    }

    @Test
    void oneThatEndsWithinALineIsTakenOnlyIfItWasRenamedIntoPlace() throws IOException {
        Files.writeString(file, "cut sho");
        assertThat(takenAfterLooking()).isEmpty();

        Files.move(Files.writeString(file.resolveSibling("next"), "whole"), file, ATOMIC_MOVE);

        assertThat(takenAfterLooking()).containsExactly("whole");
    }

    @Test
    void writesToItsNeighboursDoNotCount() throws IOException {
        Files.createSymbolicLink(file, Files.writeString(file.resolveSibling("target"), "linked"));
        try (Writer log = Files.newBufferedWriter(file.resolveSibling("tokens.log"))) {
            log.append("unfinished").flush();

            assertThat(takenAfterLooking()).containsExactly("linked");
        }
    }

    private List<String> takenAfterLooking() {
        group.look();
        group.look();
        return taken;
    }
}
