package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.runtime.Settings;
import io.tidewater.simulator.cluster.Client;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** With the default settings a cluster has as many logs as its load needs. */
class SmallClusterTest {
    @AutoClose
    private final Story story = new Story(Settings.builder().retention(Duration.ofSeconds(10)), 3);

    @Test
    void itKeepsOneLogForEachNodeUnderATrickle() {
        append(Duration.ofMillis(200), 30);
        assertThat(shards()).isEqualTo(3);

        story.cluster.addMachine();
        story.pass(60);

        assertThat(shards()).isEqualTo(4);
    }

    @Test
    void itSplitsOnceItsLoadHasGrown() {
        append(Duration.ofMillis(10), 12);
        story.pass(20);

        assertThat(shards()).isEqualTo(3 * Settings.defaults().shardsPerNode());
    }

    /** Twenty writers, each of which appends at this interval. */
    private void append(Duration interval, int seconds) {
        List<Client.Writer> writers =
                IntStream.range(0, 20).mapToObj(i -> story.open("job-" + i)).toList();
        for (long round = 0; round < Duration.ofSeconds(seconds).dividedBy(interval); round++) {
            writers.forEach(writer -> writer.append(1));
            story.world.runFor(interval);
        }
    }

    private int shards() {
        return story.cluster.auditors().history().manifests().size();
    }
}
