package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.wire.Call;
import io.tidewater.core.format.Keys;
import io.tidewater.core.memory.MemoryPool;
import io.tidewater.core.memory.MemoryUse;
import io.tidewater.core.runtime.Settings;
import io.tidewater.simulator.cluster.Machine;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A successor reads a log before its shard is handed over. That takes as much memory as a reading for a takeover. */
class PreparedReplayTest {
    @AutoClose
    final Story story = new Story(Settings.builder().shards(1).shardsPerNode(0).packInterval(Duration.ofMinutes(5)), 1);

    @Test
    void aLongReadingIsFollowedByOneOfWhatWasWrittenMeanwhile() {
        var writer = story.open("job");
        // A new node has followed no log.
        Machine successor = story.cluster.addMachine();
        story.pass(2);
        var reads = Story.sentBy(successor)
                .and(Story.reading(Keys.logOf(story.state().shard())));
        var slow = story.hold(reads);
        var ready =
                story.ask(successor, new Call.PrepareShard(story.state().shard().name()));
        story.untilHit(slow);
        for (int batch = 0; batch < 20; batch++) {
            story.await(writer.append(1));
        }
        story.pass(1);
        String last = story.state().keyAt(story.state().position());
        var readsOfLast =
                story.cluster.store().delay(reads.and(request -> request.key().equals(last)), Duration.ZERO);

        slow.lift();
        story.await(ready);

        assertThat(readsOfLast.hits()).isPositive();
    }

    @Test
    void itsRowsCountUntilTheHandOverIsGivenUp() {
        Machine standby = story.peersOf(story.owner()).getFirst();
        MemoryPool replays = standby.memoryFor(MemoryUse.REPLAYS);
        var writer = story.open("job");
        for (int batch = 0; batch < 20; batch++) {
            story.await(writer.append(50));
        }

        story.await(
                story.ask(standby, new Call.PrepareShard(story.state().shard().name())));

        assertThat(replays.heldBytes())
                .isGreaterThan(story.state().packReferences().loggedBytes() / 2);
        story.pass(30);
        assertThat(replays.heldBytes()).isZero();
    }
}
