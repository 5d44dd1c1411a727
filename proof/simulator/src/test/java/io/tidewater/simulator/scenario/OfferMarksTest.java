package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.format.ShardStriping;
import io.tidewater.simulator.world.SimulatedStore;
import java.time.Duration;
import java.util.HashSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The marks that an owner stores before it offers a merge to a table's home. */
class OfferMarksTest {
    @Test
    void aBucketThatTakesNoMarkIsSentOneAtATime() {
        try (var story = new Story(Story.hasty().sweepInterval(Duration.ofSeconds(60)), 4)) {
            var writers =
                    IntStream.range(0, 8).mapToObj(i -> story.open("job" + i)).toList();
            var sent = new HashSet<String>();
            var hang = story.hold(request -> {
                boolean held = request.puts()
                        && request.key().startsWith("mirrors/")
                        && request.key().contains("/marks/")
                        && ShardStriping.INSTANCE.stripeOf(request.key(), SimulatedStore.STRIPES) == 1;
                if (held) {
                    sent.add(request.key());
                }
                return held;
            });

            for (int round = 0; round < 20; round++) {
                writers.stream().map(writer -> writer.append(1)).toList().forEach(story::await);
                story.checkpoint();
            }

            // The sweep stores marks too.
            assertThat(sent).hasSizeBetween(1, 9);
            hang.lift();
        }
    }
}
