package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.table.PrimaryKey;
import io.tidewater.api.table.TableName;
import io.tidewater.simulator.cluster.JobCopy;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A table with a primary key. The auditors hold each of its versions to the order of its writes, and each read to a plain map. */
class KeyedOrderTest {
    private static final TableName KEYED = new TableName("shop", "keyed");

    @AutoClose
    final Story story = new Story(Story.hasty().mergeAge(Duration.ofDays(1)).mergeBytes(1 << 20), 1);

    KeyedOrderTest() {
        story.await(story.client.createTable(KEYED, new PrimaryKey.ByName(List.of("key"), null, false)));
    }

    @Test
    void aScanResolvesTheRowsThatItFindsUnpublished() {
        append(30);

        assertThat(story.await(story.client.scan(KEYED, false))).isEqualTo(30);
        assertThat(story.await(story.client.scan(KEYED, true))).isEqualTo(30);
    }

    @Test
    void aJobsCommitFollowsEarlierRowsAndKeepsTheOrderOfItsParts() {
        // The parts' ids are drawn, so some run lists them against the order of those.
        for (int run = 0; run < 8; run++) {
            append(3);
            story.await(JobCopy.open(story.cluster, story.client, "fill", List.of(Story.ORDERS))
                    .thenCompose(job -> job.commit(List.of(KEYED), 4)));
        }

        assertThat(story.await(story.client.scan(KEYED, true))).isEqualTo(8 * (3 + 4));
    }

    @Test
    void aClusterBelowLevelFiveRefusesAKey() {
        try (var earlier = Story.atLevel(4, Story.hasty(), 1)) {
            assertThatThrownBy(() -> earlier.await(
                            earlier.client.createTable(KEYED, new PrimaryKey.ByName(List.of("key"), null, false))))
                    .hasMessageContaining("needs level 5");
        }
    }

    private void append(int rows) {
        story.await(story.client.open(KEYED, "feed").thenCompose(writer -> writer.append(rows)));
    }
}
