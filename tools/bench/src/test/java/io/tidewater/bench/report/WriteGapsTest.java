package io.tidewater.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WriteGapsTest {
    private final WriteGaps gaps = new WriteGaps();

    @Test
    void aStallCountsBeyondTheFlushInterval() {
        gaps.add(0, 100);
        gaps.add(1000, 3600);
        gaps.add(2000, 3600);
        gaps.add(3000, 3700);

        assertThat(gaps.longestMicros(1000)).isEqualTo(2500);
    }

    @Test
    void timeInWhichNothingWasDueIsNoGap() {
        gaps.add(0, 100);
        gaps.add(60_000, 60_150);

        assertThat(gaps.longestMicros(1000)).isEqualTo(150);
    }
}
