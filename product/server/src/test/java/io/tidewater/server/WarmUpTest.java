package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class WarmUpTest {
    @Test
    void aRestartedNodeFirstWorksOffItsBacklogThoughItHasLulls() throws InterruptedException {
        var looks = new AtomicInteger();

        WarmUp.awaitTurn(() -> 30_000, () -> looks.incrementAndGet() <= 20 && looks.get() % 4 == 0, Duration.ZERO);

        assertThat(looks).hasValueGreaterThan(20);
    }

    @Test
    @Timeout(10)
    void aNodeOfANewClusterWaitsOnlyForTheTablets() throws InterruptedException {
        var tablets = new AtomicInteger();

        WarmUp.awaitTurn(() -> tablets.getAndAdd(100), () -> true, Duration.ofMillis(1));

        assertThat(tablets).hasValueGreaterThan(1000);
    }

    @Test
    void playsItsBurstsOnANodeThatAsksForTokensAndLeavesNoPacks(@TempDir Path dir) throws IOException {
        Path tokens = Files.writeString(dir.resolve("tokens"), "node * a-token-for-the-nodes\n");

        long rows = WarmUp.play(Optional.of(tokens), dir.resolve("scratch"), 2);

        assertThat(rows).isEqualTo(100 * 2 * 2 * 40);
        assertThat(dir.resolve("scratch/packs")).isDirectoryNotContaining("glob:**.pack");
    }
}
