package io.tidewater.cli.bench;

import io.tidewater.api.error.TidewaterException;
import io.tidewater.bench.Bench;
import io.tidewater.bench.BenchOptions;
import io.tidewater.bench.load.Part;
import io.tidewater.bench.report.Report;
import io.tidewater.cli.command.Action;
import io.tidewater.cli.command.ClusterFlags;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.serve.NodeFlags;
import io.tidewater.cli.terminal.Terminal;
import io.tidewater.store.cloud.CloudStore;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "bench",
        header = "Offer a workload to a cluster, measure it, and check every row.",
        description = {
            "Starts a cluster of its own unless given --url. Exits with 1 if any check fails or any work is unfinished."
        },
        footer = {
            "tidewater bench --workload workloads/small.json",
            "tidewater bench --workload workloads/dense.json --deployed --report dense.json",
            "tidewater bench --workload workloads/small.json --url http://127.0.0.1:7400"
        })
public final class BenchCommand extends Action {
    @Option(names = "--workload", required = true, paramLabel = "FILE", description = "See workloads/FORMAT.md.")
    private Path workload = Path.of("");

    @Option(names = "--report", paramLabel = "FILE", description = "Write the whole report there as JSON.")
    private @Nullable Path report;

    @Option(names = "--seed", paramLabel = "N", description = "Replaces the workload's seed.")
    private @Nullable Long seed;

    @Mixin
    private DeploymentFlags deploymentFlags = new DeploymentFlags();

    @Option(
            names = "--node-build",
            paramLabel = "DIR",
            description = "Run the nodes of this other built checkout or unpacked tarball.")
    private @Nullable Path nodeBuild;

    @Option(
            names = "--node-cores",
            paramLabel = "N",
            description = "Confine each node to N cores and 4 GiB a core; 0 for no limit. Default: 4.")
    private int nodeCores = BenchOptions.DEFAULT_NODE_CORES;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting for every node.")
    private Map<String, String> settings = new HashMap<>();

    @Option(names = "--node-jvm-flag", paramLabel = "FLAG", description = "For every node's JVM, such as a profiler.")
    private List<String> nodeJvmFlags = new ArrayList<>();

    @Option(
            names = "--keep",
            paramLabel = "DIR",
            description = "Run in this empty directory, and leave the logs and the tables behind.")
    private @Nullable Path keep;

    @Option(
            names = "--url",
            paramLabel = "URL",
            description = "Load an existing cluster: any nodes, separated by commas. Faults are skipped, and receipts"
                    + " are read from its store with the usual AWS_* variables.")
    private @Nullable String url;

    @Option(names = "--endpoint", paramLabel = "URL", description = "With --url: its store. Or set AWS_ENDPOINT_URL.")
    private @Nullable String endpoint;

