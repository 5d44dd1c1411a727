package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static io.tidewater.simulator.scenario.Story.uploading;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.lake.ToyLake;
import io.tidewater.simulator.world.Fate;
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

    @Test
    @ExpectedToFail(
            value = "A log leaves a bucket by a link in that bucket",
            withExceptions = MultipleFailuresError.class)
    void aLogLeavesABucketThatIsDown() {
        var story = new Story();
        Client.Writer writer = story.open("job");
        story.await(writer.append(1));
        int bucket = story.cluster.store().bucketOf(story.manifest().folder().log());
        story.when(request -> story.cluster.store().bucketOf(request.key()) == bucket, Fate.FAILS);

        var written = writer.append(1);
        story.pass(120);

        assertSoftly(fault -> fault.assertThat(written).isCompleted());
    }

    private static List<String> dataFilesIn(Story story) {
        return story.cluster.store().objects().keySet().stream()
                .filter(key -> key.endsWith(ToyLake.DATA_SUFFIX))
                .toList();
    }
}
