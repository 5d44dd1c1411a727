package io.tidewater.server.threads;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

/** Tasks of 10 ms, one after another, on a clock that counts milliseconds. */
class FloorTest {
    private long millis;
    private long usedMillis;
    private long raisedMillis;
    private int slowdown = 1;

    private boolean isRaised;
    private final Executor normal = task -> {
        isRaised = true;
        task.run();
        isRaised = false;
    };
    private final Floor floor =
            new Floor(Runnable::run, normal, () -> millis * 1_000_000, () -> usedMillis * 1_000_000);

    @Test
    void workThatStarvesGetsAFifthOfACore() {
        slowdown = 50;
        runFor(20_000);
        raisedMillis = 0;

        runFor(100_000);

        assertThat(raisedMillis).isBetween(18_000L, 21_000L);
    }

    @Test
    void aBurstOfFiveSecondsHasTheCoresToItself() {
        runFor(10_000);
        slowdown = 50;
        runFor(5_000);
        slowdown = 1;
        runFor(10_000);

        assertThat(raisedMillis).isZero();
    }

    private void runFor(long duration) {
        for (long end = millis + duration; millis < end; ) {
            floor.execute(() -> {
                usedMillis += 10;
                raisedMillis += isRaised ? 10 : 0;
                millis += isRaised ? 10 : 10L * slowdown;
            });
        }
    }
}
