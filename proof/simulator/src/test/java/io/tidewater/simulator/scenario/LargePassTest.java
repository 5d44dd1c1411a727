package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.table.TableName;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.lake.Rows;
import io.tidewater.simulator.lake.ToyLake;
import io.tidewater.simulator.world.Hardware;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A checkpoint of a table that has logged megabytes since its last pack. */
class LargePassTest {
    private static final TableName HEAVY = new TableName("shop", "heavy");
    private static final int BATCHES = 6;
    private static final int ROWS_IN_BATCH = 50;

    @Test
    void itsFileIsMadeSoonerOnMoreCores() {
        assertThat(nanosUntilItsFileIsMade(6)).isLessThan(nanosUntilItsFileIsMade(2) * 3 / 4);
    }

    private static long nanosUntilItsFileIsMade(int cores) {
        try (var story = new Story(Story.hasty().packInterval(Duration.ofMinutes(1)), 1)) {
            story.cluster.setHardware(new Hardware(cores, 1, Long.MAX_VALUE, 100), 1000);
            story.cluster.machines().forEach(Machine::kill);
            story.cluster.machines().forEach(Machine::start);
            story.await(story.client.createTable(HEAVY, Rows.HEAVY_SCHEMA, 1));
            Client.Writer writer = story.await(story.client.open(HEAVY, "job"));
            for (int batch = 0; batch < BATCHES; batch++) {
                story.await(writer.append(ROWS_IN_BATCH));
            }
            var upload = story.hold(Story.uploading(ToyLake.DATA_SUFFIX));
            long start = story.world.nowNanos();
            var receipt = story.client.checkpoint(HEAVY);
            story.untilHit(upload);
            long nanos = story.world.nowNanos() - start;

            upload.lift();
            story.await(receipt);
            assertThat(story.await(story.client.scan(HEAVY, true))).isEqualTo(BATCHES * ROWS_IN_BATCH);
            return nanos;
        }
    }
}
