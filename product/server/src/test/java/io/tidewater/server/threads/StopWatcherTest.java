package io.tidewater.server.threads;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StopWatcherTest {
    private long nowMillis;
    private long usedMillis;
    private final StopWatcher watcher = new StopWatcher(() -> nowMillis * 1_000_000, () -> usedMillis * 1_000_000);

    @Test
    void ordinarySleepsAreNoStops() {
        assertThat(stoppedAfter(21, 0)).isZero();
        assertThat(stoppedAfter(28, 0)).isZero();
    }

    @Test
    void gapsInWhichTheProcessDidNotRunAddUp() {
        assertThat(stoppedAfter(70, 2)).isEqualTo(60);
        assertThat(stoppedAfter(110, 0)).isEqualTo(160);
    }

    @Test
    void aGapThatTheProcessFilledWithItsOwnWorkDoesNotCount() {
        assertThat(stoppedAfter(200, 200)).isZero();
        assertThat(stoppedAfter(200, 150)).isEqualTo(50);
    }

    private long stoppedAfter(long gapMillis, long workMillis) {
        nowMillis += gapMillis;
        usedMillis += workMillis;
        return watcher.stopped().toMillis();
    }
}
