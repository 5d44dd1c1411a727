package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.simulator.world.Fate;
import io.tidewater.simulator.world.SimulatedStore.Cut;
import io.tidewater.simulator.world.StoreRequest;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class SlowMoveTest {
    @AutoClose
    private final Story story = new Story(Story.hasty().packInterval(Duration.ofMinutes(1)), 1);

    @Test
    void aQuietLogOutlivesTheBucketThatItLeftThoughItsFirstWriteWasSlow() {
        var store = story.cluster.store();
        story.pass(30);
        int left = store.bucketOf(story.state().folder().log());
        var slow = store.delay(request -> store.bucketOf(request.key()) == left, Duration.ofSeconds(2));
        var first = story.hold(request -> request.verb() == StoreRequest.Verb.PUT_IF_ABSENT
                && request.key().contains("/in-"));
        for (int i = 0; i < 100 && first.hits() == 0; i++) {
            var opened = story.client.open(Story.ORDERS, "job-" + i);
            story.until(() -> first.hits() > 0 || opened.isDone());
        }
        assertThat(first.hits()).isPositive();
        slow.lift();
        story.pass(2);
        first.lift();
        story.pass(10);

        store.cutBucket(left, Cut.EVERYTHING, story.cluster.addresses(), Fate.FAILS);
        var later = story.client.open(Story.ORDERS, "later");
        story.pass(10);

        assertThat(later).isCompleted();
    }
}
