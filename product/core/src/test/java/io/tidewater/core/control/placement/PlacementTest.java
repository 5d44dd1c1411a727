package io.tidewater.core.control.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.cluster.NodeReport;
import io.tidewater.api.cluster.NodeReport.BucketWait;
import io.tidewater.api.cluster.NodeReport.PeerWait;
import io.tidewater.api.cluster.NodeReport.Withheld;
import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.cluster.NodeStatus.PoolStatus;
import io.tidewater.api.cluster.NodeStatus.ShardStatus;
import io.tidewater.core.control.membership.Ring;
import io.tidewater.core.format.ClusterMap;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.ShardMap;
import io.tidewater.core.runtime.Settings;
import io.tidewater.core.runtime.Timing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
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
    private static final long CAPACITY = Placement.capacityFor(4);

    private final Map<String, List<ShardId>> owned = new TreeMap<>();
    private final Map<String, Long> capacities = new HashMap<>();
    private final Set<String> failedLately = new HashSet<>();
    private final Set<String> full = new HashSet<>();
    private final TreeMap<Long, Long> loadByPosition = new TreeMap<>();
    private final Set<String> draining = new HashSet<>();
    private final Map<String, PeerWait> answers = new HashMap<>();
    private final Map<String, List<BucketWait>> writes = new HashMap<>();
    private final Map<String, Long> uploads = new HashMap<>();
    private final Map<String, Long> epochs = new HashMap<>();
    private final ShardMap known = new ShardMap(ROOTS);
    private final Set<String> flooded = new HashSet<>();
    private final Set<String> busy = new HashSet<>();
    private final Set<String> overdue = new HashSet<>();
    private final Map<String, Withheld> withheld = new HashMap<>();
    private final Set<String> lagging = new HashSet<>();
    private final Set<String> knownByHeartbeat = new HashSet<>();
    private boolean hasShrunk;
    private ClusterMap map = ClusterMap.empty(0);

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
    void aNewcomerHasItsShareOnlyAfterItsLastShardThoughAnotherNodeIsCoolingDown() {
        growTo(30);
        failedLately.add("n7");
        owned.put("new", new ArrayList<>());
        assertThat(placement(false).hasItsShare("new")).isFalse();

        owned.get("new").add(owned.get("n1").removeFirst());
        assertThat(placement(false).hasItsShare("new")).isFalse();

        settle(false);
        assertThat(placement(false).isSettled()).isFalse();
        assertThat(placement(false).hasItsShare("new")).isTrue();
    }

    @Test
    void ofThreeNodesTheNextMayNotStopWhileTheThirdIsCoolingDown() {
        growTo(3);
        assertThat(placement(false).hasItsShare("n0")).isTrue();

        failedLately.add("n2");

        assertThat(placement(false).hasItsShare("n0")).isFalse();
    }

    @Test
    void noShardSplitsToEvenOutANodeThatHasJustGone() {
        growTo(12);
        int shards = known.shards().size();
        List<ShardId> left = owned.remove("n11");
        IntStream.range(0, left.size()).forEach(heir -> owned.get("n" + heir).add(left.get(heir)));

        hasShrunk = true;
        settle(true);
        assertThat(known.shards()).hasSize(shards);

        hasShrunk = false;
        settle(true);
        assertThat(known.shards()).hasSizeGreaterThan(shards);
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
    void aFullNodeIsGivenNothingByAMoveOrADrain() {
        assertGivenNothingOnceAmong(full);
    }

    @Test
    void aNodeThatFailedLatelyIsGivenNothingByAMoveADrainOrADeath() {
        assertGivenNothingOnceAmong(failedLately);

        assertThat(standbysOf("n0")).hasSize(4).containsOnly("n2");
    }

    private void assertGivenNothingOnceAmong(Set<String> troubled) {
        growTo(3);
        troubled.add("n1");
        owned.get("n2").addAll(owned.put("n1", new ArrayList<>()));
        assertThat(destinations()).doesNotContain("n1");

        draining.add("n0");
        assertThat(destinations()).hasSize(4).containsOnly("n2");
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void aNodeThatIsDrainedInheritsNothing(int nodes) {
        growTo(nodes);
        answerIn(500, "n1");
        write();

        assertThat(standbysOf("n0")).hasSameSizeAs(owned.get("n0")).doesNotContain("n1");
    }

    @Test
    void twoSurvivorsThatBothServeShareADeadNodesShards() {
        growTo(3);
        failedLately.add("n1");

        assertThat(standbysOf("n0")).containsExactlyInAnyOrder("n1", "n1", "n2", "n2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"n1", "n0 n1 n2"})
    void aFullStandbyInheritsWhatItHasFollowed(String nodes) {
        growTo(3);
        full.addAll(List.of(nodes.split(" ")));
        write();

        assertThat(standbysOf("n0")).containsExactlyInAnyOrder("n1", "n1", "n2", "n2");
    }

    @Test
    void oneNodeIsNotGivenMoreThanItCanCarryToSpareAnother() {
        growTo(3);
        failedLately.add("n1");
        owned.get("n2").addAll(owned.put("n1", new ArrayList<>()));
        known.shards().forEach(shard -> loadByPosition.put(shard.start(), CAPACITY / 10));

        assertThat(standbysOf("n0")).contains("n1");
        draining.add("n0");
        assertThat(destinations()).contains("n1");
    }

    /** Who takes each of the node's shards if it dies. */
    private List<String> standbysOf(String dead) {
        var rest = new ClusterView(
                map,
                statuses().stream().filter(node -> !node.address().equals(dead)).toList(),
                List.of(dead));
        return owned.get(dead).stream()
                .map(shard -> rest.standbyOf(view().holderOf(shard.name())).orElseThrow())
                .toList();
    }

    @Test
    void aNodeThatOneShardHasMadeFullSplitsIt() {
        growTo(3);
        full.add("n1");
        ShardId heavy = owned.get("n1").getFirst();
        loadByPosition.put(heavy.start(), CAPACITY);
        loadByPosition.put(heavy.end() - 1, CAPACITY);

        settle(true);

        assertThat(known.isSplit(heavy)).isTrue();
        assertThat(known.shards()).hasSize(ROOTS + 1);
    }

    @Test
    void noShardSplitsForItsLoadWhileMostNodesAreFlooded() {
        growTo(3);
        flooded.addAll(List.of("n0", "n1"));
        ShardId heavy = owned.get("n1").getFirst();
        loadByPosition.put(heavy.start(), CAPACITY / 2);
        loadByPosition.put(heavy.end() - 1, CAPACITY / 2);
        settle(true);
        assertThat(known.isSplit(heavy)).isFalse();

        flooded.remove("n0");
        settle(true);
        assertThat(known.isSplit(heavy)).isTrue();
    }

    @Test
    void whileMostNodesAreFullOnlyOneThatHasLongHadRoomIsGivenMore() {
        growTo(3);
        full.addAll(List.of("n0", "n1"));
        owned.get("n0").forEach(shard -> loadByPosition.put(shard.start(), CAPACITY / 3));

        assertThat(placement(false).moves()).isEmpty();
        assertThat(placement(true).moves()).hasSize(1);

        loadByPosition.put(owned.get("n2").getFirst().start(), CAPACITY);
        loadByPosition.put(owned.get("n2").getFirst().end() - 1, CAPACITY);
        assertThat(settle(true)).isZero();
    }

    @Test
    void aDeadNodesShardsGoToDifferentNodesThatKnewItBeforehandWithOrWithoutAMap() {
        growTo(30);
        for (ClusterMap some : List.of(map, ClusterMap.empty(0))) {
            map = some;
            ClusterView before = view();
            owned.forEach((dead, shards) -> {
                List<String> standbys = standbysOf(dead);
                assertThat(standbys)
                        .allMatch(standby ->
                                Collections.frequency(standbys, standby) <= Math.ceilDiv(shards.size(), Ring.REACH));
                for (int i = 0; i < shards.size(); i++) {
                    assertThat(before.followedBy(standbys.get(i)))
                            .contains(before.holderOf(shards.get(i).name()));
                }
            });
        }
    }

    @Test
    void anOutlierIsEmptiedInOneStepOntoItsStandbys() {
        growTo(12);
        List<String> standbys = standbysOf("n7");
        answerIn(300, "n7");

        assertThat(destinations()).containsExactlyInAnyOrderElementsOf(standbys);
    }

    @Test
    void whenMostNodesAreSlowNothingMoves() {
        growTo(5);
        answerIn(1_000, "n0", "n1", "n2");
        answerIn(10_000, "n3");

        assertThat(settle(false)).isZero();
    }

    @Test
    void theFirstNodeToShowWhatAllSufferIsNoOutlier() {
        growTo(5);
        owned.keySet().forEach(node -> answers.put(node, new PeerWait(node, 0, 200)));
        answerIn(300, "n3");

        assertThat(settle(false)).isZero();
    }

    @Test
    void aLateNodeWhoseThreadsAreBusyIsDrainedOnlyOnceItIsOverdue() {
        growTo(5);
        busy.add("n3");
        answerIn(3_000, "n3");
        assertThat(settle(false)).isZero();

        outliers().onlyLateNode().ifPresent(overdue::add);
        assertThat(destinations()).hasSameSizeAs(owned.get("n3"));
    }

    @Test
    void aBusyNodeIsNeverOverdueWhileAnotherIsLateOrDrainedOrItsLoadExplainsIt() {
        growTo(12);
        busy.addAll(List.of("n1", "n2"));
        answerIn(300, "n1", "n2");
        assertThat(outliers().onlyLateNode()).isEmpty();

        answers.remove("n2");
        assertThat(outliers().onlyLateNode()).contains("n1");

        loadByPosition.put(owned.get("n1").getFirst().start(), CAPACITY / 4);
        assertThat(outliers().onlyLateNode()).isEmpty();

        loadByPosition.clear();
        withheld.put("n5", new Withheld(60, 60));
        write();
        assertThat(outliers().onlyLateNode()).isEmpty();
    }

    @Test
    void aStarvedNodeIsDrainedThoughItIsPromptBusyAndHasTheMostLoad() {
        growTo(3);
        busy.add("n1");
        loadByPosition.put(owned.get("n1").getFirst().start(), CAPACITY / 2);
        withheld.put("n1", new Withheld(30, 100));
        assertThat(destinations()).isEmpty();

        withheld.put("n1", new Withheld(55, 65));
        assertThat(settle(false)).isEqualTo(4);

        withheld.put("n1", new Withheld(0, 65));
        assertThat(settle(false)).isZero();
        withheld.clear();
        assertThat(settle(false)).isPositive();
    }

    @Test
    void theFirstNodeToReportWhatAllMachinesSufferIsNotDrained() {
        growTo(5);
        owned.keySet().forEach(node -> withheld.put(node, new Withheld(0, 50)));
        withheld.put("n3", new Withheld(60, 60));

        assertThat(settle(false)).isZero();
    }

    @Test
    void nodesThatAreTooStarvedToReportTheirWaitsAreBehind() {
        growTo(5);
        knownByHeartbeat.addAll(List.of("n1", "n2", "n3"));
        lagging.addAll(List.of("n2", "n3", "n4"));

        assertThat(statuses())
                .filteredOn(outliers()::isBehind)
                .map(NodeStatus::address)
                .containsExactly("n2", "n3");
    }

    @Test
    void aNodeThatIsSlowWithTwiceItsShareIsLevelledAndNotEmptied() {
        growTo(5);
        owned.get("n3").addAll(owned.remove("n4"));
        busy.add("n3");
        answerIn(300, "n3");

        assertThat(destinations()).hasSize(1);
    }

    @Test
    void aNodeThatIsSlowForItsLoadIsLevelledAndNotEmptied() {
        growTo(5);
        owned.get("n3").forEach(shard -> loadByPosition.put(shard.start(), CAPACITY / 3));
        answerIn(1_000, "n3");

        assertThat(destinations()).hasSize(1);
    }

    @Test
    void aSlowLinkEmptiesItsNodeAndASlowBucketDoesNot() {
        growTo(3);
        writes.put("n0", List.of(new BucketWait(1, 4, 2_000, 3_000)));
        for (String other : List.of("n1", "n2")) {
            writes.put(other, List.of(new BucketWait(0, 4, 10, 30), new BucketWait(1, 0, 2_000, 2_000)));
        }
        assertThat(destinations()).isEmpty();

        for (String other : List.of("n1", "n2")) {
            writes.put(other, List.of(new BucketWait(0, 4, 10, 30), new BucketWait(1, 0, 30, 30)));
        }
        assertThat(destinations()).hasSize(4);
    }

    @Test
    void movesUnderWayAreCappedAcrossTheCluster() {
        growTo(100);
        IntStream.range(100, 200).forEach(index -> owned.put("n" + index, new ArrayList<>()));
        write();
        write();
        assertThat(destinations()).hasSize(8);

        growTo(200);
        IntStream.range(0, 60).forEach(index -> writes.put("n" + index, List.of(new BucketWait(0, 4, 2_000, 3_000))));
        write();
        write();
        assertThat(map.aside()).hasSize(60);
        assertThat(destinations()).hasSizeBetween(16, 24);
    }

    @Test
    void aNodeStaysAsideUntilItHasRestedAndAnswersAndUploadsPromptly() {
        growTo(3);
        answerIn(500, "n1");
        assertThat(settle(false)).isEqualTo(4);

        answerIn(60, "n1");
        assertThat(settle(false)).isZero();

        answers.clear();
        uploads.put("n1", 3_000L);
        assertThat(settle(false)).isZero();

        uploads.clear();
        failedLately.add("n1");
        assertThat(settle(false)).isZero();

        failedLately.clear();
        assertThat(settle(false)).isEqualTo(4);
    }

    @Test
    void aNodeStaysAsideThroughASilence() {
        growTo(3);
        answerIn(500, "n2");
        settle(false);

        var without = new ClusterView(map, statuses().subList(0, 2), List.of("n2"));
        map = new Placement(without, known, Settings.builder().shards(12).build(), false, false, Set.of())
                .toMap(statuses().getFirst());

        assertThat(map.aside()).map(ClusterMap.Member::address).containsExactly("n2");
    }

    @Test
    void aNodeThatHasMendedRestsNoLongerOnceMostOthersAreBehind() {
        growTo(3);
        answerIn(500, "n1");
        settle(false);
        answers.clear();
        failedLately.add("n1");

        answerIn(1_000, "n0", "n2");
        write();

        assertThat(map.aside()).isEmpty();
    }

    @Test
    void anHeirWhoseLinkIsFullIsNotDrainedAndTheDrainedNodeComesBack() {
        growTo(12);
        known.shards().forEach(shard -> loadByPosition.put(shard.start(), CAPACITY / 12));
        answerIn(300, "n1");
        settle(false);
        String heir = Collections.max(
                owned.keySet(), Comparator.comparingLong(node -> reportOf(node).load()));
        answers.clear();
        failedLately.add("n1");
        write();
        assertThat(map.aside()).map(ClusterMap.Member::address).containsExactly("n1");

        answerIn(300, heir);
        write();

        assertThat(map.aside()).isEmpty();
    }

    @Test
    void nodesThatFailOneAfterAnotherLeaveHalfWorking() {
        growTo(4);
        for (String node : List.of("n0", "n1", "n2")) {
            answerIn(300, node);
            settle(false);
        }

        assertThat(map.aside()).map(ClusterMap.Member::address).containsExactly("n0", "n1");
    }

    @Test
    void aClusterWithRoomEmptiesSeveralOutliersAtOnce() {
        growTo(12);
        answerIn(300, "n1", "n2", "n3");
        write();

        assertThat(map.aside()).map(ClusterMap.Member::address).containsExactly("n1", "n2", "n3");
    }

    private void answerIn(long millis, String... nodes) {
        List.of(nodes).forEach(node -> answers.put(node, new PeerWait(node, millis, millis)));
    }

    private void growTo(int nodes) {
        IntStream.range(0, nodes).forEach(index -> owned.putIfAbsent("n" + index, new ArrayList<>()));
        settle(false);
    }

    private ClusterView view() {
        return new ClusterView(map, statuses(), List.of());
    }

    private Outliers outliers() {
        return new Outliers(view(), new Timing(Settings.defaults().failureTimeout()));
    }

    private Placement placement(boolean atRest) {
        return new Placement(view(), known, Settings.builder().shards(12).build(), atRest, hasShrunk, overdue);
    }

    private List<String> destinations() {
        return placement(false).moves().values().stream()
                .map(NodeStatus::address)
                .toList();
    }

    private void write() {
        map = placement(false).toMap(statuses().getFirst());
    }

    /** Writes maps and obeys them until they stop changing. Gives the number of moves and splits that it took. */
    private int settle(boolean atRest) {
        int changes = 0;
        for (int round = 0; round < 1_000; round++) {
            ClusterView before = view();
            map = new Placement(before, known, Settings.builder().shards(12).build(), atRest, hasShrunk, overdue)
                    .toMap(before.live().getFirst());
            if (map.saysTheSameAs(before.map()) && map.shards().stream().allMatch(place -> place.movesFrom() == 0)) {
                return changes;
            }
            for (ClusterMap.Assignment place : map.shards()) {
                if (place.splits() || place.movesFrom() > 0) {
                    changes++;
                    ShardId shard = remove(before.holderOf(place.shard()).node().address(), place.shard());
                    owned.get(place.owner()).addAll(place.splits() ? shard.children() : List.of(shard));
                    epochs.put(place.shard(), place.movesFrom() + 1);
                    owned.get(place.owner()).forEach(held -> known.learn(held.name()));
                }
            }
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

        assertThat(placement(true).moves().values()).map(NodeStatus::address).contains("returned");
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
                        !failedLately.contains(node.getKey()),
                        failedLately.contains(node.getKey()),
                        lagging.contains(node.getKey()),
                        draining.contains(node.getKey()),
                        true,
                        capacities.getOrDefault(node.getKey(), CAPACITY),
                        node.getValue().stream()
                                .map(shard -> new ShardStatus(
                                        shard.name(),
                                        epochs.getOrDefault(shard.name(), 1L),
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
                        new PoolStatus(1, 0, 0, 0, 0, 0),
                        NodeStatus.Stalled.NOTHING,
                        2,
                        knownByHeartbeat.contains(node.getKey()) ? null : reportOf(node.getKey()),
                        null))
                .toList();
    }

    /** A full node's logs are late by turns. */
    private NodeReport reportOf(String node) {
        List<ShardId> shards = owned.get(node);
        return new NodeReport(
                map.number(),
                shards.stream().flatMapToLong(this::loadsIn).sum(),
                flooded.contains(node),
                !busy.contains(node),
                withheld.get(node),
                answers.values().stream()
                        .filter(wait -> !wait.address().equals(node))
                        .toList(),
                List.of(),
                writes.getOrDefault(node, List.of(new BucketWait(0, 4, 10, full.contains(node) ? 1_000 : 30))),
                false,
                uploads.getOrDefault(node, 100L),
                shards.stream()
                        .map(ShardId::name)
                        .filter(shard -> !divides(shard))
                        .toList());
    }
}
