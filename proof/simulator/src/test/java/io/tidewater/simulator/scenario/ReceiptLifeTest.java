package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A receipt's files last until its time, whichever clock gave it and whichever deletes them. */
class ReceiptLifeTest {
    @AutoClose
    final Story story = new Story(Story.hasty().retention(Duration.ofSeconds(20)), 1);

    @Test
    void aClockThatJumpsAheadDeletesNothingEarly() {
        String version = checkpoint();
        checkpoint();
        story.pass(2);

        setClocks(Duration.ofMinutes(10));
        story.pass(5);

        assertThat(story.cluster.store().objects().keySet()).contains(version);
    }

    @Test
    void aClockThatIsBehindKeepsWhatAnEarlierOwnerPromised() {
        String version = checkpoint();
        setClocks(Duration.ofMinutes(-10));
        story.restartOwner();
        checkpoint();
        story.pass(2);

        setClocks(Duration.ZERO);
        story.pass(3);

        assertThat(story.cluster.store().objects().keySet()).contains(version);
    }

    private String checkpoint() {
        story.write(1);
        story.checkpoint();
        return story.tablet(0).home().base().metadataKey();
    }

    private void setClocks(Duration error) {
        story.cluster.machines().forEach(machine -> machine.setClockError(error));
    }
}
