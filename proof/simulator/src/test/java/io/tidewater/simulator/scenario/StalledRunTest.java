package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidewater.simulator.cluster.Ending;
import io.tidewater.simulator.cluster.Stall;
import io.tidewater.simulator.world.Fate;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A run that stalls still has its rows audited. */
class StalledRunTest {
    private final Story story = new Story();

    private final Ending ending = new Ending(story.cluster);

    @Test
    void theStallIsReportedIfTheRowsAreWhole() {
        assertThat(ending.auditAfter(stallACheckpoint()))
                .hasMessageStartingWith("EverythingFinishes: a checkpoint has not finished")
                .hasMessageEndingWith("its rows passed the audit");
    }

    @Test
    void aLossIsReportedAheadOfTheStall() {
        Stall stall = stallACheckpoint();
        String file = story.tablet(0).home().base().metadataKey();
        story.cluster.store().direct().delete(List.of(file));

        assertThat(ending.auditAfter(stall))
                .hasMessageContaining(file)
                .hasMessageContaining("found after a stall: EverythingFinishes");
    }

    private Stall stallACheckpoint() {
        story.write(1);
        story.checkpoint();
        story.write(1);
        story.when(Story.uploading(".metadata"), Fate.FAILS);
        return catchThrowableOfType(
                Stall.class, () -> ending.await("a checkpoint", story.client.checkpoint(Story.ORDERS)));
    }
}
