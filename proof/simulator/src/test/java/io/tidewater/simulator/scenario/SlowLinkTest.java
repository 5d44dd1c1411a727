package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static io.tidewater.simulator.scenario.Story.sentBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.runtime.Counters;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.world.StoreRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The store answers small requests, so it counts as reachable, but rows do not get through. */
class SlowLinkTest {
    private static final int TABLETS = 32;
    private static final int STREAMS = 100;

    @AutoClose
    final Story story = new Story(Story.hasty().shards(6), TABLETS);

    @Test
    void aNodeThatAloneCannotKeepUpShedsItsShardsAndIsGivenNoneForAWhile() {
        Machine slow = story.owner();
        var choked = story.hold(sentBy(slow).and(story.logging(LogRecord.Append.class)));

        assertThat(story.world.runUntil(writeEverywhere()::isDone, Duration.ofSeconds(20)))
                .isTrue();
        assertThat(slow.count(Counters.Count.SHEDS)).isEqualTo(2);
        story.pass(15);
        assertThat(ownsATablet(slow)).isFalse();

        choked.lift();
        story.until(() -> ownsATablet(slow));
        assertThat(story.rows()).isEqualTo(STREAMS);
    }

    @Test
    void nothingMovesWhenNoNodeCanKeepUp() {
        assertNothingMovesWhenHeld(story.logging(LogRecord.Append.class), 60);
    }

    @Test
    void aStallOfAFewSecondsMovesNothing() {
        assertNothingMovesWhenHeld(sentBy(story.owner()).and(story.logging(LogRecord.Append.class)), 4);
    }

    private void assertNothingMovesWhenHeld(Predicate<StoreRequest> writes, int seconds) {
        long takeovers = story.count(Counters.Count.TAKEOVERS);
        var choked = story.hold(writes);
        var written = writeEverywhere();
        story.pass(seconds);
        choked.lift();
        story.await(written);
        story.pass(30);

        assertThat(story.count(Counters.Count.TAKEOVERS)).isEqualTo(takeovers);
    }

    private CompletableFuture<Void> writeEverywhere() {
        Client client = story.newClient();
        return CompletableFuture.allOf(
                IntStream.range(0, STREAMS)
                        .mapToObj(stream -> story.await(client.open(ORDERS, "job-" + stream)))
                        .toList()
                        .stream()
                        .map(writer -> writer.append(1))
                        .toArray(CompletableFuture<?>[]::new));
    }

    private boolean ownsATablet(Machine machine) {
        return IntStream.range(0, TABLETS)
                .anyMatch(tablet -> story.cluster
                        .ownerOf(ORDERS, tablet)
                        .filter(machine::equals)
                        .isPresent());
    }
}
