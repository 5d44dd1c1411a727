package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static io.tidewater.simulator.scenario.Story.uploading;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.wire.Call;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.lake.ToyLake;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A busy table on a slow store always has merges without a version. */
class SlowVersionsTest {
    @AutoClose
    private final Story story = new Story(Story.hasty().mergeBytes(1).mergesPerVersion(6), 1);

    @Test
    void aLookUpDoesNotWaitForMergesThatCameAfterIt() {
        Client.Writer writer = story.open("writer");
        mergeOneRow(writer, 1);
        var first = story.hold(uploading(ToyLake.METADATA_SUFFIX));
        var lookUp = story.client.router().call(new Call.DescribeTable(ORDERS, true));
        story.untilHit(first);
        mergeOneRow(writer, 2);
        story.pass(10);

        first.lift();

        assertThat(story.await(lookUp).receipt().published()).containsExactly(1L);
    }

    private void mergeOneRow(Client.Writer writer, long generation) {
        story.await(writer.append(1));
        story.until(() -> story.tablet(0).generations().mergedThrough() == generation);
    }

    @Test
    void aLookUpDoesNotPassOverAnotherTabletsMergeThatCannotBePublished() {
        try (var spread = new Story(Story.hasty(), 2)) {
            spread.writeTo(1, 1);
            var versions = spread.hold(Story.uploading(".metadata"));
            spread.await(spread.client.seal(Story.ORDERS));
            spread.untilHit(versions);

            var scan = spread.client.scan(Story.ORDERS, true);
            spread.pass(10);
            assertThat(scan).isNotDone();

            versions.lift();
            assertThat(spread.await(scan)).isOne();
        }
    }
}
