package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static io.tidewater.simulator.scenario.Story.uploading;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.runtime.Counters.Count;
import io.tidewater.simulator.lake.ToyLake;
import java.util.ArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class RowCountersTest {
    @AutoClose
    final Story story = new Story(Story.hasty(), 2);

    @Test
    void aRepeatedBatchCountsOnce() {
        var sent = new ArrayList<Call<?>>();
        story.cluster.network().hold(request -> {
            request.calls().stream().filter(Call.Append.class::isInstance).forEach(sent::add);
            return false;
        });
        story.write(5);

        assertThat(story.await(story.ask(story.owner(), sent.getFirst()))).isEqualTo(new Reply.Appended(5));
        assertThat(story.count(Count.ROWS)).isEqualTo(5);
    }

    @Test
    void mergedRowsCountOnceTheyAreInTheBaseTable() {
        story.writeTo(1, 5);
        var version = story.hold(uploading(ToyLake.METADATA_SUFFIX));
        var checkpoint = story.client.checkpoint(ORDERS);
        story.until(() -> story.count(Count.PASSES) > 0);
        assertThat(story.count(Count.MERGED_ROWS)).isZero();

        version.lift();
        story.await(checkpoint);
        assertThat(story.count(Count.MERGED_ROWS)).isEqualTo(5);
    }
}
