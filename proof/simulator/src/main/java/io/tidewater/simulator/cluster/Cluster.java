package io.tidewater.simulator.cluster;

import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.core.connection.Sessions;
import io.tidewater.core.format.ClusterMap;
import io.tidewater.core.format.Envelope;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.Levels;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.memory.MemoryUse;
import io.tidewater.core.memory.NodeMemory;
import io.tidewater.core.runtime.Settings;
import io.tidewater.simulator.check.Auditors;
import io.tidewater.simulator.world.Hardware;
import io.tidewater.simulator.world.Network;
import io.tidewater.simulator.world.SimulatedStore;
import io.tidewater.simulator.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Machines, the network between them and their store, with every check attached. */
public final class Cluster {

    private static final double QUICK_TASK_MILLIS = 1;

    private final World world;
    private final SimulatedStore store;
    private final Network network;
    private final Auditors auditors;
    private final List<Machine> machines = new ArrayList<>();
    private final Set<TableName> unencodable = new HashSet<>();
    private final Map<TableName, Long> healedAt = new HashMap<>();
    private final List<Runnable> starvedChores = new ArrayList<>();
    private Settings settings;
    private int zones;
    private long heapBytes;
    private boolean clientsHaveTokens;
    private long budgetBytes = 256 << 20;
    private int allowanceBytes = Sessions.ALLOWANCE_BYTES;
    private int waitingCalls = Machine.WAITING_CALLS;
    private @Nullable Hardware hardware;
    private int newestLevel = Levels.NEWEST;
    private boolean choresStarve;
    private double slowestTaskMillis = QUICK_TASK_MILLIS;

    public Cluster(World world, Settings settings) {
        this.world = world;
        this.settings = settings;
        this.store = new SimulatedStore(world);
        this.network = new Network(world);
        this.auditors = new Auditors(world, store, network, settings);
    }

    /** Without the checks: for a bucket with a history that they have not seen, or a load that is too heavy for them. */
    public Cluster(World world, Settings settings, SimulatedStore restored) {
        this.world = world;
        this.settings = settings;
        this.store = restored;
        this.network = new Network(world);
        this.auditors = new Auditors(world, new SimulatedStore(world), new Network(world), settings);
    }

    public World world() {
        return world;
    }

    public Settings settings() {
        return settings;
    }

    public SimulatedStore store() {
        return store;
    }

    /** From now on, nodes tell clients apart as if each had a token of its own. */
    public void giveClientsTokens() {
        clientsHaveTokens = true;
    }

    boolean clientsHaveTokens() {
        return clientsHaveTokens;
    }

    public Network network() {
        return network;
    }

    public Auditors auditors() {
        return auditors;
    }

    public List<Machine> machines() {
        return List.copyOf(machines);
    }

    public List<String> addresses() {
        return machines.stream().map(Machine::address).toList();
    }

    /** Machines that are added from now on run a release that knows levels up to this one. */
    public void install(int level) {
        newestLevel = level;
    }

    int newestLevel() {
        return newestLevel;
    }

    /** Machines and clients that are added from now on are dealt to so many zones. */
    public void setZones(int count) {
        zones = count;
    }

    @Nullable
    String zoneOf(int number) {
        return zones == 0 ? null : "zone-" + Math.floorMod(number, zones);
    }

    public Machine addMachine() {
        var machine = new Machine(this, "node-" + machines.size(), zoneOf(machines.size()));
        machines.add(machine);
        return machine;
    }

    /** Starts a second machine under the same address, which leads to the new one from now on. */
    public Machine addTwinOf(Machine first) {
        var twin = new Machine(this, first.address(), first.zone());
        machines.add(twin);
        return twin;
    }

    /** A dead machine that nothing will start again. */
    public void forget(Machine machine) {
        machines.remove(machine);
    }

    /** For each node that starts from now on. */
    public void setSettings(Settings changed) {
        settings = changed;
    }

    /** The machine that the last claim in the tablet's shard names. */
    public Optional<Machine> ownerOf(TableName table, int tablet) {
        return Optional.ofNullable(auditors.history().manifestOf(table, tablet).claim())
                .map(LogRecord.Claim::address)
                .map(address -> machines.get(addresses().indexOf(address)));
    }

    /** The machine that the newest cluster map names. */
    public Optional<Machine> placer() {
        return Optional.ofNullable(store.objects().lowerEntry(Keys.MAPS + "~"))
                .filter(object -> Keys.isMap(object.getKey()))
                .map(object -> Envelope.MAP
                        .read(object.getKey(), object.getValue(), ClusterMap.class)
                        .placer())
                .flatMap(placer -> machines.stream()
                        .filter(machine -> machine.address().equals(placer.address()))
                        .findFirst());
    }

    /** Bounds the unanswered calls of clients at each node that starts from now on. */
    public void setBudget(long bytes, int allowance) {
        budgetBytes = bytes;
        allowanceBytes = allowance;
    }

    /** Each node that starts from now on has a heap of this size, and not one with room for everything. */
    public void setHeap(long bytes) {
        heapBytes = bytes;
    }

    NodeMemory newMemory() {
        return heapBytes == 0
                ? NodeMemory.ample(settings)
                : new NodeMemory(new MemoryUse.Sizes(heapBytes, settings.memoryBytes(), 0, 0));
    }

    /** Gives each node that starts from now on finite resources, and room for so many calls of clients. */
    public void setHardware(Hardware finite, int calls) {
        hardware = finite;
        waitingCalls = calls;
    }

    @Nullable
    Hardware hardware() {
        return hardware;
    }

    int waitingCalls() {
        return waitingCalls;
    }

    long budgetBytes() {
        return budgetBytes;
    }

    int allowanceBytes() {
        return allowanceBytes;
    }

    /** Bounds how long a task takes on any node's background threads and workers. */
    public void setSlowestTask(double millis) {
        slowestTaskMillis = millis;
    }

    Duration taskTime() {
        return world.dice().millis(0.01, slowestTaskMillis);
    }

    /** Leaves no processor time for any node's chores, as a flood of appends does. */
    public void starveChores() {
        choresStarve = true;
    }

    void whenChoresRun(Runnable start) {
        if (choresStarve) {
            starvedChores.add(start);
        } else {
            start.run();
        }
    }

    /** Makes every pass over this table fail. */
    public void breakEncodingOf(TableName table) {
        unencodable.add(table);
    }

    /** Whether the table's encoding has been broken at any time since this step. */
    public boolean couldNotEncode(TableName table, long sinceStep) {
        return unencodable.contains(table) || healedAt.getOrDefault(table, -1L) >= sinceStep;
    }

    boolean isUnencodable(TableDefinition table) {
        return unencodable.contains(table.name());
    }

    /** Ends every fault except wrong clocks. Dead machines stay dead. */
    public void heal() {
        world.note(() -> "== everything heals");
        store.heal();
        network.heal();
        unencodable.forEach(table -> healedAt.put(table, world.steps()));
        unencodable.clear();
        slowestTaskMillis = QUICK_TASK_MILLIS;
        choresStarve = false;
        starvedChores.forEach(Runnable::run);
        starvedChores.clear();
        machines.forEach(Machine::heal);
    }
}
