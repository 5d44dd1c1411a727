package io.tidewater.core.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.cluster.NodeStatus.PoolStatus;
import io.tidewater.api.cluster.NodeStatus.ShardStatus;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.ShardMap;
import io.tidewater.core.runtime.Settings;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The placement's rule, applied again and again to a model of a cluster. */
class PlacementTest {
    private static final int ROOTS = 12;
    private static final long CAPACITY = 4 * Standing.LOAD_PER_CORE;

    private final Map<String, List<ShardId>> owned = new TreeMap<>();
    private final Map<String, Long> capacities = new HashMap<>();
    private final Set<String> failedLately = new HashSet<>();
    private final Set<String> full = new HashSet<>();
    private final TreeMap<Long, Long> loadByPosition = new TreeMap<>();
    private int queuedCheckpoints;

    PlacementTest() {
        owned.put("n0", new ArrayList<>(new ShardMap(ROOTS).shards()));
    }

    @Test
    void anIdleClusterSharesTheHashSpaceEvenlyAtEverySize() {
        for (int nodes : List.of(2, 3, 4, 7, 30, 300)) {
            growTo(nodes);
            assertThat(owned.keySet())
                    .allSatisfy(node -> assertThat(spaceOf(node) * nodes).isBetween(0.75, 1.2));
        }
    }

    @Test
    void aNodeFourTimesAsLargeGetsAboutFourTimesAsMuch() {
        capacities.put("n1", 4 * CAPACITY);
        growTo(3);
        assertThat(owned.get("n1")).hasSize(8);
    }

    @Test
    void aHeavyShardMovesNothingWhileItsNodeHasRoom() {
        growTo(3);
        loadByPosition.put(1L, CAPACITY / 2);
        assertThat(settle(false)).isZero();
    }

    @Test
    void unevenTablesEndWithNoNodeFarAboveTheMeanAndNoiseMovesNothingBack() {
        for (int seed = 0; seed < 20; seed++) {
            var model = new PlacementTest();
            var random = new SplittableRandom(seed);
            double sum = IntStream.rangeClosed(1, 10_000)
                    .mapToDouble(rank -> Math.pow(rank, -0.65))
                    .sum();
            for (int rank = 1; rank <= 10_000; rank++) {
                model.loadByPosition.put(
                        random.nextLong(HashSpace.SIZE), (long) (30 * 0.7 * CAPACITY * Math.pow(rank, -0.65) / sum));
            }
            model.growTo(30);
            assertThat(model.statuses())
                    .allSatisfy(node -> assertThat(node.shards().stream()
                                    .mapToLong(ShardStatus::load)
                                    .sum())
                            .isLessThan((long) (1.3 * 0.7 * CAPACITY)));

            model.loadByPosition.replaceAll((_, load) -> (long) (load * random.nextDouble(0.95, 1.05)));
            assertThat(model.settle(true)).isZero();
        }
    }

    @Test
    void aFullNodeIsGivenNothingByAMoveADrainOrADeath() {
        assertGivenNothingOnceAmong(full);
    }

    @Test
    void aNodeThatFailedLatelyIsGivenNothingByAMoveADrainOrADeath() {
        assertGivenNothingOnceAmong(failedLately);
    }

