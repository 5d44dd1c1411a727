package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarmUpTest {
    @Test
    void playsItsBurstsOnANodeThatAsksForTokensAndLeavesNoPacks(@TempDir Path dir) throws IOException {
        Path tokens = Files.writeString(dir.resolve("tokens"), "node * a-token-for-the-nodes\n");

        long rows = WarmUp.play(Optional.of(tokens), dir.resolve("scratch"), 2);

        assertThat(rows).isEqualTo(100 * 2 * 2 * 40);
        assertThat(dir.resolve("scratch/packs")).isDirectoryNotContaining("glob:**.pack");
    }
}
