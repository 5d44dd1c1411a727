package io.tidewater.server.threads;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OccupancyTest {
    private static final long SECOND = 1_000_000_000;
    private static final int CORES = 2;

    private final Path stat;
    private final Occupancy occupancy;
    private long now = -7 * SECOND;
    private long processNanos;
    private long scanNanos;

    OccupancyTest(@TempDir Path dir) {
        stat = dir.resolve("stat");
        occupancy = new Occupancy(new Occupancy.Meters(CORES, () -> now, () -> processNanos, _ -> scanNanos, stat));
    }

    @Test
    void countsTheAverageCoreWithoutScans() {
        occupancy.leaveOutThisThread();
        pass(10, 8);
        scanNanos = 2 * SECOND;

        assertThat(occupancy.busyNanos(0)).isEqualTo(3 * SECOND);
    }

    @Test
    void timeThatTheHostTookCountsAsBusy() throws IOException {
        Files.writeString(stat, """
                cpu  9 9 9 9 9 9 9 400 9 9
                cpu0 1 1 1 1 1 1 1 100 1 1
                cpu1 8 8 8 8 8 8 8 300 8 8
                intr 5 5 5 5 5 5 5 5000 5 5
                """);
        pass(10, 2);

        assertThat(occupancy.busyNanos(0)).isEqualTo(3 * SECOND);
    }

    @Test
    void eachStretchCountsByItsCpuOrItsConnectionsWhicheverIsFuller() {
        pass(10, 2);
        assertThat(occupancy.busyNanos(0.5)).isEqualTo(3 * SECOND);

        pass(10, 16);
        assertThat(occupancy.busyNanos(0.5)).isEqualTo(11 * SECOND);

        pass(10, 0);
        assertThat(occupancy.busyNanos(1)).isEqualTo(17 * SECOND);
    }

    private void pass(int seconds, int cpuSeconds) {
        now += seconds * SECOND;
        processNanos += cpuSeconds * SECOND;
    }
}