    private void assertGivenNothingOnceAmong(Set<String> troubled) {
        growTo(3);
        troubled.add("n1");
        owned.get("n2").addAll(owned.put("n1", new ArrayList<>()));
        NodeStatus leaver = statuses().getFirst();
        List<NodeStatus> others = statuses().subList(1, 3);

        assertThat(new Placement(statuses(), ROOTS, false).moves())
                .noneMatch(move -> move.to().address().equals("n1"));
        assertThat(new Placement(others, ROOTS, false).evacuate(leaver, others))
                .extracting(move -> move.to().address())
                .hasSize(4)
                .containsOnly("n2");
        assertThat(new Heirs(others, List.of("n0")).of(leaver).values())
                .hasSize(4)
                .containsOnly("n2");
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void aFullNodeInheritsNothingWhileOthersAreAtEase(int nodes) {
        growTo(nodes);
        full.add("n1");
        assertThat(heirsOfTheFirst()).hasSameSizeAs(owned.get("n0")).doesNotContain("n1");
    }

    @Test
    void twoSurvivorsThatBothServeShareADeadNodesShards() {
        growTo(3);
        failedLately.add("n1");
        assertThat(heirsOfTheFirst()).containsExactlyInAnyOrder("n1", "n1", "n2", "n2");
    }

    @Test
    void inABurstAFullSurvivorOfTwoInheritsWhatItHasFollowed() {
        growTo(3);
        full.add("n1");
        queuedCheckpoints = 100;
        assertThat(heirsOfTheFirst()).containsExactlyInAnyOrder("n1", "n1", "n2", "n2");
    }

    @Test
    void oneNodeIsNotGivenMoreThanItCanCarryToSpareAnother() {
        growTo(3);
        failedLately.add("n1");
        owned.get("n2").addAll(owned.put("n1", new ArrayList<>()));
        new ShardMap(ROOTS).shards().forEach(shard -> loadByPosition.put(shard.start(), CAPACITY / 10));
        List<NodeStatus> others = statuses().subList(1, 3);

        assertThat(heirsOfTheFirst()).contains("n1");
        assertThat(new Placement(others, ROOTS, false).evacuate(statuses().getFirst(), others))
                .extracting(move -> move.to().address())
                .contains("n1");
    }

    private Collection<String> heirsOfTheFirst() {
        List<NodeStatus> all = statuses();
        return new Heirs(all.subList(1, all.size()), List.of("n0"))
                .of(all.getFirst())
                .values();
    }

    @Test
    void aNodeThatOneShardHasMadeFullSplitsIt() {
        growTo(3);
        full.add("n1");
        ShardId heavy = owned.get("n1").getFirst();
        loadByPosition.put(heavy.start(), 2 * CAPACITY);
        assertThat(new Placement(statuses(), ROOTS, true).splits(4))
                .containsExactly(new Placement.Split(heavy.name(), "n1", true));
    }

    @Test
    void whileMostNodesAreFullOnlyOneThatHasLongHadRoomIsGivenMore() {
        growTo(3);
        full.addAll(List.of("n0", "n1"));
        owned.get("n0").forEach(shard -> loadByPosition.put(shard.start(), CAPACITY / 3));
        assertThat(new Placement(statuses(), ROOTS, false).moves()).isEmpty();
        assertThat(new Placement(statuses(), ROOTS, true).moves()).hasSize(1);

        loadByPosition.put(owned.get("n2").getFirst().start(), 2 * CAPACITY);
        assertThat(new Placement(statuses(), ROOTS, true).splits(4)).isEmpty();
    }

    @Test
    void shardsAreStillDealtWhenEveryNodeIsFull() {
        growTo(3);
        full.addAll(owned.keySet());
        assertThat(new Heirs(statuses().subList(1, 3), List.of("n0"))
                        .of(statuses().getFirst())
                        .values())
                .containsExactlyInAnyOrder("n1", "n1", "n2", "n2");
    }

    @Test
    void aDeadNodesShardsGoToDifferentNodesThatKnewItBeforehand() {
        growTo(30);
        var map = new ShardMap(ROOTS);
        var before = new Heirs(statuses(), List.of());
        for (NodeStatus dead : statuses()) {
            List<NodeStatus> rest =
                    statuses().stream().filter(node -> !node.equals(dead)).toList();
            Map<String, String> heirs = new Heirs(rest, List.of(dead.address())).of(dead);
            assertThat(heirs.values()).hasSameSizeAs(dead.shards()).doesNotHaveDuplicates();
            heirs.forEach((shard, heir) -> assertThat(before.inheritance(heir, map))
                    .containsEntry(ShardId.parse(shard, ROOTS), dead.address()));
        }
    }

    private void growTo(int nodes) {
        IntStream.range(0, nodes).forEach(index -> owned.putIfAbsent("n" + index, new ArrayList<>()));
        settle(false);
    }

    /** Gives the number of moves and splits that it took. */
    private int settle(boolean atRest) {
        for (int changes = 0; changes < 10_000; ) {
            var placement = new Placement(statuses(), ROOTS, atRest);
            List<Placement.Move> moves = placement.moves();
            List<Placement.Split> splits = moves.isEmpty()
                    ? placement.splits(Settings.defaults().shardsPerNode()).stream()
                            .filter(split -> !split.forLoad() || divides(split.shard()))
                            .toList()
                    : List.of();
            if (moves.isEmpty() && splits.isEmpty()) {
                return changes;
            }
            changes += moves.size() + splits.size();
            moves.forEach(move -> owned.get(move.to().address()).add(remove(move.from(), move.shard())));
            splits.forEach(split -> owned.get(split.owner())
                    .addAll(remove(split.owner(), split.shard()).children()));
        }
        throw new AssertionError("the placement does not settle");
    }

    private ShardId remove(String node, String name) {
        ShardId shard = ShardId.parse(name, ROOTS);
        assertThat(owned.get(node).remove(shard)).isTrue();
        return shard;
    }

    @Test
    void aNodeWithNoShardGetsOneThoughABusyClusterIsAtRest() {
        growTo(4);
        owned.values()
                .forEach(shards -> shards.forEach(
                        shard -> loadByPosition.put(shard.start(), CAPACITY * 96L / 100 / shards.size())));
        owned.put("returned", new ArrayList<>());

        assertThat(new Placement(statuses(), ROOTS, true).moves())
                .map(move -> move.to().address())
                .contains("returned");
    }

    private boolean divides(String name) {
        var loads = loadsIn(ShardId.parse(name, ROOTS)).summaryStatistics();
        return loads.getMax() < loads.getSum() * 7 / 8;
    }

    private LongStream loadsIn(ShardId shard) {
        return loadByPosition.subMap(shard.start(), shard.end()).values().stream()
                .mapToLong(load -> load);
    }

    private double spaceOf(String node) {
        return owned.get(node).stream()
                .mapToDouble(shard -> ShardId.shareOf(shard.name(), ROOTS))
                .sum();
    }

    private List<NodeStatus> statuses() {
        return owned.entrySet().stream()
                .map(node -> new NodeStatus(
                        node.getKey(),
                        "run",
                        0,
                        0,
                        !full.contains(node.getKey()) && !failedLately.contains(node.getKey()),
                        failedLately.contains(node.getKey()),
                        false,
                        false,
                        true,
                        capacities.getOrDefault(node.getKey(), CAPACITY),
                        node.getValue().stream()
                                .map(shard -> new ShardStatus(
                                        shard.name(),
                                        1,
                                        true,
                                        0,
                                        0,
                                        0,
                                        loadsIn(shard).sum(),
                                        0,
                                        0,
                                        0,
                                        null))
                                .toList(),
                        new PoolStatus(1, 0, 0, queuedCheckpoints, 0, 0),
                        NodeStatus.Stalled.NOTHING,
                        2))
                .toList();
    }
}
