package io.tidewater.core.control.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.runtime.ProcessorTime;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class CapacityTest {
    private static final long RATING = Placement.capacityFor(4);

    private final Capacity capacity = new Capacity(4);
    private ProcessorTime time = new ProcessorTime(Duration.ofHours(1), Duration.ofHours(9));

    CapacityTest() {
        capacity.watch(() -> time);
    }

    @Test
    void followsWhatTheHostGivesDownAndUpAgain() {
        pass(30, 250, 250);
        assertThat(capacity.load()).isEqualTo(RATING / 2);

        pass(60, 250, 0);
        assertThat(capacity.load()).isEqualTo(RATING);
    }

    @Test
    void neitherThePastNorASmallOrBriefLossChangesIt() {
        for (int minute = 0; minute < 10; minute++) {
            pass(59, 250, 25);
            pass(1, 500, 500);
            assertThat(capacity.load()).isEqualTo(RATING);
        }
    }

    @Test
    void aHostThatWithholdsAThirdByFitsDoesNotChangeIt() {
        for (int fit = 0; fit < 10; fit++) {
            pass(20, 400, 200);
            assertThat(capacity.load()).isEqualTo(RATING);
            pass(20, 400, 0);
        }
    }

    @Test
    void aStarvedNodeDoesNotPassForASoundOneByRestingForAMinute() {
        pass(30, 250, 250);
        pass(60, 20, 0);

        assertThat(capacity.load()).isEqualTo(RATING / 2);
    }

    private void pass(int seconds, int workedMillis, int withheldMillis) {
        for (int second = 0; second < seconds; second++) {
            time = new ProcessorTime(
                    time.worked().plusMillis(workedMillis), time.withheld().plusMillis(withheldMillis));
            capacity.measure();
        }
    }
}
