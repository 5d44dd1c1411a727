package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Counters;
import io.tidewater.core.Settings;
import io.tidewater.simulator.cluster.Machine;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that reaches the store, but whose pings go unanswered. */
class IsolationTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void survivorsThatMissEachOthersPingsKeepTheirShardsWhileEitherIsSwamped(int swamped) {
        try (var story = new Story(Settings.builder(), 1)) {
            story.pass(10);
            story.cluster.machines().getFirst().kill();
            story.pass(1);
            var relief = new CompletableFuture<Void>();
            story.cluster.machines().get(swamped).swampUntil(relief);
            cutOff(story, story.cluster.machines().getLast());
            story.pass(60);
            assertThat(story.count(Counters.Count.CLAIMS_LOST)).isZero();

            relief.complete(null);
            story.pass(7);
            assertThat(story.count(Counters.Count.CLAIMS_LOST))
                    .as("once nothing but a cut explains it")
                    .isEqualTo(6);
        }
    }

    @Test
    void aCutBetweenSurvivorsThatBothLagIsActedOnOnceItHasLasted() {
        try (var story = new Story(Settings.builder(), 1)) {
            story.pass(10);
            story.cluster.machines().getFirst().kill();
            story.cluster.machines().stream().skip(1).forEach(survivor -> survivor.lagBy(Duration.ofSeconds(1)));
            story.pass(1);
            cutOff(story, story.cluster.machines().getLast());
            story.pass(15);
            assertThat(story.count(Counters.Count.CLAIMS_LOST)).isZero();

            story.pass(20);
            assertThat(story.count(Counters.Count.CLAIMS_LOST)).isEqualTo(6);
        }
    }

    @Test
    void aCutThatComesWithADeathIsActedOnAsSoonAsAnyOther() {
        try (var story = new Story(Settings.builder(), 1)) {
            story.pass(10);
            story.cluster.machines().getFirst().kill();
            story.pass(1);
            cutOff(story, story.cluster.machines().getLast());
            story.pass(6);
            assertThat(story.count(Counters.Count.CLAIMS_LOST)).isEqualTo(6);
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
