package io.tidewater.bench.rig;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.bench.history.RunClock;
import io.tidewater.cluster.Jvm;
import io.tidewater.cluster.LocalCluster;
import io.tidewater.cluster.Member;
import io.tidewater.cluster.Tether;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Backs the bench's cluster up under load and restores that, with the commands that an operator would run. */
public final class BackupDrill implements AutoCloseable {
    private static final String MAIN = "io.tidewater.cli.Main";
    private static final String VAULT = "s3://vault/bench";

    /** What the manual says is enough. */
    private static final String HEAP = "-Xmx2g";

    private final LocalCluster cluster;
    private final Consumer<String> narration;
    private final List<Process> processes = new CopyOnWriteArrayList<>();
    private CompletableFuture<Long> backedUp = new CompletableFuture<>();

    BackupDrill(LocalCluster cluster, Consumer<String> narration) {
        this.cluster = cluster;
        this.narration = narration;
    }

    /** Begins the backup at that time of the run. */
    public void start(RunClock clock, Duration at) {
        long micros = TimeUnit.MICROSECONDS.convert(at);
        backedUp = CompletableFuture.supplyAsync(
                () -> {
                    long began = clock.micros();
                    run("backup", "--to", VAULT);
                    return began;
                },
                CompletableFuture.delayedExecutor(
                        clock.until(micros).toNanos(), TimeUnit.NANOSECONDS, Thread::startVirtualThread));
    }

    /** Waits for the backup, and restores it. Gives the time of the run at which it began. */
    public long restore() {
        long began = Futures.await(backedUp);
        run("restore", "--from", VAULT, "--store", restoredStore());
        return began;
    }

    /** Ends the old cluster, and starts its nodes afresh on the restored one, which must be sound. */
    public void serveRestored() {
        cluster.nodes().forEach(Member::wipe);
        run("verify", "--store", restoredStore());
        cluster.nodes().forEach(node -> node.set("store", restoredStore()));
        cluster.startNodes();
    }

    private String restoredStore() {
        return cluster.store().replace(",", "-restored,") + "-restored";
    }

    private void run(String... arguments) {
        Path log = cluster.dir().resolve(arguments[0] + ".log");
        var command = new ArrayList<>(cluster.pinToSpareCores());
        command.addAll(Jvm.command(List.of(HEAP), MAIN, List.of(arguments)));
        var builder = new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile());
        builder.environment().keySet().removeIf(key -> key.startsWith("TIDEWATER_") || key.startsWith("AWS_"));
        builder.environment().putAll(cluster.environment());
        try {
            Process process = Tether.start(builder);
            processes.add(process);
            int status = process.onExit().join().exitValue();
            List<String> said = Files.readAllLines(log);
            String end = String.join(" ", said.subList(Math.max(0, said.size() - 2), said.size()));
            if (status != 0) {
                throw new TidewaterException(
                        ErrorCode.UNAVAILABLE, "tidewater " + arguments[0] + " exited with " + status + ": " + end);
            }
            narration.accept(arguments[0] + ": " + end);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        backedUp.cancel(false);
        processes.forEach(Process::destroyForcibly);
    }
}
