package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.wire.Call;
import io.tidewater.core.runtime.Counters.Count;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.cluster.LostLog;
import io.tidewater.simulator.cluster.Machine;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Copies of requests from a history that {@code accept-loss} gave up, which arrive once it has ended. */
class LateCopiesAfterALossTest {
    /** The command cannot bar a segment of which nothing is left, and its owner then finds all its objects again. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void anOwnerWhoseWholeSegmentLandsAgainAcknowledgesNothing(int writes) {
        try (var story = newStory(1, 1)) {
            Client.Writer writer = story.open("job");
            story.restartOwner();
            for (int i = 0; i < writes; i++) {
                story.await(writer.append(1));
            }
            Machine old = story.owner();
            story.cluster.machines().forEach(Machine::pause);
            long link = story.manifest().fences().getLast();
            long end = story.manifest().position();
            List<String> lost = LongStream.rangeClosed(link, end)
                    .mapToObj(story.manifest()::keyAt)
                    .toList();
            Map<String, byte[]> before = Map.copyOf(story.cluster.store().objects());

            accept(story, link - 2, end);
            lost.forEach(key ->
                    story.cluster.store().seenByCommands().putIfAbsent(key, Objects.requireNonNull(before.get(key))));
            story.estrange(old);
            story.confine(story.client, old);
            old.wake();
            var late = writer.append(1);
            story.pass(3);

            assertThat(late).isNotDone();
            assertThat(old.count(Count.CLAIMS_LOST)).isOne();
            story.client.host().kill();
        }
    }

    /** The old tickets and positions would pass for the new table's. Another tablet shows its id, or the log beyond the hole. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aTableThatWasGivenUpIsNotMadeAgainUnderItsId(int tablets) {
        assertThat(repeatALostCreation(tablets, tablets == 1)).contains("dropped");
    }

    @Test
    @ExpectedToFail(
            value = "accept-loss cannot retire an id that nothing shows",
            withExceptions = MultipleFailuresError.class)
    void norIsOneThatLeftNoTrace() {
        String answer = repeatALostCreation(1, false);

        assertSoftly(fault -> fault.assertThat(answer).contains("dropped"));
    }

    private static String repeatALostCreation(int tablets, boolean lastObjectStays) {
        try (var story = newStory(12, tablets)) {
            story.writeTo(0, 1);
            TableDefinition table = story.tablet(0).definition();
            long end = story.manifest().position();

            accept(story, 1, lastObjectStays ? end - 1 : end);
            story.cluster.machines().forEach(Machine::kill);
            story.cluster.machines().forEach(Machine::start);

            return story.await(story.client
                    .router()
                    .call(new Call.CreateTable(ORDERS, table.id(), table.schema(), tablets, List.of(), null))
                    .handle((_, failure) -> failure == null ? "created" : failure.toString()));
        }
    }

    private static Story newStory(int shards, int tablets) {
        return new Story(Story.hasty().shards(shards).packInterval(Duration.ofDays(1000)), tablets);
    }

    private static void accept(Story story, long kept, long last) {
        assertThat(new LostLog(story.cluster).accept(story.manifest().shard(), kept, last, last))
                .isTrue();
    }
}
