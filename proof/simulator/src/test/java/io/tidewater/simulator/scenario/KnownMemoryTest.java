package io.tidewater.simulator.scenario;

import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.tidewater.core.memory.MemoryUse;
import io.tidewater.core.runtime.Settings;
import io.tidewater.simulator.cluster.Machine;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Open bugs in which nothing bounds a use of memory. */
class KnownMemoryTest {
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
                fault -> fault.assertThat(story.state().snapshot().lineage()).hasSizeLessThan(changes));
    }

    @Test
    @ExpectedToFail(
            value = "K124: a replay's bound ignores what else the node holds",
            withExceptions = MultipleFailuresError.class)
    void aNodeThatIsNearlyFullReplaysNoMoreThanItHasRoomFor() {
        var settings = Settings.builder().shards(1).shardsPerNode(0).packInterval(Duration.ofMinutes(5));
        var story = new Story(settings, 1);
        Machine standby = story.peersOf(story.owner()).getFirst();
        var writer = story.open("job");
        for (int batch = 0; batch < 200; batch++) {
            story.await(writer.append(50));
        }
        long logged = story.state().packReferences().loggedBytes();
        long heap = 4 * logged;
        long room = logged / 2;
        story.cluster.machines().forEach(Machine::kill);
        story.cluster.setSettings(settings.memoryBytes(16 << 10).build());
        story.cluster.setHeap(heap);
        story.hold(Story.uploading(".pack"));

        standby.start();
        standby.memoryFor(MemoryUse.SCANS).add(heap - room);
        story.pass(30);

        long replayed = standby.memoryFor(MemoryUse.REPLAYS).heldBytes()
                + standby.memoryFor(MemoryUse.ROWS).heldBytes();
        assertSoftly(fault -> fault.assertThat(replayed).isLessThanOrEqualTo(room));
    }
}
