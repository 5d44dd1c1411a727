package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.record.LogRecord;
import io.tidewater.simulator.check.Batch;
import io.tidewater.simulator.cluster.Client;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A log that can hardly keep up gets the bandwidth that packing again would take. */
class BehindTest {
    private static final int BATCHES_OF_A_LARGE_WRITE = 3000;

    @AutoClose
    final Story story = new Story(Story.hasty().packFanIn(2), 1);

    @Test
    void packsAreNotJoinedJustAfterALargeWriteWasSlow() {
        writeSlowly(BATCHES_OF_A_LARGE_WRITE);
        assertThat(story.manifest().holdings().packs()).hasSize(2);

        story.pass(5);
        story.write(1);
        story.until(this::packsWereJoined);
    }

    @Test
    void aSmallWriteThatWasSlowOnlyShowsADistantStore() {
        writeSlowly(1);

        assertThat(packsWereJoined()).isTrue();
    }

    private void writeSlowly(int batches) {
        story.write(1);
        story.until(() -> !story.manifest().holdings().packs().isEmpty());
        Client.Writer writer = story.open("job");
        var held = story.hold(story.logging(LogRecord.Append.class));
        var written = CompletableFuture.allOf(Stream.generate(() -> writer.append(Batch.MOST_ROWS))
                .limit(batches)
                .toArray(CompletableFuture<?>[]::new));
        story.untilHit(held);
        story.world.runFor(Duration.ofMillis(600));
        held.lift();
        story.await(written);
        story.pass(2);
    }

    private boolean packsWereJoined() {
        return story.manifest().holdings().packs().stream().anyMatch(pack -> pack.level() > 0);
    }
}
