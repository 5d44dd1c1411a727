package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.sentBy;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.tidewater.core.format.ShardStriping;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.runtime.Settings;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.world.SimulatedStore;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Open bugs in which one node's trouble is of a kind that it cannot prove to be its own. */
class KnownHandicapsTest {
    @Test
    @ExpectedToFail(value = "K19: most nodes' lag excuses any silence", withExceptions = MultipleFailuresError.class)
    void aCutInALargerClusterThatLagsIsActedOn() {
        var story = new Story(Settings.builder(), 1);
        Machine cut = story.cluster.addMachine();
        story.pass(15);
        story.cluster.machines().forEach(machine -> machine.lagBy(Duration.ofSeconds(1)));
        for (Machine peer : story.peersOf(cut)) {
            story.cluster.network().cut(peer.address(), cut.address());
            story.cluster.network().cut(cut.address(), peer.address());
        }
        story.pass(60);

        assertSoftly(fault -> fault.assertThat(cut.count(Counters.Count.CLAIMS_LOST))
                .as("shards given up")
                .isPositive());
    }

    @Test
    @ExpectedToFail(
            value = "It passes for the last to work off a shared backlog",
            withExceptions = MultipleFailuresError.class)
    void aNodeThatStaysSlowWhenTheOthersRecoverIsRelievedAsSoonAsAny() {
        var story = new Story(Settings.builder().shards(6).shardsPerNode(0), 32);
        List<Client.Writer> writers =
                IntStream.range(0, 24).mapToObj(i -> story.open("job-" + i)).toList();
        var slow = sentBy(story.owner());
        story.hold(slow.and(story.logging(LogRecord.Append.class)));
        var shared = story.hold(slow.negate().and(story.logging(LogRecord.Append.class)));
        var written = writers.stream().map(writer -> writer.append(1)).toList();
        story.pass(20);

        shared.lift();
        story.pass(10);

        assertSoftly(fault -> fault.assertThat(written).allMatch(CompletableFuture::isDone));
    }

    @Test
    @ExpectedToFail(value = "A node whose calls queue does not wait", withExceptions = MultipleFailuresError.class)
    void aBusyNodeServesAShardUntilItsSuccessorHasReadTheLog() {
        var story = new Story(Settings.builder().shards(12).shardsPerNode(0), 32);
        List<Client.Writer> writers =
                IntStream.range(0, 96).mapToObj(i -> story.open("job-" + i)).toList();
        story.pass(15);
        story.cluster.machines().forEach(machine -> machine.lagBy(Duration.ofMillis(600)));
        story.pass(10);
        writers.stream().map(writer -> writer.append(1)).toList().forEach(story::await);
        story.untilHit(story.hold(sentBy(story.cluster.addMachine()).and(Story.reading("/log/"))));

        var written = writers.stream().map(writer -> writer.append(1)).toList();
        story.pass(3);

        assertSoftly(fault -> fault.assertThat(written).allMatch(CompletableFuture::isDone));
    }

    @Test
    @ExpectedToFail(value = "The two are the larger side", withExceptions = MultipleFailuresError.class)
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

        assertSoftly(fault -> fault.assertThat(sound.count(Counters.Count.CLAIMS_LOST))
                .as("shards given up")
                .isEqualTo(lost));
    }

    @Test
    @ExpectedToFail(value = "K21: only real shards can show it", withExceptions = MultipleFailuresError.class)
    void aSlowNodeThatPassesEveryTrialIsNotGivenShardsAgain() {
        var story = new Story(Settings.builder().shards(6).shardsPerNode(0), 32);
        List<Client.Writer> writers =
                IntStream.range(0, 24).mapToObj(i -> story.open("job-" + i)).toList();
        story.hold(sentBy(story.owner()).and(story.logging(LogRecord.Append.class)));
        writers.forEach(writer -> writer.append(1));
        story.pass(18);
        long takeovers = story.count(Counters.Count.TAKEOVERS);

        story.pass(40);

        assertSoftly(fault -> fault.assertThat(story.count(Counters.Count.TAKEOVERS))
                .as("moves once it is relieved")
                .isEqualTo(takeovers));
    }
}
