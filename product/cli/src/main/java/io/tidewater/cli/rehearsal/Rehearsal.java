package io.tidewater.cli.rehearsal;

import io.tidewater.cluster.ClusterOptions;
import io.tidewater.cluster.Directories;
import io.tidewater.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * A training run for an ahead-of-time cache, against a small cluster. After {@code node} come the flags that record a
 * node, and after {@code client} the command that starts a recording JVM.
 */
public final class Rehearsal {
    private static final Duration TIME_TO_SAVE_THE_RECORDING = Duration.ofMinutes(1);

    private Rehearsal() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
        List<String> recording = List.of(arguments).subList(1, arguments.length);
        Path dir = Files.createTempDirectory("tidewater-rehearsal");
        try {
            if (arguments[0].equals("node")) {
                trainNode(dir, recording);
            } else {
                trainClient(dir, recording);
            }
        } finally {
            Directories.delete(dir);
        }
        System.exit(0);
    }

    private static void trainNode(Path dir, List<String> jvmFlags) throws IOException {
        var options = ClusterOptions.in(dir)
                .withNodes(2)
                .withTls(true)
                .withBuckets(2)
                .withNodeSettings(LoadRehearsal.NODE_SETTINGS)
                .withNodeJvmFlags(jvmFlags);
        try (LocalCluster cluster = new LocalCluster(options).start()) {
            new CommandRehearsal(dir, cluster.environment()).play();
            LoadRehearsal.play(cluster);
            cluster.node(0).stop(TIME_TO_SAVE_THE_RECORDING).join();
        }
    }

    /** In a JVM of its own, because every command pays to load each class that was recorded. */
    private static void trainClient(Path dir, List<String> java) throws IOException, InterruptedException {
        try (LocalCluster cluster = new LocalCluster(ClusterOptions.in(dir).withNodes(1)).start();
                var doorman = new TlsDoorman(dir)) {
            var command = new ArrayList<>(java);
            command.addAll(List.of(
                    CommandRehearsal.class.getName(),
                    dir.toString(),
                    doorman.url(),
                    doorman.certificate().toString()));
            var process = new ProcessBuilder(command).inheritIO();
            process.environment().keySet().removeIf(name -> name.startsWith("TIDEWATER_"));
            process.environment().putAll(cluster.environment());
            if (process.start().waitFor() != 0) {
                throw new IOException("the commands failed");
            }
        }
    }
}
