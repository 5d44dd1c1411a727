package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static io.tidewater.simulator.scenario.Story.sentBy;
import static io.tidewater.simulator.scenario.Story.uploading;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.runtime.Settings;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.lake.ToyLake;
import io.tidewater.simulator.world.Fate;
import io.tidewater.simulator.world.Host;
import io.tidewater.simulator.world.StoreRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** The store answers every node, but serves one worse than the others. */
class HandicapTest {
    private static final Duration AMPLE = Duration.ofMinutes(2);

    @Test
    void aNodeWithASlowLinkGivesWayToAPeerWithAFastOne() {
        try (var story = new Story(Settings.builder().shards(12), 1)) {
            story.await(story.peersOf(story.owner()).getFirst().stop());
            story.pass(30);
            Machine slow = story.owner();
            Client.Writer writer = story.open("steady");
            for (int round = 0; round < 60; round++) {
                var delay = story.hold(sentBy(slow));
                if (round % 5 == 0) {
                    writer.append(1);
                }
                story.pass(2);
                delay.lift();
            }

            assertThat(story.owner()).as("the owner after two slow minutes").isNotEqualTo(slow);
        }
    }

    @Test
    @ExpectedToFail(value = "One slow log may be its bucket's fault", withExceptions = MultipleFailuresError.class)
    void soDoesOneThatHasOnlyOneShard() {
        try (var story = new Story(Settings.builder().shards(3).shardsPerNode(0), 1)) {
            Machine slow = story.owner();
            assertThat(shardsOf(story, slow)).isOne();
            Client.Writer writer = story.open("steady");
            for (int round = 0; round < 60; round++) {
                var delay = story.hold(sentBy(slow).and(story.logging(LogRecord.Append.class)));
                writer.append(1);
                story.pass(2);
                delay.lift();
            }

            assertSoftly(fault -> fault.assertThat(story.owner()).isNotEqualTo(slow));
        }
    }

    @Test
    void aNodeThatIsRefusedOnlySomeUploadsGivesWay() {
        try (var story = new Story()) {
            story.write(1);
            story.when(sentBy(story.owner()).and(uploading(ToyLake.DATA_SUFFIX)), Fate.FAILS);

            var checkpoint = story.client.checkpoint(ORDERS);
            story.world.runUntil(checkpoint::isDone, AMPLE);

            assertThat(checkpoint)
                    .as("a checkpoint that either peer could finish")
                    .isCompleted();
        }
    }

    @Test
    void aTrialIsDeletedThoughThePeerThatWroteItNeverAnswers() {
        try (var story = new Story()) {
            story.write(1);
            Machine owner = story.owner();
            var refusal = story.when(sentBy(owner).and(uploading(ToyLake.DATA_SUFFIX)), Fate.FAILS);
            var writer = new AtomicReference<Host>();
            var trial = story.hold(request -> {
                boolean isTrial = request.puts() && request.key().contains("-trial");
                return isTrial && writer.compareAndSet(null, request.sender());
            });
            story.client.checkpoint(ORDERS);
            story.untilHit(trial);

            refusal.lift();
            trial.lift();
            story.until(
                    () -> story.cluster.store().objects().keySet().stream().anyMatch(key -> key.contains("-trial")));
            writer.get().kill();
            story.pass(120);

            assertThat(story.owner()).isEqualTo(owner);
            assertThat(story.cluster.store().objects().keySet()).noneMatch(key -> key.contains("-trial"));
        }
    }

    @Test
    void aNodeThatIsRefusedOneFolderStaysOutUntilItMayWriteThere() {
        assertStaysOutWhileRefused(request -> request.puts() && request.key().startsWith(Keys.UPLOADS), 1);
    }

    @Test
    void aNodeThatIsRefusedLargeBodiesStaysOutUntilTheyPass() {
        assertStaysOutWhileRefused(request -> request.bytes().length > 2_000, 300);
    }

    @Test
    void aNodeThatMayNotReadOneFolderStaysOutUntilItMay() {
        assertStaysOutWhileRefused(
                request ->
                        request.verb() == StoreRequest.Verb.GET && request.key().startsWith(Keys.UPLOADS),
                1);
    }

    private static void assertStaysOutWhileRefused(Predicate<StoreRequest> refused, int batches) {
        try (var story = new Story(Story.hasty().shards(3), 1)) {
            Machine bad = story.owner();
            var refusal = story.when(sentBy(bad).and(refused), Fate.FAILS);

            Client.Writer writer = story.open("job");
            var checkpoint = Futures.all(IntStream.range(0, batches)
                            .mapToObj(_ -> writer.append(50))
                            .toList())
                    .thenCompose(_ -> story.client.checkpoint(ORDERS));
            assertThat(story.world.runUntil(checkpoint::isDone, Duration.ofSeconds(20)))
                    .isTrue();
            story.pass(5);
            long takeovers = story.count(Counters.Count.TAKEOVERS);
            story.pass(120);
            assertThat(shardsOf(story, bad)).isZero();
            assertThat(story.count(Counters.Count.TAKEOVERS)).isEqualTo(takeovers);

            refusal.lift();
            story.pass(20);
            assertThat(shardsOf(story, bad)).isOne();
            assertThat(story.rowsInBase()).isEqualTo(50 * batches);
        }
    }

