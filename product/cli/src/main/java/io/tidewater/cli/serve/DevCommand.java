package io.tidewater.cli.serve;

import io.tidewater.api.text.Words;
import io.tidewater.blob.Profile;
import io.tidewater.cli.command.Action;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.terminal.Terminal;
import io.tidewater.cluster.ClusterOptions;
import io.tidewater.cluster.LocalCluster;
import io.tidewater.cluster.Supervisor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "dev",
        header = "Run a cluster on this machine until interrupted.",
        description = {
            "The blob service and each node are separate processes, and one that dies is started again. DIR holds the"
                    + " bucket, the pid and log files, and a file `env` to source in other shells.",
            "With --set store=gs://BUCKET/PREFIX, the blob service stands in for Google Cloud Storage. If endpoint is set"
                    + " too, the nodes use that store with your own credentials, and an empty endpoint means the cloud itself."
        },
        footer = {"tidewater dev", "tidewater dev --nodes 1 --dir /tmp/trial --port 7500 --blob-profile s3"})
public final class DevCommand extends Action {
    @Option(names = "--nodes", paramLabel = "N", description = "How many nodes. Default: 3.")
    private int nodes = 3;

    @Option(names = "--dir", paramLabel = "DIR", description = "Where the cluster keeps its data. Default: .tidewater.")
    private Path dir = Path.of(".tidewater");

    @Option(
            names = "--port",
            paramLabel = "PORT",
            description = "Node i listens on PORT+i, the blob service on PORT+99. 0 picks free ports. Default: 7400.")
    private int port = 7400;

    @Option(
            names = "--blob-profile",
            paramLabel = "NAME",
            description = "The store's delays and faults: none, s3, s3-strict or s3-bad. Default: none.")
    private Profile blobProfile = Profile.NONE;

    @Option(
            names = "--set",
            paramLabel = "KEY=VALUE",
            description = "A setting for every node. `tidewater settings` lists them.")
    private Map<String, String> settings = new HashMap<>();

    @Override
    public Exit run(Terminal terminal) throws IOException {
        var cluster = new LocalCluster(options().withNodeJvmFlags(javaOptions(terminal)));
        var supervisor = new Supervisor(cluster, terminal::note);
        Runtime.getRuntime().addShutdownHook(new Thread(supervisor::stop));
        terminal.note("Starting the blob service and " + Words.counted(nodes, "node") + " in " + cluster.dir());
        cluster.start();

        Path env = Files.writeString(cluster.dir().resolve("env"), exports(cluster.environment()));
        report(
                terminal,
                Map.of("ready", true, "urls", cluster.urls(), "env", env.toString()),
                "ready at " + String.join(",", cluster.urls()));
        terminal.note("In another shell: source " + env + "\nThe console is at "
                + cluster.urls().getFirst() + "/. Ctrl-C stops everything.");
        supervisor.run();
        return Exit.DONE;
    }

    private ClusterOptions options() {
        NodeFlags.resolve(spec, settings, Map.of());
        try {
            return ClusterOptions.in(dir)
                    .withNodes(nodes)
                    .withPort(port)
                    .withBlobProfile(blobProfile.toString())
                    .withNodeSettings(settings);
        } catch (IllegalArgumentException e) {
            throw badUsage(String.valueOf(e.getMessage()));
        }
    }

    /** The launcher gave these flags to this JVM, and the nodes should have them too. */
    private static List<String> javaOptions(Terminal terminal) {
        return terminal.variable("TIDEWATER_JAVA_OPTS").stream()
                .flatMap(Pattern.compile("\\s+")::splitAsStream)
                .filter(flag -> !flag.isEmpty())
                .toList();
    }

    private static String exports(Map<String, String> variables) {
        return variables.entrySet().stream()
                .map(variable -> "export " + variable.getKey() + "=" + variable.getValue() + "\n")
                .collect(Collectors.joining());
    }
}
