package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Counters;
import io.tidewater.core.Settings;
import io.tidewater.simulator.cluster.Machine;
import org.junit.jupiter.api.Test;

/** A node that reaches the store, but whose pings go unanswered. */
class IsolationTest {
    @Test
    void survivorsThatMissEachOthersPingsAfterADeathKeepTheirShards() {
        try (var story = new Story(Settings.builder(), 1)) {
            story.pass(10);
            story.cluster.machines().getFirst().kill();
            story.pass(1);
            cutOff(story, story.cluster.machines().getLast());
            story.pass(15);
            assertThat(story.count(Counters.Count.CLAIMS_LOST)).isZero();

            story.pass(20);
            assertThat(story.count(Counters.Count.CLAIMS_LOST))
                    .as("once it has lasted")
                    .isEqualTo(6);
        }
    }

    @Test
    void aNodeThatIsCutFromACalmClusterGivesWayAtOnce() {
        try (var story = new Story(Settings.builder(), 1)) {
            story.pass(10);
            cutOff(story, story.cluster.machines().getLast());
            story.pass(7);
            assertThat(story.count(Counters.Count.CLAIMS_LOST)).isEqualTo(4);
        }
    }

    private static void cutOff(Story story, Machine machine) {
        for (Machine peer : story.peersOf(machine)) {
            story.cluster.network().cut(peer.address(), machine.address());
            story.cluster.network().cut(machine.address(), peer.address());
        }
    }
}
