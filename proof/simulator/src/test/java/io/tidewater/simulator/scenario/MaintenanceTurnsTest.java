package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static io.tidewater.simulator.scenario.Story.uploading;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.table.TableName;
import io.tidewater.core.Counters.Count;
import io.tidewater.simulator.lake.ToyLake;
import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A shard has one round of maintenance going at a time, and somebody waits for those that remove rows. */
class MaintenanceTurnsTest {
    private static final int CROWD = 12;

    @AutoClose
    private final Story story = new Story(Story.hasty().mergeAge(Duration.ofDays(1000)), 1);

    @Test
    void aDeleteDoesNotWaitForEveryTableThatWantsCompaction() {
        var slow = new TableName("shop", "slow");
        fill(slow, 1);
        var keys = new ArrayList<String>();
        var firstRound = story.hold(uploading(ToyLake.METADATA_SUFFIX)
                .and(request -> keys.add(request.key()) && request.key().equals(keys.getFirst())));
        var slowDelete = story.client.beginDelete(slow, 0, Long.MAX_VALUE).thenCompose(story.client::finish);
        story.untilHit(firstRound);
        for (int table = 0; table < CROWD; table++) {
            fill(new TableName("shop", "crowd" + table), 4);
        }
        story.write(2);
        CompletableFuture<Long> deleted =
                story.client.finish(story.await(story.client.beginDelete(ORDERS, 0, Long.MAX_VALUE)));
        story.pass(1);
        assertThat(story.count(Count.REWRITES)).isZero();

        firstRound.lift();

        assertThat(story.await(deleted)).isEqualTo(2);
        assertThat(story.count(Count.REWRITES)).isLessThan(CROWD);
        story.await(slowDelete);
        story.until(() -> story.count(Count.REWRITES) > CROWD);
    }

    private void fill(TableName table, int commits) {
        story.await(story.client.createTable(table, 1));
        for (int commit = 0; commit < commits; commit++) {
            story.await(story.client.open(table, "job").thenCompose(writer -> writer.append(1)));
            story.await(story.client.checkpoint(table));
        }
    }
}
