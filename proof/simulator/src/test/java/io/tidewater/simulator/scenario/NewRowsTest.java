package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.wire.Call;
import io.tidewater.core.Counters;
import io.tidewater.core.layout.ShardId;
import org.junit.jupiter.api.Test;

/** Every receipt is read since earlier ones, and checked. These make sure of what lies between them. */
class NewRowsTest {
    @Test
    void positionOutlastsCompactionASplitAndANewOwner() {
        try (var story = new Story(Story.hasty(), 2)) {
            story.writeTo(0, 3);
            story.checkpoint();
            ShardId shard = story.manifest().shard();
            story.await(story.client.router().call(new Call.SplitShard(shard.start(), shard.name())));
            story.await(story.client.addColumn(ORDERS));
            for (int commit = 0; story.count(Counters.Count.REWRITES) == 0; commit++) {
                story.writeTo(commit % 2, 2);
                story.checkpoint();
            }
            story.restartOwner();

            story.checkpoint();

            assertThat(story.world.coverage().timesOf("a position lay inside a compacted file"))
                    .isPositive();
        }
    }

    @Test
    void positionOfADroppedTableIsRefusedByItsNamesake() {
        try (var story = new Story()) {
            story.write(3);
            story.checkpoint();
            story.await(story.client.drop(ORDERS));
            story.await(story.client.createTable(ORDERS, 1));
            story.write(2);

            story.checkpoint();

            assertThat(story.world.coverage().timesOf("a position was refused")).isPositive();
        }
    }
}
