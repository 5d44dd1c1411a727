package io.tidewater.core.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;

class CapacityTest {
    private long nowNanos;
    private long busyNanos;
    private final Capacity capacity = new Capacity(() -> busyNanos, 0);

    @Test
    void aQuarterOfTheCoresMeansFourTimesTheLoadWhateverBurstsAndChangesOfLoadTook() {
        run(30, 50_000_000, 0.25, true);
        run(10, 50_000_000, 1, false);
        for (int second = 1; second <= 5; second++) {
            run(1, 50_000_000 + second * 10_000_000, 0.5, true);
        }

        assertThat(capacity.estimate()).isCloseTo(200_000_000L, withinPercentage(1));
    }

    @Test
    void aNodeThatHasNotBeenBusyForLongHasNoEstimate() {
        run(100, 100_000, 0.1, true);
        run(5, 50_000_000, 0.25, true);

        assertThat(capacity.estimate()).isNull();
    }

    private void run(int seconds, long load, double shareOfCores, boolean typical) {
        for (int second = 0; second < seconds; second++) {
            nowNanos += 1_000_000_000;
            busyNanos += (long) (shareOfCores * 1e9);
            capacity.observe(nowNanos, load, typical);
        }
    }
}
