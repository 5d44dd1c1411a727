package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.sentBy;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.runtime.Settings;
import io.tidewater.simulator.cluster.Client;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Open bugs in which one node's trouble is of a kind that it cannot prove to be its own. */
class KnownHandicapsTest {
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
