package io.tidewater.cli.backup;

import io.tidewater.api.text.Words;
import io.tidewater.cli.command.Action;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.command.StoreFlags;
import io.tidewater.cli.terminal.Terminal;
import io.tidewater.cli.terminal.Units;
import io.tidewater.repair.backup.Backup;
import io.tidewater.repair.copy.Runs;
import io.tidewater.repair.copy.Workshop;
import io.tidewater.repair.restore.Sources;
import io.tidewater.store.ObjectStore;
import io.tidewater.store.cloud.CloudStore;
import java.time.Duration;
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
            description = "The backup's s3://BUCKET/PREFIX: an empty one, or this cluster's last backup.")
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
        return store.read(terminal, cluster -> {
            try (CloudStore s3 = CloudStore.openAs(
                            profile, to, endpoint != null ? endpoint : store.firstEndpoint(terminal));
                    var job = new Job(terminal)) {
                ObjectStore backup = job.reach(s3.stripes().getFirst());
                Workshop shop = job.workshop(cluster);
                Runs.Run run = job.await(
                        shop,
                        Backup.run(
                                Sources.wholeCluster(cluster, shop),
                                cluster,
                                backup,
                                new Backup.Policy(trustsCopies, keepDropped, keepRuns != null ? keepRuns : keepDropped),
                                shop));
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
}