    @Option(
            names = "--store",
            paramLabel = "URL",
            description = "With one --endpoint for each bucket of a striped cluster: its buckets, in that order.")
    private @Nullable String store;

    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            description = "With --url. Or set TIDEWATER_TOKEN_FILE or TIDEWATER_TOKEN.")
    private @Nullable Path tokenFile;

    @Option(
            names = "--ca-file",
            paramLabel = "FILE",
            description = "With --url: PEM certificates to trust. Or set TIDEWATER_CA_FILE.")
    private @Nullable Path caFile;

    @Option(
            names = "--part",
            paramLabel = "I/N",
            description = "Offer part I, from 0, of a load that N machines share, and check nothing yet.")
    private @Nullable String part;

    @Option(
            names = "--start",
            paramLabel = "TIME",
            description = "With --part: time 0, the same on every machine, in Unix seconds or as 2030-01-01T12:00:00Z.")
    private @Nullable String start;

    @Option(names = "--part-file", paramLabel = "FILE", description = "With --part: where to record what it saw.")
    private @Nullable Path partFile;

    @Option(
            names = "--merge",
            arity = "1..*",
            paramLabel = "FILE",
            description = "Check the cluster against every part's file, and report on them as one run.")
    private List<Path> parts = new ArrayList<>();

    @Option(
            names = "--check",
            paramLabel = "I/N",
            description =
                    "Read back only share I of the tables: to save time, or while other machines --merge the rest.")
    private @Nullable String check;

    @Option(
            names = "--clock-skew",
            paramLabel = "DURATION",
            description = "With --merge: the most by which the machines' clocks differ. Default: 50ms.")
    private Duration clockSkew = BenchOptions.DEFAULT_CLOCK_SKEW;

    @Option(
            names = "--backup-at",
            paramLabel = "DURATION",
            description = "Run a backup from this time on. Afterwards, restore it and check every row of that too.")
    private @Nullable Duration backupAt;

    @Override
    public Exit run(Terminal terminal) {
        checkUsage();
        BenchOptions.Builder options = options(terminal);
        if (part != null && start != null && partFile != null) {
            Bench.runPart(
                    options.part(parsePart(part), parseStart(start), partFile).build(), terminal::note);
            return report(terminal, Map.of("part_file", partFile.toString()), "Recorded " + part + " in " + partFile);
        }
        Report outcome = parts.isEmpty()
                ? Bench.run(options.build(), terminal::note)
                : Bench.merge(options.build(), parts, terminal::note);
        report(terminal, outcome, outcome.summary());
        return outcome.passed() ? Exit.DONE : Exit.FAILED;
    }

    private BenchOptions.Builder options(Terminal terminal) {
        return BenchOptions.builder(workload)
                .seed(seed)
                .deployment(deploymentFlags.deployment())
                .rehearsed(true)
                .nodeBuild(nodeBuild)
                .report(report)
                .keep(keep)
                .nodeCores(nodeCores)
                .nodeSettings(settings)
                .nodeJvmFlags(nodeJvmFlags)
                .url(url)
                .token(url == null ? null : ClusterFlags.token(tokenFile, terminal))
                .caFile(url == null ? null : ClusterFlags.caFile(caFile, terminal))
                .stores(bucket -> CloudStore.open(
                        bucket,
                        store == null || endpoint == null ? endpoint : CloudStore.endpointOf(bucket, store, endpoint)))
                .checked(check == null ? Part.WHOLE : parsePart(check))
                .clockSkew(clockSkew)
                .backupAt(backupAt);
    }

    private void checkUsage() {
        needs("--url", "--endpoint", "--token-file", "--ca-file", "--part", "--merge");
        needs("--part", "--start", "--part-file");
        needs("--start", "--part");
        needs("--part-file", "--part");
        needs("--merge", "--clock-skew");
        needs("--endpoint", "--store");
        excludes(
                "--url",
                "--node-cores",
                "--set",
                "--node-jvm-flag",
                "--node-build",
                "--blob",
                "--buckets",
                "--backup-at");
        excludes("--part", "--merge", "--report", "--check");
        if (nodeCores < 0) {
            throw badUsage("--node-cores cannot be negative");
        }
        if (deploymentFlags.deployment().buckets() < 1) {
            throw badUsage("--buckets must be at least 1");
        }
        var _ = NodeFlags.resolve(spec, settings, Map.of());
    }

    private void needs(String needed, String... flags) {
        for (String flag : flags) {
            if (given(flag) && !given(needed)) {
                throw badUsage(flag + " needs " + needed);
            }
        }
    }

    private void excludes(String first, String... flags) {
        for (String flag : flags) {
            if (given(flag) && given(first)) {
                throw badUsage(flag + " cannot be used with " + first);
            }
        }
    }

    private boolean given(String flag) {
        return spec.commandLine().getParseResult().hasMatchedOption(flag);
    }

    private Part parsePart(String text) {
        try {
            return Part.parse(text);
        } catch (TidewaterException e) {
            throw badUsage(String.valueOf(e.getMessage()));
        }
    }

    private Instant parseStart(String text) {
        try {
            return text.matches("\\d{1,11}") ? Instant.ofEpochSecond(Long.parseLong(text)) : Instant.parse(text);
        } catch (DateTimeParseException _) {
            throw badUsage("--start takes Unix seconds, or a time such as 2030-01-01T12:00:00Z");
        }
    }
}
