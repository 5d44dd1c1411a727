package io.tidewater.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One process of a local cluster, a node or the blob service, through any number of restarts. Thread-safe. */
public final class Member {
    private static final int LOG_LINES_SHOWN = 15;

    private final String name;
    private final int port;
    private final Path clusterDir;
    private final List<String> command;
    private final Map<String, String> environment;
    private final Map<String, String> settings = new TreeMap<>();
    private List<Integer> cpus = List.of();
    private boolean trustsItsEndpoint;
    private @Nullable Process process;

    /** Asked for at the start. Once a process has gone, {@link Process#onExit} waits for whatever has its number by then. */
    private CompletableFuture<?> exit = CompletableFuture.completedFuture(null);

    /** The settings follow {@code command} as {@code key=value} arguments. */
    Member(String name, int port, Path clusterDir, List<String> command, Map<String, String> environment) {
        this.name = name;
        this.port = port;
        this.clusterDir = clusterDir;
        this.command = command;
        this.environment = environment;
        settings.put("listen", LocalCluster.HOST + ":" + port);
        settings.put("dir", disk().toString());
    }

    /** {@code node-<i>} or {@code blob}, which names its files, and is also its access key id at the blob service. */
    public String name() {
        return name;
    }

    public int port() {
        return port;
    }

    /** Where it listens. */
    public synchronized String url() {
        boolean onlyTls = settings.containsKey("tls-cert") && !settings.containsKey("tls-listen");
        return (onlyTls ? "https://" : "http://") + LocalCluster.HOST + ":" + port;
    }

    /** Where it tells others to reach it, which is how routes name it. */
    public synchronized String address() {
        return settings.getOrDefault("advertise", url());
    }

    public Path log() {
        return clusterDir.resolve(name + ".log");
    }

    /** Gives a setting from the next start on: {@code advertise} or {@code endpoint}, say, to go through a proxy. */
    public synchronized Member set(String key, String value) {
        settings.put(key, value);
        return this;
    }

    /** Lets a node start at any endpoint. The cluster's directory holds its store, whose port may change from one run to the next. */
    synchronized void trustItsEndpoint() {
        trustsItsEndpoint = true;
    }

    public synchronized String setting(String key) {
        return Objects.requireNonNull(settings.get(key), key);
    }

    /** Confines it to these CPUs from the next start on. With none it has this process's. */
    public synchronized Member pinTo(List<Integer> allowed) {
        cpus = List.copyOf(allowed);
        return this;
    }

    /** Starts the process unless it is alive, and returns without waiting for it to listen. */
    public synchronized void start() {
        if (isAlive()) {
            return;
        }
        var arguments = new ArrayList<>(Cores.pinTo(cpus));
        arguments.addAll(command);
        settings.forEach((key, value) -> arguments.add(key + "=" + value));
        if (trustsItsEndpoint && !settings.containsKey("bucket-moved")) {
            arguments.add("bucket-moved=" + setting("endpoint"));
        }
        var builder = new ProcessBuilder(arguments)
                .directory(clusterDir.toFile())
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(log().toFile()));
        // Whatever this shell says about another cluster or a real account is not meant for this process.
        builder.environment().keySet().removeIf(key -> key.startsWith("TIDEWATER_") || key.startsWith("AWS_"));
        builder.environment().putAll(environment);
        try {
            process = Tether.start(builder);
            exit = process.onExit();
            Files.writeString(pidFile(), process.pid() + "\n");
        } catch (IOException e) {
            throw new UncheckedIOException("cannot start " + name + ": " + e.getMessage(), e);
        }
    }

    synchronized boolean wasStarted() {
        return process != null;
    }

    public synchronized boolean isAlive() {
        return process != null && process.isAlive();
    }

    /** Absent while it is down. */
    public synchronized OptionalLong pid() {
        return process != null && process.isAlive() ? OptionalLong.of(process.pid()) : OptionalLong.empty();
    }

    /** SIGKILL. Returns once the process is gone. */
    public void kill() {
        stop(Duration.ZERO).join();
    }

    /** Kills the process and empties its disk. */
    public void wipe() {
        kill();
        Directories.delete(disk());
    }

    /** SIGTERM, and SIGKILL if it is still alive after {@code grace}. Completes once the process is gone. */
    public synchronized CompletableFuture<Void> stop(Duration grace) {
        Process running = process;
        if (running == null) {
            return CompletableFuture.completedFuture(null);
        }
        if (grace.isZero()) {
            running.destroyForcibly();
        } else {
            running.destroy();
            CompletableFuture.delayedExecutor(grace.toMillis(), TimeUnit.MILLISECONDS)
                    .execute(running::destroyForcibly);
        }
        return exit.thenAccept(_ -> {});
    }

    /** SIGSTOP. */
    public void pause() {
        try (var signals = new Signals()) {
            signals.pause(List.of(this));
        }
    }

    /** SIGCONT. */
    public void resume() {
        try (var signals = new Signals()) {
            signals.resume(List.of(this));
        }
    }

    /** The end of its log, for a message about why it stopped. */
    public String lastWords() {
        try {
            List<String> lines =
                    new String(Files.readAllBytes(log()), UTF_8).lines().toList();
            return String.join("\n", lines.subList(Math.max(0, lines.size() - LOG_LINES_SHOWN), lines.size()));
        } catch (IOException e) {
            return "(cannot read " + log() + ")";
        }
    }

    Path pidFile() {
        return clusterDir.resolve(name + ".pid");
    }

    private Path disk() {
        return clusterDir.resolve(name);
    }
}
