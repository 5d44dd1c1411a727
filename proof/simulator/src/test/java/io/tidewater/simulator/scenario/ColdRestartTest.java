package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.format.Keys;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.runtime.Settings;
import io.tidewater.simulator.cluster.Machine;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Every node dies, and they come back a little apart. */
class ColdRestartTest {
    @Test
    void eachNodeTakesBackItsOwnShardsAndNoneMovesAfterwards() {
        try (var story = new Story(Settings.builder().shards(12), 32)) {
            story.write(5);
            story.pass(5);
            List<Machine> before = owners(story);
            story.cluster.machines().forEach(Machine::kill);
            story.pass(10);

            for (Machine machine : story.cluster.machines()) {
                machine.start();
                story.pass(1);
            }
            assertThat(story.count(Counters.Count.TAKEOVERS)).isEqualTo(12);
            story.pass(60);

            assertThat(story.count(Counters.Count.TAKEOVERS)).isEqualTo(12);
            assertThat(owners(story)).isEqualTo(before);
        }
    }

    @Test
    void theShardsOfANodeThatStaysDownAreTakenSoon() {
        try (var story = new Story(Settings.builder().shards(12), 32)) {
            story.pass(5);
            story.cluster.machines().forEach(Machine::kill);
            Machine absent = story.cluster.machines().getFirst();
            story.peersOf(absent).forEach(Machine::start);
            story.pass(5);
            assertThat(owners(story)).doesNotContain(absent);
        }
    }

    @Test
    void aNodeReadsItsLogsWhileItIsStillJoining() {
        try (var story = new Story(Settings.builder().shards(12), 32)) {
            story.write(5);
            story.pass(5);
            Machine owner = story.owner();
            story.cluster.machines().forEach(Machine::kill);
            var joining = story.hold(request -> request.puts() && Keys.isHeartbeat(request.key()));
            var replaying = story.hold(Story.reading(Keys.logOf(story.state().shard())));

            owner.expectItsShards();
            owner.start();
            story.pass(1);

            assertThat(joining.hits()).isPositive();
            assertThat(replaying.hits()).isPositive();
        }
    }

    private static List<Machine> owners(Story story) {
        return IntStream.range(0, 32)
                .mapToObj(tablet -> story.cluster.ownerOf(Story.ORDERS, tablet).orElseThrow())
                .toList();
    }
}
