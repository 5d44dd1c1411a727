package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.runtime.Counters.Count;
import io.tidewater.simulator.cluster.Client;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table gets a row every two seconds, and its rows may wait for a minute. So it is merged every 50 s. */
class RhythmTest {
    private static final int AGE_SECONDS = 60;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void theMergeThatIsDueAnywayComesShortlyBeforeTheNextCheckpoint(long seed) {
        try (var story = story(seed)) {
            var writer = story.open("job");
            story.checkpoint();
            for (int run = 0; run < 3; run++) {
                long passes = story.count(Count.PASSES);
                writeFor(story, writer, AGE_SECONDS);

                assertThat(secondsOfUnmergedRows(story)).isBetween(5L, 16L);
                assertThat(story.count(Count.PASSES)).isEqualTo(passes + 1);
                story.checkpoint();
                // A job that is run again does not change the schedule.
                story.checkpoint();
            }
        }
    }

    @Test
    void aLongerScheduleIsLearntFromItsFirstGap() {
        try (var story = story(1)) {
            var writer = story.open("job");
            story.checkpoint();
            writeFor(story, writer, 90);
            story.checkpoint();
            writeFor(story, writer, 90);

            assertThat(secondsOfUnmergedRows(story)).isBetween(5L, 16L);
        }
    }

    @Test
    void aJobThatStopsComingLeavesNoRowWaitingTooLong() {
        try (var story = story(1)) {
            var writer = story.open("job");
            story.checkpoint();
            for (int step = 0; step < 80; step++) {
                writeFor(story, writer, 2);
                assertThat(secondsOfUnmergedRows(story)).isLessThanOrEqualTo(AGE_SECONDS);
            }
        }
    }

    private static Story story(long seed) {
        return new Story(Story.hasty().mergeAge(Duration.ofSeconds(AGE_SECONDS)), 1, seed);
    }

    private static void writeFor(Story story, Client.Writer writer, int seconds) {
        for (int passed = 0; passed < seconds; passed += 2) {
            writer.append(1);
            story.pass(2);
        }
    }

    private static long secondsOfUnmergedRows(Story story) {
        return 2
                * story.tablet(0).generations().unmerged().stream()
                        .mapToLong(generation -> generation.rows())
                        .sum();
    }
}
