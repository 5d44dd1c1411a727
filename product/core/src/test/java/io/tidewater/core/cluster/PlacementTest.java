package io.tidewater.core.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.cluster.NodeStatus.ShardStatus;
import io.tidewater.core.layout.ShardId;
import io.tidewater.core.layout.ShardMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlacementTest {
    private final Map<String, List<ShardStatus>> owners = new TreeMap<>();
    private final Map<String, Long> capacities = new TreeMap<>();

    @Test
    void anIdleClusterBalancesByCount() {
        start(3, 12, _ -> 0);
        rebalance();
        assertThat(owners.values()).extracting(List::size).containsExactly(4, 4, 4);
    }

    @Test
    void skewedLoadEndsNearTheMeanAndNoiseMovesNothingBack() {
        for (int seed = 0; seed < 200; seed++) {
            var random = new Random(seed);
            start(10, 40, _ -> (long) (4_000_000 * Math.exp(random.nextGaussian() / 3)));
            rebalance();
            assertThat(busiestOverMean()).as("seed " + seed).isLessThan(1.3);

            int moves = 0;
            for (int round = 0; round < 50; round++) {
                moves += apply(placement(load -> (long) (load * (0.98 + 0.04 * random.nextDouble())))
                        .moves());
            }
            assertThat(moves).as("seed " + seed).isLessThanOrEqualTo(5);
        }
    }

    /** The heaviest of these tables is 1.1 times a node's fair share, so it needs a node nearly to itself. */
    @Test
    void thirtyNodesGrownFromTwelveShardsEndNearTheMeanWhereverTheTablesFall() {
        for (int seed = 0; seed < 100; seed++) {
            var random = new Random(seed);
            var tables = new TreeMap<Long, Long>();
            for (int rank = 1; rank <= 10_000; rank++) {
                long load = (long) (20_000_000 / Math.pow(rank, 0.8));
                tables.merge(random.nextLong(HashSpace.SIZE), load, Long::sum);
            }
            Function<ShardId, LongSummaryStatistics> loadOf =
                    shard -> tables.subMap(shard.start(), shard.end()).values().stream()
                            .mapToLong(load -> load)
                            .summaryStatistics();
            start(30, 12, index -> loadOf.apply(ShardId.root(index, 12)).getSum());
            do {
                rebalance();
            } while (splitOne(loadOf));

            assertThat(busiestOverMean()).as("seed " + seed).isLessThan(1.3);
            assertThat(owners.values().stream().mapToInt(List::size).sum())
                    .as("seed " + seed)
                    .isLessThan(100);
        }
    }

    @Test
    void aSlowNodeCarriesLessAndNoiseInItsMeasureMovesNothingBack() {
        start(3, 20, _ -> 10_000_000);
        capacities.putAll(Map.of("node-0", 200_000_000L, "node-1", 85_000_000L, "node-2", 200_000_000L));

        rebalance();

        assertThat(owners.values()).extracting(List::size).containsExactly(8, 4, 8);
        for (long measured : new long[] {75_000_000, 95_000_000}) {
            capacities.put("node-1", measured);
            assertThat(placement(load -> load).moves()).isEmpty();
        }
    }

    @Test
    void equalMachinesThatMeasureAFifthFromTheMedianKeepTheirShards() {
        start(3, 12, _ -> 20_000_000);
        rebalance();
        capacities.putAll(Map.of("node-0", 135_000_000L, "node-1", 165_000_000L, "node-2", 200_000_000L));

        assertThat(placement(load -> load).moves()).isEmpty();
    }

    @Test
    void theFirstRowsToArriveAreNoReasonToMoveAtOnceButANodeWithoutShardsIs() {
        start(2, 8, _ -> 0);
        assertThat(placement(load -> load).moves()).singleElement().matches(move -> !move.forLoad());
        rebalance();

        owners.get("node-0").replaceAll(held -> shard(held.id(), 500_000));

        assertThat(placement(load -> load).moves()).singleElement().matches(Placement.Move::forLoad);
    }

    @Test
    void aNodeThatHasJustStalledIsGivenNothingThoughAnotherHasLongBeenHeavy() {
        start(3, 12, _ -> 10_000_000);
        rebalance();
        owners.get("node-0").replaceAll(held -> shard(held.id(), 13_500_000));
        owners.get("node-1").replaceAll(held -> shard(held.id(), 8_000_000));
        owners.get("node-2").replaceAll(held -> shard(held.id(), 11_000_000));
        var unevenness = new Unevenness(Duration.ofSeconds(6));
        assertThat(lastingTakers(unevenness, 0)).isEmpty();
        assertThat(lastingTakers(unevenness, 7)).containsExactly("node-1");

        owners.get("node-2").replaceAll(held -> shard(held.id(), 5_000_000));

        assertThat(lastingTakers(unevenness, 8)).isEmpty();
        assertThat(lastingTakers(unevenness, 15)).containsExactly("node-2");
    }

    @Test
    void anIdleClusterForgetsWhichNodeWasSlow() {
        start(2, 12, _ -> 0);
        capacities.putAll(Map.of("node-0", 200_000_000L, "node-1", 100_000_000L));

        rebalance();

        assertThat(owners.values()).extracting(List::size).containsExactly(6, 6);
    }

    @Test
    void aDeadNodesShardsAreSharedOut() {
        start(2, 8, _ -> 0);
        rebalance();
        List<ShardId> orphans = IntStream.range(8, 12)
                .mapToObj(index -> ShardId.root(index, 12))
                .toList();
        assertThat(placement(load -> load).deal(orphans).values())
                .containsExactlyInAnyOrder("node-0", "node-1", "node-0", "node-1");
    }

    @Test
    void everyNodeIsHeirToAFewShardsAndIsDealtThose() {
        start(30, 90, _ -> 0);
        rebalance();
        Placement placement = placement(load -> load);
        var map = new ShardMap(90);
        for (NodeStatus heir : placement.able()) {
            Map<ShardId, String> inheritance = placement.inheritance(heir.address(), map);
            assertThat(inheritance).hasSizeLessThanOrEqualTo(9);
            inheritance.forEach((shard, owner) -> {
                var survivors = new Placement(placement.able().stream()
                        .filter(node -> !node.address().equals(owner))
                        .toList());
                List<ShardId> orphans = map.shards().stream()
                        .filter(id -> placement.able().stream()
                                .anyMatch(node -> node.address().equals(owner)
                                        && node.shards().stream()
                                                .anyMatch(held -> held.id().equals(id.name()))))
                        .toList();
                assertThat(survivors.deal(orphans)).containsEntry(shard, heir.address());
            });
        }
        assertThat(placement.able().stream()
                        .mapToInt(heir ->
                                placement.inheritance(heir.address(), map).size())
                        .sum())
                .isEqualTo(90);
    }

    @Test
    void aNodeWithFewShardsIsNotDealtTwoBeforeTheOthersGetOne() {
        start(2, 6, index -> index == 0 ? 50_000_000 : 10_000_000);
        rebalance();
        List<ShardId> orphans = List.of(ShardId.root(6, 12), ShardId.root(7, 12));
        assertThat(placement(load -> load).deal(orphans).values()).containsExactlyInAnyOrder("node-1", "node-0");
    }

    @Test
    void theHeaviestOfTheWidestShardsSplitsFirstWhenNodesOutgrowTheShards() {
        start(2, 5, index -> index == 3 ? 9_000_000 : 1_000_000);
        assertThat(placement(load -> load).splits(3)).containsExactly(new Placement.Split("003", "node-0", false));
        assertThat(placement(load -> load).splits(0)).isEmpty();
    }

    @Test
    void aNodeThatNoMoveCanRelieveSplitsWhileOthersAreStillMoving() {
        start(4, 0, _ -> 0);
        give("node-0", "000", 2, 30_000_000);
        give("node-1", "001", 8, 8_000_000);
        give("node-2", "002", 4, 9_000_000);
        give("node-3", "003", 4, 9_000_000);
        Placement placement = placement(load -> load);

        assertThat(placement.moves()).extracting(Placement.Move::from).containsExactly("node-1");
        assertThat(placement.splits(3))
                .isNotEmpty()
                .allMatch(split -> split.owner().equals("node-0"));
    }

    /** Gives the node the descendants of one first shard, a power of two of them. */
    private void give(String node, String root, int count, long loadEach) {
        List<ShardId> shards = List.of(ShardId.parse(root, 12));
        while (shards.size() < count) {
            shards = shards.stream().flatMap(shard -> shard.children().stream()).toList();
        }
        shards.forEach(id -> owners.get(node).add(shard(id.name(), loadEach)));
    }

    /** All shards begin on the first node. */
    private void start(int nodes, int shards, IntToLongFunction loadOf) {
        IntStream.range(0, nodes).forEach(node -> owners.put("node-" + node, new ArrayList<>()));
        IntStream.range(0, shards)
                .forEach(index -> owners.get("node-0")
                        .add(shard(ShardId.root(index, shards).name(), loadOf.applyAsLong(index))));
    }

    private List<String> lastingTakers(Unevenness unevenness, long second) {
        Placement placement = placement(load -> load);
        unevenness.observe(placement, placement.moves(), second * 1_000_000_000);
        return placement.moves().stream()
                .filter(unevenness::hasLasted)
                .map(move -> move.to().address())
                .toList();
    }

    private double busiestOverMean() {
        var loads = owners.values().stream()
                .mapToLong(
                        shards -> shards.stream().mapToLong(ShardStatus::load).sum())
                .summaryStatistics();
        return loads.getMax() / loads.getAverage();
    }

    private boolean splitOne(Function<ShardId, LongSummaryStatistics> loadOf) {
        for (Placement.Split split : placement(load -> load).splits(3)) {
            ShardId parent = ShardId.parse(split.shard(), 12);
            List<ShardStatus> children = parent.children().stream()
                    .map(child -> shard(child.name(), loadOf.apply(child).getSum()))
                    .toList();
            LongSummaryStatistics tablets = loadOf.apply(parent);
            if (!split.forLoad() || Placement.isDivisible(tablets.getSum(), tablets.getMax())) {
                owners.get(split.owner()).removeIf(held -> held.id().equals(split.shard()));
                owners.get(split.owner()).addAll(children);
                return true;
            }
        }
        return false;
    }

    private void rebalance() {
        int rounds = 0;
        while (apply(placement(load -> load).moves()) > 0) {
            assertThat(++rounds).isLessThan(200);
        }
    }

    private int apply(List<Placement.Move> moves) {
        for (Placement.Move move : moves) {
            ShardStatus shard = owners.get(move.from()).stream()
                    .filter(held -> held.id().equals(move.shard()))
                    .findFirst()
                    .orElseThrow();
            owners.get(move.from()).remove(shard);
            owners.get(move.to().address()).add(shard);
        }
        return moves.size();
    }

    private Placement placement(LongUnaryOperator measured) {
        var idle = new NodeStatus.PoolStatus(1, 0, 0, 0, 0, 0);
        return new Placement(owners.entrySet().stream()
                .map(node -> new NodeStatus(
                        node.getKey(),
                        "run",
                        0,
                        0,
                        true,
                        false,
                        true,
                        capacities.get(node.getKey()),
                        node.getValue().stream()
                                .map(held -> shard(held.id(), measured.applyAsLong(held.load())))
                                .toList(),
                        idle,
                        NodeStatus.Stalled.NOTHING))
                .toList());
    }

    static ShardStatus shard(String id, long load) {
        return new ShardStatus(id, 1, true, 0, 0, 0, load, 0, 0, 0, null);
    }
}
