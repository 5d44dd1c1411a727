package io.tidewater.simulator.cluster;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.connection.PeerLinks;
import io.tidewater.core.memory.Budget;
import io.tidewater.core.memory.MemoryPool;
import io.tidewater.core.memory.MemoryUse;
import io.tidewater.core.memory.NodeMemory;
import io.tidewater.core.node.Node;
import io.tidewater.core.runtime.Binding;
import io.tidewater.core.runtime.ClusterLevel;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.runtime.Environment;
import io.tidewater.core.runtime.Sender;
import io.tidewater.core.runtime.TakeoverPhase;
import io.tidewater.protocol.routing.Caller;
import io.tidewater.simulator.lake.ToyLake;
import io.tidewater.simulator.world.Disk;
import io.tidewater.simulator.world.Hardware;
import io.tidewater.simulator.world.Host;
import io.tidewater.simulator.world.Priority;
import io.tidewater.simulator.world.World;
import io.tidewater.store.RetryingStore;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An address, a disk and a clock, on which a real {@link Node} runs, dies and runs again. */
public final class Machine {
    /** How many calls of clients a node holds. */
    public static final int WAITING_CALLS = 20_000;

    private static final int CORES = 4;
    private static final int BACKGROUND_THREADS = 48;

    private final Cluster cluster;
    private final World world;
    private final String address;
    private final @Nullable String zone;
    private final Disk disk;
    private Duration clockError = Duration.ZERO;
    private int newestLevel;
    private int crawls;
    private boolean expectsItsShards;
    private String refusal = "";
    private Host host;
    private Node node;
    private NodeMemory memory;

    @SuppressWarnings("NullAway.Init") // launch
    private Budget requestMemory;

    Machine(Cluster cluster, String address, @Nullable String zone) {
        this.cluster = cluster;
        this.zone = zone;
        this.world = cluster.world();
        this.address = address;
        this.newestLevel = cluster.newestLevel();
        this.disk = new Disk(world);
        this.host = new Host(world, address, cluster.hardware());
        this.memory = cluster.newMemory();
        this.node = launch(host);
    }

    public String address() {
        return address;
    }

    public @Nullable String zone() {
        return zone;
    }

    /** What the node said when it last could not start. */
    public String refusal() {
        return refusal;
    }

    public Disk disk() {
        return disk;
    }

    /** The current run of the process, or the last. */
    public Host host() {
        return host;
    }

    public Budget requestMemory() {
        return requestMemory;
    }

    public MemoryPool memoryFor(MemoryUse use) {
        return memory.pool(use);
    }

    public long count(Counters.Count what) {
        return node.counters().get(what);
    }

    public Duration timeIn(TakeoverPhase phase) {
        return node.counters().timeIn(phase);
    }

    /** What its readiness depends on, besides its status. */
    public boolean hasMetPeers() {
        return node.hasMetPeers();
    }

    /** What the node's HTTP routes would forward their calls through. */
    public Caller forwarder() {
        return node.caller();
    }

    /** Whether the node keeps a copy of the schemas of this append's tablet. The append is not made. */
    public boolean knowsSchemasOf(Call.Append append) {
        var binding = new Binding(append);
        // A shard passes over the call of a sender who has left.
        node.append(binding, append, Sender.of(Futures.completed(new Reply.Done())), Runnable::run);
        return binding.tablet(_ -> null) != null;
    }

    /** Has this run of the node store its figures of usage, as the server does. */
    public void keepUsage() {
        node.keepUsage();
    }

    /** From its next start it runs a release that knows levels up to this one. */
    public void install(int level) {
        newestLevel = level;
    }

    /** From its next start it reads its former shards' logs while it joins, as a server does unless others serve a busy cluster. */
    public void expectItsShards() {
        expectsItsShards = true;
    }

    /** Starts the process, unless it is running. */
    public void start() {
        if (host.dead()) {
            tell("starts");
            host = new Host(world, address, cluster.hardware());
            host.setClockError(clockError);
            memory = cluster.newMemory();
            node = launch(host);
        }
    }

