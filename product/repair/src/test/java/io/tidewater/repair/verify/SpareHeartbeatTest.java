package io.tidewater.repair.verify;

import static io.tidewater.api.time.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.time.ThreadScheduler;
import io.tidewater.core.format.ClusterFile;
import io.tidewater.core.format.Envelope;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.ShardStriping;
import io.tidewater.lake.IcebergLake;
import io.tidewater.repair.loss.Repair;
import io.tidewater.repair.loss.StoredCluster;
import io.tidewater.store.MemoryBucket;
import io.tidewater.store.ObjectStore;
import io.tidewater.store.RetryingStore;
import io.tidewater.store.StripedBucket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The first bucket was wound back alone, and only a heartbeat in the second shows how far a log had come. */
class SpareHeartbeatTest {
    @AutoClose
    private final ThreadScheduler timers = new ThreadScheduler("store", Throwable::printStackTrace);

    private final MemoryBucket second = new MemoryBucket("s3://lake/second");
    private final ObjectStore store = new RetryingStore(
            new StripedBucket(
                    List.of(new MemoryBucket("s3://lake/first"), second), ShardStriping.INSTANCE, MemoryBucket::new),
            timers);

    @BeforeEach
    void beat() {
        await(ClusterFile.openOrCreate(store, ClusterFile.fresh(2)));
        var status = Map.of("shards", List.of(Map.of("id", "000", "position", 5)), "pool", Map.of());
        second.put(
                Keys.heartbeat(Keys.heartbeatsIn(1), "http://node"),
                Envelope.HEARTBEAT.write(Map.of("status", status)));
    }

    @Test
    void verifyNamesTheShortLog() {
        assertThat(Verifier.verify(store, _ -> {}).faults())
                .singleElement()
                .asString()
                .contains("shard 000", "reached 5");
    }

    @Test
    void itsTablesAreNotLocated() {
        var faults = new ArrayList<String>();

        new StoredCluster(store).tables(faults::add);

        assertThat(faults).singleElement().asString().contains("had reached 5");
    }

    @Test
    void acceptLossNamesIt() {
        assertThat(new Repair(store, IcebergLake.forOneReading(store), 0).plan().losses())
                .containsExactly(new Repair.Loss("000", 0, 5));
    }
}
