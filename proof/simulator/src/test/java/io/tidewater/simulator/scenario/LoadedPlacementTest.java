package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.tidewater.api.cluster.NodeStatus.ShardStatus;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.runtime.Settings;
import io.tidewater.protocol.routing.Transport;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.world.Host;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/**
 * The placement in a closed loop: real nodes are offered an uneven load, and one that has more than it can carry finds
 * its log writes queueing. The appends name tables that do not exist, so that gigabytes cost the simulator nothing.
 * {@code -Dnodes=300} takes minutes, and {@code -Dseed=100 -Dseeds=50} tries other seeds.
 */
@ParameterizedClass(name = "seed {0}")
@MethodSource("seeds")
class LoadedPlacementTest {
    private static final int NODES = Integer.getInteger("nodes", 8);
    private static final byte[] BATCH = new byte[8 << 20];

    /** What a simulated node is rated at, in batches a second. */
    private static final double CAPACITY = 240e6 / BATCH.length;

    private final Story story;
    private final Transport writers;
    private final SplittableRandom random;
    private final Map<TableName, Double> shares = new LinkedHashMap<>();
    private final Map<Machine, Double> trueCapacities = new HashMap<>();
    private Set<String> overloaded = Set.of();
    private Map<Machine, Double> loads = new LinkedHashMap<>();

    LoadedPlacementTest(long seed) {
        story = new Story(Settings.builder().shards(12), 1, seed);
        writers = story.cluster.network().seenFrom(new Host(story.world, "writers"), true);
        random = new SplittableRandom(seed);
        while (story.cluster.machines().size() < NODES) {
            story.cluster.addMachine();
        }
        // The busiest table is about a third of a node's share, whatever the size of the cluster.
        int tables = 100 * NODES;
        double sum = IntStream.range(0, tables)
                .mapToDouble(LoadedPlacementTest::weightOf)
                .sum();
        IntStream.range(0, tables).forEach(i -> shares.put(new TableName("load", "t" + i), weightOf(i) / sum));
        story.pass(10 + NODES / 10);
    }

    static LongStream seeds() {
        return LongStream.iterate(Long.getLong("seed", 1), seed -> seed + 1).limit(Long.getLong("seeds", 3));
    }

    private static double weightOf(int table) {
        return Math.pow(1 + Math.floorDiv(table, NODES / 4), -0.9);
    }

    @Test
    void aHeavyUnevenLoadIsSpreadAndThenNothingMoves() {
        long changes = offer(0.75, 120);
        System.out.printf(
                "%d takeovers, and the busiest node is at %.2f of its capacity%n",
                changes, Collections.max(loads.values()) / CAPACITY);
        assertThat(loads.values()).allMatch(load -> load < CAPACITY);
        assertThat(offer(0.75, 90)).isZero();
    }

    @Test
    void aLoadThatComesAndGoesMovesShardsOnce() {
        offer(0.75, 120);
        assertThat(offer(0, 30) + offer(0.75, 30) + offer(0, 30) + offer(0.75, 30))
                .isZero();
    }

    @Test
    void aLightLoadMovesNothing() {
        assertThat(offer(0.25, 60)).isZero();
    }

    @Test
    void aNodeThatIsSlowerThanItsRatingIsRelieved() {
        Machine slow = story.cluster.machines().getLast();
        trueCapacities.put(slow, CAPACITY / 20);
        offer(0.3, 30);
        assertThat(loads.getOrDefault(slow, 0.0)).isLessThan(CAPACITY / 20);
    }

    @Test
    void soIsOneInABusyCluster() {
        offer(0.7, 45);
        Machine slow = Collections.min(loads.keySet(), Comparator.comparing(loads::get));
        trueCapacities.put(slow, CAPACITY / 20);
        offer(0.7, 12);
        assertThat(loads.getOrDefault(slow, 0.0)).isLessThan(CAPACITY / 20);
    }

    @Test
    @ExpectedToFail(value = "Its load may be what makes it late", withExceptions = MultipleFailuresError.class)
    void soIsOneThatHasFarMoreLoadThanTheOthers() {
        Machine slow = story.cluster.machines().getLast();
        shares.replaceAll((table, share) -> story.cluster.ownerOf(table, 0).orElseThrow() == slow ? share : share / 4);
        trueCapacities.put(slow, CAPACITY / 20);
        offer(0.3, 30);
        assertSoftly(fault -> fault.assertThat(loads.getOrDefault(slow, 0.0)).isLessThan(CAPACITY / 20));
    }

    @Test
    void aClusterThatIsTooSmallKeepsItsShardsWhereTheyAre() {
        assertThat(offer(3, 60)).isZero();
    }

    @Test
    void appendsThatWaitForCreditAreCountedOnceAndShowInTheStatus() {
        var table = new TableName("load", "greedy");
        Machine owner = story.cluster.ownerOf(table, 0).orElseThrow();
        var queue = story.hold(request -> request.puts() && request.key().contains("/log/"));
        offer(table, 200);
        story.pass(1);
        // The load is a mean over 30 s, and the budget has let in a twelfth of these.
        long load = 200L * BATCH.length / 30;
        assertThat(busiestShardOf(owner).load()).isBetween(load * 9 / 10, load * 11 / 10);

        // Waits are told after 5 s, and after 6 the held log is blamed instead.
        story.world.runFor(Duration.ofMillis(4500));
        assertThat(busiestShardOf(owner).problem()).contains("appends to load.greedy have waited");
        story.pass(1);
        assertThat(busiestShardOf(owner).problem()).contains("the store has not taken a write");

        queue.lift();
        story.pass(3);
        assertThat(busiestShardOf(owner).problem()).isNull();
        assertThat(busiestShardOf(owner).load()).isBetween(load * 8 / 10, load * 11 / 10);
    }

    private ShardStatus busiestShardOf(Machine machine) {
        return ((Reply.Status) story.await(story.ask(machine, new Call.GetStatus())))
                .nodes().stream()
                        .flatMap(node -> node.shards().stream())
                        .max(Comparator.comparingLong(ShardStatus::load))
                        .orElseThrow();
    }

    /** Offers this share of the whole cluster's capacity, and gives the number of takeovers meanwhile. */
    private long offer(double share, int seconds) {
        long before = story.count(Counters.Count.TAKEOVERS);
        for (int period = 0; period < seconds / 3; period++) {
            var queue =
                    story.hold(request -> overloaded.contains(request.sender().name())
                            && request.puts()
                            && request.key().contains("/log/"));
            for (int second = 0; second < 3; second++) {
                loads = new LinkedHashMap<>();
                shares.forEach((table, ofAll) -> offer(table, ofAll * share * CAPACITY * NODES));
                overloaded = loads.keySet().stream()
                        .filter(machine -> loads.get(machine) > trueCapacities.getOrDefault(machine, CAPACITY))
                        .map(Machine::address)
                        .collect(Collectors.toSet());
                story.pass(1);
            }
            queue.lift();
        }
        return story.count(Counters.Count.TAKEOVERS) - before;
    }

    private void offer(TableName table, double batches) {
        Machine owner = story.cluster.ownerOf(table, 0).orElse(null);
        if (owner == null) {
            // Its shard has just split.
            return;
        }
        loads.merge(owner, batches, Double::sum);
        for (int sent = (int) (batches + random.nextDouble()); sent > 0; sent--) {
            writers.send(
                    owner.address(),
                    List.of(new Call.Append(table, "none", 0, "s", 1, 0, 1, 0, null, RowFormat.NATIVE, BATCH)));
        }
    }
}
