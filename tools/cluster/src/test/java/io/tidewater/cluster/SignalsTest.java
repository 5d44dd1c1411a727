package io.tidewater.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class SignalsTest {
    @Test
    void oneShellStopsAndContinuesAProcessAgainAndAgain(@TempDir Path dir) throws Exception {
        var sleeper = new Member("sleeper", 0, dir, List.of("sh", "-c", "exec sleep 600"), Map.of());
        sleeper.start();
        try (var signals = new Signals()) {
            for (int turn = 0; turn < 3; turn++) {
                signals.pause(List.of(sleeper));
                awaitState(sleeper, "(stopped)");
                signals.resume(List.of(sleeper));
                awaitState(sleeper, "(sleeping)");
            }
        } finally {
            sleeper.kill();
        }
    }

    private static void awaitState(Member member, String state) throws Exception {
        Path status = Path.of("/proc/" + member.pid().orElseThrow() + "/status");
        for (int looks = 0; looks < 6000 && !Files.readString(status).contains(state); looks++) {
            Thread.sleep(10);
        }
        assertThat(Files.readString(status)).contains(state);
    }
}
