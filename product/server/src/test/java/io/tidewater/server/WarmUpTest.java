package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.format.SavedStatus;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarmUpTest {
    @TempDir
    Path dir;

    @Test
    void practisesThroughTwoNodesWithTlsAndLeavesNoPacks() {
        long rows;
        try (var cluster = new ScratchCluster(dir, true)) {
            rows = new PracticeBursts(cluster).play(2, Duration.ZERO, () -> false);
        }

        assertThat(rows).isEqualTo(100 * 2 * 4 * 20);
        assertThat(dir.resolve("node-1/packs")).isDirectoryNotContaining("glob:**.pack");
    }

    @Test
    void aNodeOfASmallQuietClusterJoinsAtOnce() {
        var owners = ShardOwnersTest.watch(() -> List.of(ShardOwnersTest.node("b", 1, 999, 1, "000")), () -> 0);

        assertThat(new WarmUp(dir, false).beforeJoining("a", owners)).isFalse();
        assertThat(dir).isEmptyDirectory();
    }

    @Test
    void aNodeStopsWarmingUpWhenAnotherFallsSilent() throws InterruptedException {
        List<SavedStatus> unchanging = List.of(ShardOwnersTest.node("b", 1, 1000, 1, "000"));
        var minutes = new AtomicInteger();
        var owners = ShardOwnersTest.watch(() -> unchanging, () -> minutes.getAndIncrement() * 60_000_000_000L);
        Set<Thread> ofOtherTests = Thread.getAllStackTraces().keySet();

        try (var warmUp = new WarmUp(dir, false)) {
            assertThat(warmUp.beforeJoining("a", owners)).isFalse();
        }

        for (Thread thread : Thread.getAllStackTraces().keySet()) {
            if (thread.getName().equals("warm-up") && !ofOtherTests.contains(thread)) {
                thread.join();
            }
        }
        assertThat(dir).isNotEmptyDirectory();
    }
}
