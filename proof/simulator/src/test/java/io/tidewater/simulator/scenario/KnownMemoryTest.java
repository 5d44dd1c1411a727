package io.tidewater.simulator.scenario;

import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.tidewater.core.format.ShardId;
import io.tidewater.core.log.ReplayMemory;
import io.tidewater.core.runtime.MemoryPool;
import io.tidewater.simulator.world.Host;
import io.tidewater.simulator.world.World;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Open bugs in which nothing bounds a use of memory. */
class KnownMemoryTest {
    @Test
    @ExpectedToFail(
            value = "A replay frees nothing before it ends, so the first must go on",
            withExceptions = MultipleFailuresError.class)
    void aReplayStopsReadingOnceItHoldsTenTimesItsMemory() {
        var replays = new ReplayMemory(new Host(new World(1, null), "node"), MemoryPool.of(1 << 20));
        ShardId shard = ShardId.root(0, 1);
        replays.begin(shard);

        replays.holds(shard, 10 << 20);

        assertSoftly(fault -> fault.assertThat(replays.turnOf(shard)).isNotCompleted());
    }

    @Test
    @ExpectedToFail(
            value = "Tickets never expire, and any claim may be one's origin",
            withExceptions = MultipleFailuresError.class)
    void aShardsStateDoesNotGrowWithEveryChangeOfOwner() {
        var story = new Story();
        int changes = 20;
        for (int change = 0; change < changes; change++) {
            story.restartOwner();
            story.pass(3);
        }
        story.cleanUp();

        assertSoftly(
                fault -> fault.assertThat(story.manifest().snapshot().lineage()).hasSizeLessThan(changes));
    }
}
