package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.format.Keys;
import io.tidewater.simulator.world.Host;
import io.tidewater.store.Bucket;
import org.junit.jupiter.api.Test;

/** The auditors must notice what no node does. A story that has broken a promise cannot be closed. */
class AuditorTest {
    @Test
    void positionZeroOfALogMayHoldOnlyATrial() {
        var story = new Story();
        Bucket store = story.cluster.store().seenFrom(new Host(story.world, "stray"));
        String key = Keys.log(story.state().shard(), 0);

        story.await(store.put(key, new byte[100]));

        assertThatThrownBy(() -> story.await(store.put(key, new byte[] {0, 1})))
                .hasMessageContaining(key + " holds more than a trial");
    }
}
