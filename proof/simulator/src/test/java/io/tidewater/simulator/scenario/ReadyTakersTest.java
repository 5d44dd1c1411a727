package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.sentBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.format.Keys;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.runtime.Settings;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.world.Fate;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A live owner's shard moves when, and only when, another node is ready for it. */
class ReadyTakersTest {
    @Test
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

        assertThat(written).allMatch(CompletableFuture::isDone);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSuccessorWhoseReadsHangOrFailGetsNothingUntilTheyWork(boolean hang) {
        try (var story = new Story(Settings.builder().shards(12).shardsPerNode(0), 32)) {
            List<Client.Writer> writers =
                    IntStream.range(0, 96).mapToObj(i -> story.open("job-" + i)).toList();
            story.pass(15);
            Machine fresh = story.cluster.addMachine();
            var reads = sentBy(fresh).and(Story.reading(Keys.SHARDS));
            var fault = hang ? story.hold(reads) : story.when(reads, Fate.FAILS);
            story.untilHit(fault);

            for (int round = 0; round < 10; round++) {
                var written = writers.stream().map(writer -> writer.append(1)).toList();
                story.pass(1);
                assertThat(written).allMatch(CompletableFuture::isDone);
            }

            fault.lift();
            story.until(() -> fresh.count(Counters.Count.TAKEOVERS) == 3);
        }
    }

    @Test
    void aNodeThatIsSetAsideServesUntilItsTakersHaveReadTheLogs() {
        try (var story = new Story(Settings.builder().shards(6).shardsPerNode(0).standby(false), 32)) {
            List<Client.Writer> writers =
                    IntStream.range(0, 48).mapToObj(i -> story.open("job-" + i)).toList();
            story.pass(15);
            writers.stream().map(writer -> writer.append(1)).toList().forEach(story::await);
            Machine slow = story.owner();
            var reads = story.hold(sentBy(slow)
                    .negate()
                    .and(Story.reading(Keys.logOf(story.state().shard()))));
            slow.crawl(Duration.ofMillis(50), Duration.ofMillis(250));
            story.untilHit(reads);
            story.pass(1);

            var written = writers.stream().map(writer -> writer.append(1)).toList();
            story.pass(5);
            assertThat(written).allMatch(CompletableFuture::isDone);

            reads.lift();
            story.until(() -> !story.owner().equals(slow));
        }
    }

    @Test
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

        assertThat(written).allMatch(CompletableFuture::isDone);
    }
}
