package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.runtime.Counters.Count;
import io.tidewater.simulator.cluster.Client;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The simulator's tables fall due for a round at four files. */
class MaintenanceTest {
    @AutoClose
    final Story story = new Story();

    @Test
    void everyOwnerOfABusyTableMakesARoundThoughEachLastsASecond() {
        Client.Writer writer = story.open("job");
        for (int owners = 0; owners < 20; owners++) {
            long before = story.owner().count(Count.REWRITES);
            for (int commits = 0; commits < 7; commits++) {
                story.await(writer.append(1));
                story.await(story.client.checkpoint(Story.ORDERS));
            }

            assertThat(story.owner().count(Count.REWRITES)).isGreaterThan(before);
            story.restartOwner();
        }
    }
}
