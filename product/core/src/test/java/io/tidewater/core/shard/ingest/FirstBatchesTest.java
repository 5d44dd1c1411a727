package io.tidewater.core.shard.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.table.TableName;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.store.Due;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class FirstBatchesTest {
    private static final TabletRef HEAVY = new TabletRef(new TableName("web", "heavy"), "id", 0);
    private static final Due NOW = new Due(0, "web");
    private static final Due EARLIER_CHECKPOINT = NOW.plus(Duration.ofSeconds(-3));

    @Test
    void whileANodeCatchesUpOnlyATabletsFirstBatchPassesWaitingCheckpoints() {
        var batches = new FirstBatches(() -> true);

        assertThat(batches.dueOf(HEAVY, NOW).isBefore(EARLIER_CHECKPOINT)).isTrue();
        assertThat(batches.dueOf(HEAVY, NOW)).isEqualTo(NOW);
    }

    @Test
    void otherwiseNoneDoes() {
        assertThat(new FirstBatches(() -> false).dueOf(HEAVY, NOW)).isEqualTo(NOW);
    }
}
