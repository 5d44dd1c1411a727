package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.cluster.NodeStatus.ShardStatus;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.cluster.Machine;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** One node inherits the rows that many held in memory. */
class LastSurvivorTest {
    private static final int NODES = 10;
    private static final long MEMORY_BYTES = 10_000;
    private static final int BATCHES = 60;

    @AutoClose
    final Story story =
            new Story(Story.hasty().shards(NODES).memoryBytes(MEMORY_BYTES).packInterval(Duration.ofMinutes(1)), NODES);

    @Test
    void itReplaysNoFasterThanItPacks() {
        IntStream.range(3, NODES).forEach(_ -> story.cluster.addMachine());
        story.pass(30);
        var packs = story.hold(Story.uploading(".pack"));
        List<Client.Writer> writers =
                IntStream.range(0, 30).mapToObj(i -> story.open("job-" + i)).toList();
        for (int batch = 0; batch < BATCHES; batch++) {
            writers.forEach(writer -> writer.append(15));
            story.world.runFor(Duration.ofMillis(150));
        }
        assertThat(story.cluster.auditors().history().manifests().stream()
                        .mapToLong(state -> state.packReferences().loggedBytes())
                        .sum())
                .isGreaterThan(4 * MEMORY_BYTES);
        Machine survivor = story.owner();

        story.peersOf(survivor).forEach(Machine::kill);
        story.pass(10);

        assertThat(servedBytes(survivor)).isLessThan(3 * MEMORY_BYTES);
        packs.lift();
        story.until(() -> story.rows() == 15 * BATCHES * writers.size());
    }

    private long servedBytes(Machine node) {
        var status = (Reply.Status) story.await(story.ask(node, new Call.GetStatus()));
        return status.nodes().getFirst().shards().stream()
                .mapToLong(ShardStatus::unmergedBytes)
                .sum();
    }
}
