package io.tidewater.core.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.tidewater.api.cluster.NodeStatus.ShardStatus;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class CapacityTest {
    private long nowNanos;
    private long busyNanos;
    private double behind;
    private final Capacity capacity = new Capacity(() -> busyNanos, 0);

    @Test
    void halfOfTheCoresMeansTwiceTheLoadWhateverABurstTookAndWhicheverShardsLeave() {
        run(30, 0.5, true, shards(50_000_000, "a", "b"));
        run(10, 1, false, shards(50_000_000, "a", "b"));
        assertThat(capacity.estimate()).isCloseTo(200_000_000L, withinPercentage(1));

        run(1, 0.25, true, shards(50_000_000, "a"));
        assertThat(capacity.estimate()).isCloseTo(200_000_000L, withinPercentage(1));
    }

    @Test
    void aNodeThatStoresLessWithAsMuchCpuCountsAsSlowerAtOnce() {
        run(30, 0.8, true, shards(80_000_000, "a"));
        run(1, 0.8, true, shards(40_000_000, "a"));

        assertThat(capacity.estimate()).isCloseTo(50_000_000L, withinPercentage(1));
    }

    @Test
    void aNodeWhoseLogsAreAllBehindIsFullThoughHalfOfItsCoresAreIdle() {
        behind = 1;
        run(30, 0.5, true, shards(50_000_000, "a", "b"));

        assertThat(capacity.estimate()).isCloseTo(100_000_000L, withinPercentage(1));
    }

    @Test
    void aQuietNodeHasNoEstimate() {
        run(30, 0.5, true, shards(50_000_000, "a"));
        run(1, 0.1, true, shards(100_000, "a"));

        assertThat(capacity.estimate()).isNull();
    }

    private static List<ShardStatus> shards(long loadEach, String... ids) {
        return Arrays.stream(ids).map(id -> PlacementTest.shard(id, loadEach)).toList();
    }

    private void run(int seconds, double shareOfCores, boolean typical, List<ShardStatus> shards) {
        for (int second = 0; second < seconds; second++) {
            nowNanos += 1_000_000_000;
            busyNanos += (long) (shareOfCores * 1e9);
            capacity.observe(nowNanos, shards, behind, typical);
        }
    }
}
