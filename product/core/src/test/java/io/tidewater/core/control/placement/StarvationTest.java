package io.tidewater.core.control.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.runtime.ProcessorTime;
import io.tidewater.core.runtime.Settings;
import io.tidewater.core.runtime.Timing;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class StarvationTest {
    private final Starvation starvation =
            new Starvation(new Timing(Settings.defaults().failureTimeout()), 0);
    private ProcessorTime time = new ProcessorTime(Duration.ofHours(1), Duration.ofHours(9), Duration.ZERO);
    private long nowNanos;

    StarvationTest() {
        starvation.watch(() -> time);
        pass(10, 100, 50, 0, 0);
    }

    @Test
    void aHostThatWithholdsHalfStarvesTheNodeWithinASecondAndOnlyWhileItLasts() {
        pass(10, 100, 30, 30, 0);
        assertThat(starvation.isStarved()).isTrue();

        pass(10, 100, 30, 0, 0);
        assertThat(starvation.wasStarvedLately()).isFalse();
    }

    @Test
    void whatABusyHostWithholdsFromEveryGuestIsNoStarvation() {
        pass(100, 100, 40, 20, 20);

        assertThat(starvation.isStarved()).isFalse();
    }

    @Test
    void anIdleMachinesFiguresAreIgnored() {
        pass(100, 100, 0, 1, 0);

        assertThat(starvation.withheld().highPercent()).isZero();
    }

    @Test
    void aNearlyIdleMachineThatIsSlowToWakeIsNotStarved() {
        pass(100, 100, 5, 5, 0);

        assertThat(starvation.isStarved()).isFalse();
        assertThat(starvation.withheld().highPercent()).isEqualTo(50);
    }

    @Test
    void oneLongPauseIsNoStarvationButSeveralAre() {
        pass(1, 5_000, 0, 0, 5_000);
        pass(2, 100, 50, 0, 0);
        assertThat(starvation.isStarved()).isFalse();

        pass(1, 700, 0, 0, 700);
        assertThat(starvation.isStarved()).isTrue();
    }

    /** The other arguments are the milliseconds of each tick. */
    private void pass(int ticks, long length, long worked, long withheld, long stopped) {
        for (int tick = 0; tick < ticks; tick++) {
            time = new ProcessorTime(
                    time.worked().plusMillis(worked),
                    time.withheld().plusMillis(withheld),
                    time.stopped().plusMillis(stopped));
            nowNanos += Duration.ofMillis(length).toNanos();
            starvation.tick(nowNanos);
        }
    }
}
