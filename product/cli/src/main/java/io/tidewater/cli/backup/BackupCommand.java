package io.tidewater.cli.backup;

import static java.util.Objects.requireNonNullElse;

import io.tidewater.api.text.Words;
import io.tidewater.api.time.Futures;
import io.tidewater.cli.command.Action;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.command.StoreFlags;
import io.tidewater.cli.command.Unfinished;
import io.tidewater.cli.terminal.Terminal;
import io.tidewater.cli.terminal.Units;
import io.tidewater.repair.backup.Backup;
import io.tidewater.repair.backup.Follower;
import io.tidewater.repair.copy.ClusterSource;
import io.tidewater.repair.copy.Runs;
import io.tidewater.repair.copy.Workshop;
import io.tidewater.repair.restore.Sources;
import io.tidewater.store.ObjectStore;
import io.tidewater.store.cloud.CloudStore;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "backup",
        header = "Bring a backup of the whole cluster up to date, while it runs.",
        description =
                "It holds every row that was acknowledged before it began. It copies what is new, checks the rest, and is safe to kill and run again.",
        footer = "tidewater backup --to \"$TIDEWATER_STORE-backup\"")
public final class BackupCommand extends Action {
    @Mixin
    private StoreFlags store;

    @Option(
            names = "--to",
            required = true,
            paramLabel = "URL",
            description = "The backup's bucket and prefix, on any cloud: an empty one, or this cluster's last backup.")
    private String to = "";

    @Option(names = "--to-endpoint", paramLabel = "URL", description = "Its store, if that is not the cluster's.")
    private @Nullable String endpoint;

    @Option(
            names = "--to-profile",
            paramLabel = "NAME",
            description = "The AWS profile with its keys and region, if those are not the cluster's.")
    private @Nullable String profile;

    /**
     * A run then takes only as long as what is new. It is off because a damaged copy goes unnoticed, and suits the runs of a large
     * backup between two that check it (journal/bugs/repair/n164-backup-keeps-a-damaged-copy.md).
     */
    @Option(
            names = "--trust-copies",
            description = "Do not read what earlier runs copied. Damage to that goes unnoticed.")
    private boolean trustsCopies;

    @Option(
            names = "--keep-dropped",
            paramLabel = "TIME",
            description = "How long the backup keeps a table after a run has found it dropped. Default: 7d.")
    private Duration keepDropped = Duration.ofDays(7);

    @Option(
            names = "--keep-runs",
            paramLabel = "TIME",
            description =
                    "How long it keeps a run, with any rows deleted since, after the next has replaced it. Default: as for --keep-dropped.")
    private @Nullable Duration keepRuns;

    @Option(names = "--follow", description = "Go on, and keep the backup within a minute of the cluster.")
    private boolean follows;

    @Option(
            names = "--every",
            paramLabel = "TIME",
            description = "With --follow: how often to copy what has changed. Default: 15s.")
    private @Nullable Duration every;

    @Option(
            names = "--run-every",
            paramLabel = "TIME",
            description = "With --follow: the least time between the runs that it makes. Default: 1h.")
    private @Nullable Duration runEvery;

    @Option(
            names = "--metrics",
            paramLabel = "HOST:PORT",
            description = "With --follow: serve /metrics there, with the lag.")
    private @Nullable String metrics;

    /**
     * What a run has left in the backup.
     *
     * @param asOfMillis when it began
     */
    record Report(
            String to,
            long run,
            int earlierRuns,
            long asOfMillis,
            long tables,
            long rows,
            long objectsWritten,
            long bytesWritten,
            long copiesReplaced) {}

    @Override
    public Exit run(Terminal terminal) {
        if (to.contains(",")) {
            throw badUsage("--to takes one prefix, however many buckets the cluster has");
        }
        if (!follows && (every != null || runEvery != null || metrics != null)) {
            throw badUsage("--every, --run-every and --metrics need --follow");
        }
        var pace = new Follower.Pace(
                requireNonNullElse(every, Duration.ofSeconds(15)), requireNonNullElse(runEvery, Duration.ofHours(1)));
        if (pace.rounds().toMillis() < 100
                || pace.rounds().toDays() > 0
                || pace.runs().compareTo(Duration.ofDays(1)) > 0) {
            throw badUsage("--every must be from 100ms to under a day, and --run-every at most 1d");
        }
        InetSocketAddress metricsAt = metrics == null ? null : addressIn(metrics);
        var policy = new Backup.Policy(trustsCopies, keepDropped, requireNonNullElse(keepRuns, keepDropped));
        return store.read(terminal, cluster -> {
            try (CloudStore s3 = CloudStore.openAs(
                            profile, to, endpoint != null ? endpoint : store.endpointFor(to, terminal));
                    var job = new Job(terminal)) {
                ObjectStore backup = job.reach(s3.stripes().getFirst());
                Workshop shop = job.workshop(cluster);
                if (follows) {
                    return follow(terminal, cluster, backup, policy, pace, metricsAt, shop);
                }
                Runs.Run run =
                        job.await(shop, Backup.run(Sources.wholeCluster(cluster, shop), cluster, backup, policy, shop));
                var report = new Report(
                        backup.locationOf(""),
                        run.number(),
                        run.result().earlierRuns().size(),
                        run.entry().beganAtMillis(),
                        run.result().tables(),
                        run.result().rows(),
                        shop.progress().objects(),
                        shop.progress().bytes(),
                        shop.progress().replaced());
                if (report.copiesReplaced > 0) {
                    terminal.note("The backup's store had damaged " + Words.counted(report.copiesReplaced, "object")
                            + ", which this run has copied again.");
                }
                return report(
                        terminal,
                        report,
                        "%s holds %s and %s, with every row that was acknowledged before %s.\nThis was run %d, and it keeps %s. %s."
                                .formatted(
                                        report.to,
                                        Words.counted(report.tables, "table"),
                                        Words.counted(report.rows, "row"),
                                        Units.instant(report.asOfMillis),
                                        report.run,
                                        Words.counted(report.earlierRuns, "earlier run"),
                                        job.written(shop)));
            }
        });
    }

    private InetSocketAddress addressIn(String text) {
        Matcher parts = Pattern.compile("(.+):(\\d{1,5})").matcher(text);
        if (!parts.matches() || Integer.parseInt(parts.group(2)) > 65_535) {
            throw badUsage("--metrics takes an address such as 127.0.0.1:7401");
        }
        return new InetSocketAddress(parts.group(1), Integer.parseInt(parts.group(2)));
    }

    private Exit follow(
            Terminal terminal,
            ObjectStore cluster,
            ObjectStore backup,
            Backup.Policy policy,
            Follower.Pace pace,
            @Nullable InetSocketAddress metricsAt,
            Workshop shop) {
        try (var watch = new FollowerWatch(terminal, shop, (step, line) -> report(terminal, step, line))) {
            if (metricsAt != null) {
                watch.serveMetrics(metricsAt);
            }
            ClusterSource source = Sources.wholeCluster(cluster, shop);
            Futures.await(
                    new Follower(source, cluster, backup, policy, pace, shop::another, shop.loop(), watch).follow());
            throw new IllegalStateException("a follower ends only by failing");
        } catch (Runs.Superseded rival) {
            throw new Unfinished(String.valueOf(rival.getMessage()));
        }
    }
}
