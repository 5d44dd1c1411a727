package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.Levels;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.runtime.Settings;
import io.tidewater.core.shard.state.ShardState;
import io.tidewater.core.shard.state.Tablet;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.cluster.Cluster;
import io.tidewater.simulator.cluster.Ending;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.world.Fate;
import io.tidewater.simulator.world.Host;
import io.tidewater.simulator.world.Rule;
import io.tidewater.simulator.world.StoreRequest;
import io.tidewater.simulator.world.World;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The verbs that scenarios are told in. Besides what a scenario asserts, every promise is checked at every step of it,
 * and {@link #close} requires the cluster to finish its work and clean up.
 */
final class Story implements AutoCloseable {
    static final TableName ORDERS = new TableName("shop", "orders");

    final World world;
    final Cluster cluster;
    final Client client;
    private final Ending ending;
    private int clients;

    /** Three nodes, one shard, and the table {@link #ORDERS}. */
    Story() {
        this(hasty(), 1);
    }

    Story(Settings.Builder settings, int tablets) {
        this(settings, tablets, 1);
    }

    Story(Settings.Builder settings, int tablets, long seed) {
        this(settings, tablets, new World(seed, Boolean.getBoolean("trace") ? System.out::println : null));
    }

    Story(Settings.Builder settings, int tablets, World world) {
        this(settings, tablets, world, Levels.NEWEST);
    }

    /** A cluster that stays at this level until a later release is installed on its machines. */
    static Story atLevel(int level, Settings.Builder settings, int tablets) {
        return new Story(settings, tablets, new World(1, null), level);
    }

    /** So many nodes, dealt to three zones. */
    static Story inZones(int nodes, Settings.Builder settings, int tablets, long seed) {
        return new Story(settings, tablets, new World(seed, null), Levels.NEWEST, nodes, 3);
    }

    private Story(Settings.Builder settings, int tablets, World world, int level) {
        this(settings, tablets, world, level, 3, 0);
    }

    private Story(Settings.Builder settings, int tablets, World world, int level, int nodes, int zones) {
        this.world = world;
        cluster = new Cluster(world, settings.build());
        cluster.install(level);
        cluster.setZones(zones);
        ending = new Ending(cluster);
        for (int i = 0; i < nodes; i++) {
            cluster.addMachine();
        }
        client = newClient();
        await(client.createTable(ORDERS, tablets));
        until(() -> cluster.machines().stream()
                .allMatch(machine -> await(ask(machine, new Call.GetStatus())) instanceof Reply.Status status
                        && status.nodes().size() == nodes
                        && status.settled()));
    }

    /** Packs, trims and deletes almost at once, and merges only when asked. */
    static Settings.Builder hasty() {
        return Settings.builder()
                .shards(1)
                .shardsPerNode(0)
                .packInterval(Duration.ofMillis(500))
                .retention(Duration.ofSeconds(1))
                .packRetention(Duration.ofMillis(500))
                .sweepInterval(Duration.ofMillis(500));
    }

    Client newClient() {
        return new Client(cluster, "client-" + clients++);
    }

    <T> T await(CompletableFuture<T> outcome) {
        return ending.await("the operation", outcome);
    }

    void until(BooleanSupplier condition) {
        assertThat(world.runUntil(condition, Ending.PATIENCE))
                .as("the awaited event happened")
                .isTrue();
    }

    void pass(int seconds) {
        world.runFor(Duration.ofSeconds(seconds));
    }

    Client.Writer open(String stream) {
        return await(client.open(ORDERS, stream));
    }

    /** Appends through a client of its own, and waits for the acknowledgement. */
    void write(int rows) {
        Client other = newClient();
        await(other.open(ORDERS, other.host().name()).thenCompose(writer -> writer.append(rows)));
    }

    void writeTo(int tablet, int rows) {
        String stream = IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> "filler-" + i)
                .filter(name -> HashSpace.tabletOf(name, tablet(0).definition().tablets()) == tablet)
                .findFirst()
                .orElseThrow();
        await(newClient().open(ORDERS, stream).thenCompose(writer -> writer.append(rows)));
    }

    void checkpoint() {
        await(newClient().checkpoint(ORDERS));
    }

    int rows() {
        return await(newClient().scan(ORDERS, false));
    }

    int rowsInBase() {
        return await(newClient().scan(ORDERS, true));
    }

    ShardState state() {
        return cluster.auditors().history().manifestOf(ORDERS, 0);
    }

    Tablet tablet(int index) {
        return cluster.auditors().history().tablet(ORDERS, index);
    }

    Machine owner() {
        return cluster.ownerOf(ORDERS, 0).orElseThrow();
    }

    List<Machine> peersOf(Machine machine) {
        return cluster.machines().stream()
                .filter(other -> !other.equals(machine))
                .toList();
    }

    long count(Counters.Count what) {
        return cluster.machines().stream()
                .mapToLong(machine -> machine.count(what))
                .sum();
    }

    void awaitOwnerOtherThan(Machine old) {
        until(() -> !owner().equals(old));
    }

    /** Freezes the owner until another node has claimed its shard, and gives the frozen one. */
    Machine freezeOwner() {
        Machine old = owner();
        old.pause();
        awaitOwnerOtherThan(old);
        return old;
    }

    void restartOwner() {
        Machine old = owner();
        old.kill();
        awaitOwnerOtherThan(old);
        old.start();
    }

    /** The node stays up and can reach the store, but it and its peers get no news of each other. */
    void estrange(Machine machine) {
        for (String peer : cluster.addresses()) {
            if (!peer.equals(machine.address())) {
                cluster.network().cut(peer, machine.address());
                cluster.network().cut(machine.address(), peer);
            }
        }
        hold(sentBy(machine).and(request -> Keys.isHeartbeat(request.key())));
    }

    /** From now on this client reaches only that node. */
    void confine(Client confined, Machine machine) {
        for (Machine other : peersOf(machine)) {
            cluster.network().cut(confined.host().name(), other.address());
            cluster.network().cut(other.address(), confined.host().name());
        }
    }

    /** Sends one call to one node, with no retry. */
    CompletableFuture<Reply> ask(Machine machine, Call<?> call) {
        return cluster.network().ask(new Host(world, "curl"), machine.address(), call);
    }

    /** Writes one more row, and runs until the log is trimmed past its present end and everything that can be deleted has been. */
    void cleanUp() {
        long end = state().position();
        writeTo(0, 1);
        until(() ->
                cluster.auditors().history().newestSnapshotOf(state().shard()).orElse(0L) > end);
        ending.awaitCleanBucket();
        pass(5);
    }

    Rule<StoreRequest, Fate> when(Predicate<StoreRequest> matches, Fate fate) {
        return cluster.store().when(matches, fate);
    }

    Rule<StoreRequest, Fate> hold(Predicate<StoreRequest> matches) {
        return when(matches, Fate.HELD);
    }

    void untilHit(Rule<?, ?> rule) {
        until(() -> rule.hits() > 0);
    }

    /** Requests that would put such a record in a log. */
    Predicate<StoreRequest> logging(Class<? extends LogRecord> kind) {
        return request ->
                cluster.auditors().history().recordsIn(request).stream().anyMatch(kind::isInstance);
    }

    static Predicate<StoreRequest> uploading(String suffix) {
        return request -> request.puts() && request.key().endsWith(suffix);
    }

    static Predicate<StoreRequest> sentBy(Machine machine) {
        Host process = machine.host();
        return request -> request.sender().equals(process);
    }

    @Override
    public void close() {
        cluster.heal();
        cluster.machines().forEach(Machine::start);
        ending.useEveryTable();
        ending.awaitUnattendedWork();
        ending.awaitCleanBucket();
    }

    static Predicate<StoreRequest> reading(String partOfKey) {
        return request ->
                request.verb() == StoreRequest.Verb.GET && request.key().contains(partOfKey);
    }
}
