package io.tidewater.core.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.cluster.NodeStatus.PoolStatus;
import io.tidewater.api.cluster.NodeStatus.ShardStatus;
import io.tidewater.core.layout.ShardMap;
import java.util.Collection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs in who inherits a dead node's shards. {@link PlacementTest} pins today's rule, and changes with a fix. */
class KnownPlacementTest {
    private static final int SHARDS_EACH = 4;

    @Test
    @ExpectedToFail(value = "K16: an heir that failed lately passes every turn", withExceptions = AssertionError.class)
    void twoSurvivorsThatBothServeShareADeadNodesShards() {
        assertThat(heirsAmong(node(1, false, true), node(2, true, false))).contains("n1", "n2");
    }

    @Test
    @ExpectedToFail(value = "N57: a full heir keeps its turn", withExceptions = AssertionError.class)
    void aFullNodeInheritsNothingWhileOthersAreAtEase() {
        assertThat(heirsAmong(node(1, false, false), node(2, true, false), node(3, true, false)))
                .doesNotContain("n1");
    }

    private static Collection<String> heirsAmong(NodeStatus... survivors) {
        NodeStatus dead = node(0, true, false);
        return new Heirs(List.of(survivors), List.of(dead.address())).of(dead).values();
    }

    private static NodeStatus node(int number, boolean steady, boolean failedLately) {
        List<ShardStatus> shards = new ShardMap(4 * SHARDS_EACH)
                .shards().stream()
                        .skip((long) number * SHARDS_EACH)
                        .limit(SHARDS_EACH)
                        .map(shard -> new ShardStatus(shard.name(), 1, true, 0, 0, 0, 0, 0, 0, 0, null))
                        .toList();
        return new NodeStatus(
                "n" + number,
                "run",
                0,
                0,
                steady,
                failedLately,
                false,
                false,
                true,
                4 * Standing.LOAD_PER_CORE,
                shards,
                new PoolStatus(1, 0, 0, 0, 0, 0),
                NodeStatus.Stalled.NOTHING,
                2);
    }
}
