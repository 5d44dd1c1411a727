package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.sentBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.format.ShardStriping;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.runtime.Settings;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.world.SimulatedStore;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that reaches the store, but whose pings go unanswered, or that gets none. */
class IsolationTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void survivorsThatMissEachOthersPingsKeepTheirShardsWhileEitherIsSwamped(int swamped) {
        try (var story = new Story(Settings.builder().shards(12), 1)) {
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
        try (var story = new Story(Settings.builder().shards(12), 1)) {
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
        try (var story = new Story(Settings.builder().shards(12), 1)) {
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
        try (var story = new Story(Settings.builder().shards(12), 1)) {
            story.pass(10);
            cutOff(story, story.cluster.machines().getLast());
            story.pass(7);
            assertThat(story.count(Counters.Count.CLAIMS_LOST)).isEqualTo(4);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aNodeThatNobodyCanReachSaysSoAndInheritsNothing(int number) {
        try (var story = new Story(Story.hasty().shards(6), 1)) {
            Machine hidden = story.cluster.machines().get(number);
            Machine survivor = story.peersOf(hidden).getFirst();
            var firewall =
                    story.cluster.network().hold(request -> request.address().equals(hidden.address()));
            story.pass(20);
            assertThat(statusAt(story, survivor, hidden).stalled().oldest())
                    .extracting(NodeStatus.Stall::what)
                    .containsExactly("being reached by other nodes");

            story.peersOf(hidden).getLast().kill();
            story.pass(30);
            assertThat(statusAt(story, survivor, survivor).shards()).hasSize(6);

            firewall.lift();
            story.until(() -> !statusAt(story, survivor, hidden).shards().isEmpty());
            assertThat(statusAt(story, survivor, hidden).stalled().count()).isZero();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void ofTwoNodesTheOneThatCanBeReachedGetsTheShards(int number) {
        try (var story = new Story(Story.hasty().shards(6), 1)) {
            story.cluster.machines().getLast().kill();
            story.pass(10);
            Machine hidden = story.cluster.machines().get(number);
            Machine other = story.cluster.machines().get(1 - number);
            story.cluster.network().hold(request -> request.address().equals(hidden.address()));
            story.pass(30);
            long lost = story.count(Counters.Count.CLAIMS_LOST);
            story.pass(30);

            assertThat(statusAt(story, other, other).shards()).hasSize(6);
            assertThat(story.count(Counters.Count.CLAIMS_LOST)).isEqualTo(lost);
        }
    }

    @ParameterizedTest
    @CsvSource({"0, 1, 0", "0, 1, 15", "1, 1, 15", "0, 2, 0", "2, 2, 15"})
    void peersThatCanSendNothingDoNotOutvoteTheSoundNode(int number, int mutes, int secondsBeforeTheStore) {
        try (var story = new Story(Story.hasty().shards(6), 1)) {
            Machine sound = story.cluster.machines().get(number);
            story.peersOf(sound).stream().skip(mutes).forEach(Machine::kill);
            story.pass(10);
            List<Machine> mute = story.peersOf(sound).subList(0, mutes);
            story.cluster.network().hold(request -> mute.stream().anyMatch(peer -> peer.host() == request.sender()));
            story.pass(secondsBeforeTheStore);
            mute.forEach(peer -> story.hold(sentBy(peer)));
            story.pass(40);

            NodeStatus status = statusAt(story, sound, sound);
            assertThat(status.draining()).isFalse();
            assertThat(status.shards()).hasSize(6);
        }
    }

    @ParameterizedTest
    @CsvSource({"0, 1, 2", "0, 2, 1", "1, 0, 2", "2, 1, 0"})
    void aPeerWithStoreTroubleStillShowsWhichOfTheOthersIsCutOff(int cut, int troubled, int sound) {
        try (var story = new Story(Story.hasty().shards(6), 1)) {
            List<Machine> machines = story.cluster.machines();
            var trouble = story.hold(sentBy(machines.get(troubled))
                    .and(request -> ShardStriping.INSTANCE.stripeOf(request.key(), SimulatedStore.STRIPES) == 1));
            story.pass(30);
            assertThat(statusAt(story, machines.get(sound), machines.get(troubled))
                            .storeReachable())
                    .isFalse();

            cutOff(story, machines.get(cut));
            story.pass(40);

            NodeStatus status = statusAt(story, machines.get(sound), machines.get(sound));
            assertThat(status.draining()).isFalse();
            assertThat(status.shards()).hasSize(6);
            trouble.lift();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void ofTwoNodesOneThatStartsOutOfReachIsNeverReady(int number) {
        try (var story = new Story(Story.hasty().shards(6), 1)) {
            story.cluster.machines().getLast().kill();
            Machine hidden = story.cluster.machines().get(number);
            story.await(hidden.stop());
            var firewall =
                    story.cluster.network().hold(request -> request.address().equals(hidden.address()));
            hidden.start();
            story.pass(30);
            assertThat(hidden.hasMetPeers()).isFalse();

            firewall.lift();
            story.until(hidden::hasMetPeers);
        }
    }

    @Test
    void ofTwoNodesTheLowerBecomesReadyBesideOneThatNobodyCanReach() {
        try (var story = new Story(Story.hasty().shards(6), 1)) {
            story.cluster.machines().getLast().kill();
            Machine sound = story.cluster.machines().getFirst();
            String hidden = story.cluster.machines().get(1).address();
            story.await(sound.stop());
            story.cluster.network().hold(request -> request.address().equals(hidden));
            sound.start();

            story.until(sound::hasMetPeers);
        }
    }

    @Test
    void aCutInALargerClusterThatLagsIsActedOn() {
        var story = new Story(Settings.builder().shards(12), 1);
        Machine cut = story.cluster.addMachine();
        story.pass(15);
        story.cluster.machines().forEach(machine -> machine.lagBy(Duration.ofSeconds(1)));
        for (Machine peer : story.peersOf(cut)) {
            story.cluster.network().cut(peer.address(), cut.address());
            story.cluster.network().cut(cut.address(), peer.address());
        }
        story.pass(60);

        assertThat(cut.count(Counters.Count.CLAIMS_LOST)).as("shards given up").isPositive();
        assertThat(story.peersOf(cut)).allMatch(peer -> peer.count(Counters.Count.CLAIMS_LOST) == 0);
    }

    @Test
    void aSoundNodeThatIsCutFromTwoWithStoreTroubleKeepsItsShards() {
        var story = new Story(Story.hasty().shards(6), 1);
        Machine sound = story.cluster.machines().getFirst();
        for (Machine peer : story.peersOf(sound)) {
            story.hold(sentBy(peer)
                    .and(request -> ShardStriping.INSTANCE.stripeOf(request.key(), SimulatedStore.STRIPES) == 1));
        }
        story.pass(30);
        long lost = sound.count(Counters.Count.CLAIMS_LOST);
        for (Machine peer : story.peersOf(sound)) {
            story.cluster.network().cut(peer.address(), sound.address());
            story.cluster.network().cut(sound.address(), peer.address());
        }
        story.pass(60);

        assertThat(sound.count(Counters.Count.CLAIMS_LOST))
                .as("shards given up")
                .isEqualTo(lost);
    }

    private static NodeStatus statusAt(Story story, Machine asked, Machine subject) {
        return ((Reply.Status) story.await(story.ask(asked, new Call.GetStatus())))
                .nodes().stream()
                        .filter(node -> node.address().equals(subject.address()))
                        .findFirst()
                        .orElseThrow();
    }

    private static void cutOff(Story story, Machine machine) {
        for (Machine peer : story.peersOf(machine)) {
            story.cluster.network().cut(peer.address(), machine.address());
            story.cluster.network().cut(machine.address(), peer.address());
        }
    }
}
