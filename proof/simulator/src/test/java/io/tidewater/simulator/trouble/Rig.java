package io.tidewater.simulator.trouble;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.cluster.Route;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.connection.Sessions;
import io.tidewater.core.format.Keys;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.runtime.Settings;
import io.tidewater.simulator.cluster.Cluster;
import io.tidewater.simulator.cluster.Ending;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.world.Hardware;
import io.tidewater.simulator.world.Host;
import io.tidewater.simulator.world.Network;
import io.tidewater.simulator.world.SimulatedStore;
import io.tidewater.simulator.world.StoreRequest;
import io.tidewater.simulator.world.World;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Puts nodes with finite resources through half a minute of trouble under a steady load, with a burst of checkpoints in the
 * middle. It is {@code scripts/trouble} at a tenth of the size, without a clock. {@code -Dtimeline=true} prints each second.
 */
final class Rig {
    static final long SEED = Long.getLong("seed", 1);
    static final int START = 30;
    static final int BURST = 45;
    static final int END = 60;
    static final int BUCKETS = 4;

    /** The load goes on until the cluster has been normal for this long, or until {@link #LAST_SECOND}. */
    private static final int CALM_SECONDS = 10;

    private static final int LAST_SECOND = 160;

    final World world;
    final Cluster cluster;
    final Load load;
    private final Ending ending;
    private final Figures figures;
    private final Map<String, Integer> bucketsOfLogs = new HashMap<>();
    private Duration busy = Duration.ZERO;

    Rig(int nodes) {
        this(nodes, SEED);
    }

    Rig(int nodes, long seed) {
        this(Collections.nCopies(nodes, 0.5), seed);
    }

    Rig(List<Double> speeds, long seed) {
        this(speeds, BUCKETS, seed);
    }

    /**
     * A node has a hundredth of the default budgets, so that they fill in as many seconds as a real node's.
     *
     * @param speeds how much of a core each node has
     */
    Rig(List<Double> speeds, int buckets, long seed) {
        int nodes = speeds.size();
        world = new World(seed, Boolean.getBoolean("trace") ? System.out::println : null);
        figures = new Figures(world);
        var store = new SimulatedStore(world, buckets);
        store.setWeather(new SimulatedStore.Weather(100, 0, List.of(), 1000));
        store.observe(new SimulatedStore.Observer() {
            @Override
            public void stored(StoreRequest request) {
                if (request.key().contains(Keys.SHARDS) && request.key().contains("/log/")) {
                    String shard = request.key().split(Keys.SHARDS, 2)[1].split("/", 2)[0];
                    bucketsOfLogs.put(shard, store.bucketOf(request.key()));
                    if (request.verb() == StoreRequest.Verb.PUT_IF_ABSENT
                            && request.bytes().length > Load.BATCH_BYTES) {
                        figures.rowsLogged(shard, request.sender().name());
                    }
                }
            }
        });
        // A cluster begins with at most 1,000 shards.
        int shardsPerNode = Math.min(4, 1000 / nodes);
        cluster = new Cluster(
                world,
                Settings.builder()
                        .shards(shardsPerNode * nodes)
                        .shardsPerNode(shardsPerNode)
                        .memoryBytes(20 << 20)
                        .build(),
                store);
        cluster.setBudget(2 << 20, Sessions.ALLOWANCE_BYTES);
        ending = new Ending(cluster);
        for (double speed : speeds) {
            cluster.setHardware(new Hardware(1, speed, 12_500_000, 130), 1000);
            cluster.addMachine();
        }
        awaitSettled(nodes);
        load = new Load(cluster, figures);
    }

    Machine node(int index) {
        return cluster.machines().get(index);
    }

    /** The tables that these nodes have now count as {@link Figures.Tables#AFFECTED}, wherever they go later. */
    void blame(Machine... nodes) {
        blame(route -> Stream.of(nodes).anyMatch(node -> node.address().equals(route.address())));
    }

    /** The same for the tables whose logs are in this bucket now. */
    void blameBucket(int bucket) {
        blame(route -> bucketsOfLogs.getOrDefault(route.shard(), -1) == bucket);
    }

    private void blame(Predicate<Route> isAffected) {
        List<Route> routes = status().routes().stream().filter(isAffected).toList();
        List<TableName> tables = load.tables().stream()
                .filter(table -> routes.stream().anyMatch(route -> route.contains(HashSpace.positionOf(table, 0))))
                .toList();
        assertThat(tables).as("the tables that the trouble strikes").isNotEmpty();
        figures.classify(tables, Figures.Tables.AFFECTED);
    }

    /** Starts the trouble at {@link #START}, heals everything at {@link #END}, and checks every table's rows at last. */
    Figures run(Runnable trouble) {
        return runUntil(END, trouble);
    }

    /** The same for a trouble that ends at another second. */
    Figures runUntil(int end, Runnable trouble) {
        figures.begin(end);
        load.begin();
        runTo(START);
        Figures.Events before = events();
        trouble.run();
        runTo(BURST);
        load.burst();
        runTo(end);
        cluster.heal();
        for (int second = end; second < LAST_SECOND && figures.calmSeconds() < CALM_SECONDS; second++) {
            runTo(second + 1);
        }
        figures.end(events().since(before));
        System.out.println(figures);
        load.stopAndCheck();
        return figures;
    }

    private void runTo(int last) {
        for (int second = (int) figures.now() + 1; second <= last; second++) {
            world.runFor(figures.until(second));
            int behind = load.streamsBehind();
            figures.sample(behind > load.streams() / 200);
            if (Boolean.getBoolean("timeline")) {
                Duration earlier = busy;
                busy = cluster.machines().stream()
                        .map(node -> node.host().busy())
                        .reduce(Duration.ZERO, Duration::plus);
                System.out.printf(
                        "%3d s: %5.0f batches, %4d streams behind, cores %3d%% busy, %s%n",
                        second,
                        figures.stored(second - 1, second),
                        behind,
                        busy.minus(earlier).toMillis() / 10 / cluster.machines().size(),
                        events());
            }
        }
    }

    private Figures.Events events() {
        return new Figures.Events(
                load.dials(),
                world.coverage().timesOf(Network.SHED),
                count(Counters.Count.TAKEOVERS),
                count(Counters.Count.CLAIMS_LOST));
    }

    /** A process that ends leaves its counts to the coverage. */
    long count(Counters.Count what) {
        return world.coverage().timesOf("counted " + what)
                + cluster.machines().stream()
                        .filter(node -> !node.host().dead())
                        .mapToLong(node -> node.count(what))
                        .sum();
    }

    long timesDrained() {
        return world.coverage().timesOf("logged: node {} cannot keep up while others can, so its shards move: {}");
    }

    private void awaitSettled(int nodes) {
        for (int waited = 0; ; waited += 5) {
            world.runFor(Duration.ofSeconds(5));
            Reply.Status status = status();
            if (status.settled() && status.nodes().size() == nodes) {
                return;
            }
            assertThat(waited).as("seconds until the shards are shared out").isLessThan(300);
        }
    }

    private Reply.Status status() {
        return (Reply.Status) ending.await(
                "a status", cluster.network().ask(new Host(world, "curl"), node(0).address(), new Call.GetStatus()));
    }
}
