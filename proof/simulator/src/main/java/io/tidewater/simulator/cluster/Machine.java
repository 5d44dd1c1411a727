package io.tidewater.simulator.cluster;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.core.connection.PeerLinks;
import io.tidewater.core.format.Levels;
import io.tidewater.core.node.Node;
import io.tidewater.core.runtime.ClusterLevel;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.runtime.Environment;
import io.tidewater.protocol.routing.Caller;
import io.tidewater.simulator.lake.ToyLake;
import io.tidewater.simulator.world.Disk;
import io.tidewater.simulator.world.Host;
import io.tidewater.simulator.world.World;
import io.tidewater.store.RetryingStore;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** An address, a disk and a clock, on which a real {@link Node} runs, dies and runs again. */
public final class Machine {
    /** How many calls of clients a node holds. */
    public static final int WAITING_CALLS = 20_000;

    private static final int CORES = 4;

    private final Cluster cluster;
    private final World world;
    private final String address;
    private final Disk disk;
    private Duration clockError = Duration.ZERO;
    private int newestLevel = Levels.NEWEST;
    private Host host;
    private Node node;

    Machine(Cluster cluster, String address) {
        this.cluster = cluster;
        this.world = cluster.world();
        this.address = address;
        this.disk = new Disk(world);
        this.host = new Host(world, address);
        this.node = launch(host);
    }

    public String address() {
        return address;
    }

    public Disk disk() {
        return disk;
    }

    /** The current run of the process, or the last. */
    public Host host() {
        return host;
    }

    public long count(Counters.Count what) {
        return node.counters().get(what);
    }

    /** What its readiness depends on, besides its status. */
    public boolean hasMetPeers() {
        return node.hasMetPeers();
    }

    /** What the node's HTTP routes would forward their calls through. */
    public Caller forwarder() {
        return node.caller();
    }

    /** From its next start it runs a release that knows levels up to this one. */
    public void install(int level) {
        newestLevel = level;
    }

    /** Starts the process, unless it is running. */
    public void start() {
        if (host.dead()) {
            tell("starts");
            host = new Host(world, address);
            host.setClockError(clockError);
            node = launch(host);
        }
    }

    private Node launch(Host process) {
        var store = new RetryingStore(cluster.store().seenFrom(process), process);
        Executor threads = process.pool(cluster::taskTime);
        var environment = new Environment(
                process,
                threads,
                chore -> cluster.whenChoresRun(() -> threads.execute(chore)),
                threads,
                CORES,
                store,
                new PeerLinks(
                        cluster.network().seenFrom(process, true),
                        cluster.network().seenFrom(process, true)),
                new ToyLake(store, threads, cluster::isUnencodable),
                disk,
                (format, _, _, _) -> {
                    throw new TidewaterException(ErrorCode.BAD_REQUEST, "no simulated client sends " + format);
                },
                new ClusterLevel(newestLevel));
        var launched = new Node(address, cluster.settings(), environment);
        var port = new NodePort(cluster, process, launched, threads);
        cluster.network().listen(process, port);
        launched.ousted().thenRun(this::kill);
        // A node that cannot start exits, and its supervisor tries again.
        process.execute(() -> launched.start().thenRun(port::serve).exceptionally(_ -> {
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
