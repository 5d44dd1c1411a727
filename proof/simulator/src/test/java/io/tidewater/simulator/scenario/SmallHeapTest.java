package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.runtime.Settings;
import io.tidewater.simulator.cluster.Machine;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A node does not read a log whose rows would not fit its heap. */
class SmallHeapTest {
    @Test
    void aLogThatIsTooLargeForSomeNodesWaitsForOneThatHasRoom() {
        try (var story = new Story(oneShard(), 1)) {
            Machine large = story.owner();
            List<Machine> small = story.peersOf(large);
            var writer = story.open("first");
            for (int batch = 0; batch < 200; batch++) {
                story.await(writer.append(50));
            }
            story.cluster.machines().forEach(Machine::kill);
            story.cluster.setSettings(oneShard().memoryBytes(16 << 10).build());
            story.cluster.setHeap(80 << 10);
            small.forEach(Machine::start);
            var opened = story.newClient().open(Story.ORDERS, "job");

            // The nodes take turns, and between two turns none has the shard.
            var problems = new HashSet<String>();
            for (int second = 0; second < 15; second++) {
                story.pass(1);
                var status = (Reply.Status) story.await(story.ask(small.getFirst(), new Call.GetStatus()));
                status.nodes().stream()
                        .flatMap(node -> node.shards().stream())
                        .flatMap(shard -> Stream.ofNullable(shard.problem()))
                        .forEach(problems::add);
            }
            assertThat(opened).isNotDone();
            assertThat(problems).singleElement().asString().contains("this node has no room", "-Xmx");

            story.cluster.setSettings(oneShard().build());
            story.cluster.setHeap(0);
            large.start();
            story.await(opened);
            story.pass(30);
            assertThat(story.rows()).isEqualTo(10_000);
        }
    }

    private static Settings.Builder oneShard() {
        return Settings.builder().shards(1).shardsPerNode(0).packInterval(Duration.ofMinutes(5));
    }
}
