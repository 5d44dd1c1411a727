package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.runtime.TakeoverPhase;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class TakeoverPhasesTest {
    @AutoClose
    private final Story story = new Story();

    @Test
    void aSlowClaimIsCountedInItsOwnPhase() {
        var claim = story.hold(story.logging(LogRecord.Claim.class));
        story.owner().kill();
        story.untilHit(claim);
        story.pass(1);
        claim.lift();
        story.write(1);

        for (TakeoverPhase phase : TakeoverPhase.values()) {
            Duration spent = story.owner().timeIn(phase);
            assertThat(spent.toSeconds()).as(phase.label()).isEqualTo(phase == TakeoverPhase.CLAIM ? 1 : 0);
        }
        assertThat(story.owner().timeIn(TakeoverPhase.CONFIRM)).isPositive();
    }
}
