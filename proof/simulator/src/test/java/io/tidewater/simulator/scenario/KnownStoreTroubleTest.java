package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static io.tidewater.simulator.scenario.Story.uploading;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.tidewater.simulator.lake.ToyLake;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Open bugs in which trouble with a part of the store reaches further, or lasts longer, than it need. */
class KnownStoreTroubleTest {
    @Test
    @ExpectedToFail(
            value = "K31: nothing sweeps again after the last sweep",
            withExceptions = MultipleFailuresError.class)
    void anUploadThatLandsLongAfterItsNodeDiedIsDeleted() {
        var story = new Story();
        story.write(1);
        var late = story.hold(uploading(ToyLake.DATA_SUFFIX));
        var checkpoint = story.client.checkpoint(ORDERS);
        story.untilHit(late);
        late.stopMatching();
        story.restartOwner();
        story.await(checkpoint);
        story.pass(120);
        List<String> live = dataFilesIn(story);

        late.lift();
        story.pass(180);

        assertSoftly(fault -> fault.assertThat(dataFilesIn(story))
                .as("files after 180 retention periods")
                .isEqualTo(live));
    }

    private static List<String> dataFilesIn(Story story) {
        return story.cluster.store().objects().keySet().stream()
                .filter(key -> key.endsWith(ToyLake.DATA_SUFFIX))
                .toList();
    }
}