    private Node launch(Host process) {
        var store = WatchedStore.of(
                new RetryingStore(cluster.store().seenFrom(process), process.newThread(), address()),
                cluster.store()::wanted);
        int cores = process.hardware().map(Hardware::cores).orElse(CORES);
        // The pools and their priorities are those of the server's NodeThreads.
        Function<Priority, Executor> pool = priority -> process.pool(cores, priority, cluster::taskTime);
        Executor chores = pool.apply(Priority.BELOW_PASSES);
        var environment = new Environment(
                process,
                process.pool(BACKGROUND_THREADS, Priority.NORMAL, cluster::taskTime),
                chore -> cluster.whenChoresRun(() -> chores.execute(chore)),
                pool.apply(Priority.BELOW_APPENDS),
                cores,
                store,
                new PeerLinks(
                        cluster.network().seenFrom(process, true),
                        cluster.network().seenFrom(process, true)),
                new ToyLake(store, pool.apply(Priority.NORMAL), cluster::isUnencodable, world::spend),
                disk,
                (format, _, _, _, _) -> {
                    throw new TidewaterException(ErrorCode.BAD_REQUEST, "no simulated client sends " + format);
                },
                new ClusterLevel(newestLevel));
        var launched = new Node(address, cluster.settings().inZone(zone), memory, environment);
        Scheduler sockets = process.newThread();
        var port = new NodePort(cluster, process, sockets, launched, pool.apply(Priority.NORMAL));
        requestMemory = port.requestMemory();
        cluster.network().listen(process, sockets, port);
        process.hardware().ifPresent(_ -> launched.watchForLag(sockets));
        cluster.network().handshakesOf(process).ifPresent(launched::watchForLag);
        launched.watchProcessors(process::processorTime);
        launched.ousted().thenRun(this::kill);
        // A node that cannot start exits, and its supervisor tries again.
        process.execute(() -> launched.start(expectsItsShards)
                .thenRun(port::serve)
                .exceptionally(why -> {
                    refusal = String.valueOf(why.getMessage());
                    kill();
                    world.after(Duration.ofSeconds(1), this::start);
                    return null;
                }));
        return launched;
    }

    public void kill() {
        if (!host.dead()) {
            tell("ends");
            host.kill();
            cluster.network().close(host);
            for (Counters.Count what : Counters.Count.values()) {
                world.coverage().add("counted " + what, count(what));
            }
        }
    }

    /** Hands the shards over, and then ends the process, as the server does even if that failed. */
    public CompletableFuture<Void> stop() {
        tell("drains");
        Host stopping = host;
        return CompletableFuture.supplyAsync(node::drain, stopping)
                .thenCompose(drained -> drained)
                .exceptionally(_ -> null)
                .thenRunAsync(this::kill, stopping);
    }

    /** Gives the node a socket thread that runs nothing until {@code relief} completes. */
    public void swampUntil(CompletableFuture<?> relief) {
        tell("is swamped");
        node.watchForLag(relief::thenRun);
    }

    /** Gives the node a socket thread on which every task waits this long. */
    public void lagBy(Duration delay) {
        tell("lags by " + delay);
        node.watchForLag(task -> world.after(delay, task));
    }

    public void pause() {
        tell("is paused");
        host.pause();
    }

    public void wake() {
        if (host.paused()) {
            tell("wakes");
            host.wake();
        }
    }

    /** Until it is healed, the process is stopped and let run by turns. Short turns make it crawl, and long ones stutter. */
    public void crawl(Duration running, Duration stopped) {
        tell("runs for " + running + " after each stop of " + stopped);
        takeTurns(++crawls, running, stopped);
    }

    private void takeTurns(int crawl, Duration running, Duration stopped) {
        if (crawl == crawls) {
            host.pause();
            world.after(stopped, () -> {
                if (crawl == crawls) {
                    host.wake();
                    world.after(running, () -> takeTurns(crawl, running, stopped));
                }
            });
        }
    }

    /** Ends a pause or a crawl, and heals its links. */
    public void heal() {
        crawls++;
        host.link().heal();
        host.storeLink().heal();
        wake();
    }

    public void setClockError(Duration error) {
        tell("has a clock that is wrong by " + error);
        clockError = error;
        host.setClockError(error);
        cluster.auditors().allowForClockError(error);
    }

    private void tell(String what) {
        world.note(() -> "== " + address + " " + what);
    }

    @Override
    public String toString() {
        return address;
    }
}