    @Test
    void uploadsThatEveryNodeIsRefusedMoveNothing() {
        try (var story = new Story(Story.hasty().shards(3), 3)) {
            story.write(1);
            long takeovers = story.count(Counters.Count.TAKEOVERS);
            story.when(uploading(ToyLake.DATA_SUFFIX), Fate.FAILS);

            story.client.checkpoint(ORDERS);
            story.pass(60);

            assertThat(story.count(Counters.Count.TAKEOVERS)).isEqualTo(takeovers);
        }
    }

    @Test
    void aStoreThatIsSlowForEveryNodeMovesNothing() {
        try (var story = new Story(Settings.builder().shards(12), 1)) {
            Client.Writer writer = story.open("steady");
            long takeovers = story.count(Counters.Count.TAKEOVERS);
            for (int round = 0; round < 30; round++) {
                var delay = story.hold(_ -> true);
                writer.append(1);
                story.pass(2);
                delay.lift();
            }

            assertThat(story.count(Counters.Count.TAKEOVERS)).isEqualTo(takeovers);
        }
    }

    @Test
    void aNodeWithANarrowLinkIsNotTriedWithShardsAndReturnsOnceItIsWide() {
        try (var story = new Story(Settings.builder().shards(6).shardsPerNode(0), 32)) {
            List<Client.Writer> writers =
                    IntStream.range(0, 24).mapToObj(i -> story.open("job-" + i)).toList();
            Machine slow = story.owner();
            var narrow = story.hold(sentBy(slow)
                    .and(story.logging(LogRecord.Append.class).or(request -> request.bytes().length > 1 << 20)));
            writeEveryFiveSeconds(story, writers, 4);
            long takeovers = story.count(Counters.Count.TAKEOVERS);

            writeEveryFiveSeconds(story, writers, 12);
            assertThat(story.count(Counters.Count.TAKEOVERS)).isEqualTo(takeovers);

            narrow.lift();
            story.pass(30);
            assertThat(shardsOf(story, slow)).isEqualTo(2);
        }
    }

    @Test
    void aSlowNodeThatPassesEveryTrialIsNotGivenShardsAgain() {
        var story = new Story(Settings.builder().shards(6).shardsPerNode(0), 32);
        List<Client.Writer> writers =
                IntStream.range(0, 24).mapToObj(i -> story.open("job-" + i)).toList();
        story.hold(sentBy(story.owner()).and(story.logging(LogRecord.Append.class)));
        writers.forEach(writer -> writer.append(1));
        story.pass(18);
        long takeovers = story.count(Counters.Count.TAKEOVERS);

        story.pass(40);

        assertThat(story.count(Counters.Count.TAKEOVERS))
                .as("moves once it is relieved")
                .isEqualTo(takeovers);
    }

    @Test
    void aNodeThatStaysSlowIsNotGivenShardsAgainAndAgain() {
        try (var story = new Story(Settings.builder().shards(6).shardsPerNode(0), 32)) {
            List<Client.Writer> writers =
                    IntStream.range(0, 24).mapToObj(i -> story.open("job-" + i)).toList();
            story.hold(sentBy(story.owner()).and(story.logging(LogRecord.Append.class)));
            writeEveryFiveSeconds(story, writers, 12);
            long takeovers = story.count(Counters.Count.TAKEOVERS);

            writeEveryFiveSeconds(story, writers, 36);

            assertThat(story.count(Counters.Count.TAKEOVERS) - takeovers)
                    .as("moves after the first minute")
                    .isZero();
        }
    }

    @Test
    void aNodeThatIsRefusedOneShardsLogGivesThatShardUp() {
        try (var story = new Story(Settings.builder().shards(12), 1)) {
            Client.Writer writer = story.open("job");
            String log = Keys.logOf(story.state().shard());
            story.when(
                    sentBy(story.owner())
                            .and(request -> request.puts() && request.key().startsWith(log)),
                    Fate.FAILS);

            var appended = writer.append(1);
            story.pass(60);

            assertThat(appended).as("an append that either peer could store").isCompleted();
            story.cluster.heal();
            story.pass(120);
            assertThat(story.cluster.store().objects().keySet()).noneMatch(Keys::isLogTrial);
        }
    }

    @Test
    void aLogThatEveryNodeIsRefusedMovesNothing() {
        try (var story = new Story(Story.hasty().shards(12), 1)) {
            Client.Writer writer = story.open("job");
            String log = Keys.logOf(story.state().shard());
            long takeovers = story.count(Counters.Count.TAKEOVERS);
            story.when(request -> request.puts() && request.key().startsWith(log), Fate.FAILS);

            writer.append(1);
            story.pass(60);

            assertThat(story.count(Counters.Count.TAKEOVERS)).isEqualTo(takeovers);
        }
    }

    private static void writeEveryFiveSeconds(Story story, List<Client.Writer> writers, int rounds) {
        for (int round = 0; round < rounds; round++) {
            writers.forEach(writer -> writer.append(1));
            story.pass(5);
        }
    }

    private static int shardsOf(Story story, Machine machine) {
        return ((Reply.Status) story.await(story.ask(machine, new Call.GetStatus())))
                .nodes().stream()
                        .filter(node -> node.address().equals(machine.address()))
                        .mapToInt(node -> node.shards().size())
                        .sum();
    }
}
