package io.tidewater.cli.backup;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableName;
import io.tidewater.api.text.Words;
import io.tidewater.api.time.Futures;
import io.tidewater.cli.command.Action;
import io.tidewater.cli.command.ClusterFlags;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.command.Session;
import io.tidewater.cli.command.StoreFlags;
import io.tidewater.cli.terminal.Terminal;
import io.tidewater.cli.terminal.Units;
import io.tidewater.core.format.ShardStriping;
import io.tidewater.core.format.backup.CursorAhead;
import io.tidewater.core.format.backup.Loss;
import io.tidewater.repair.backup.BackupSource;
import io.tidewater.repair.copy.Source;
import io.tidewater.repair.copy.Workshop;
import io.tidewater.repair.restore.Destination;
import io.tidewater.repair.restore.Restore;
import io.tidewater.repair.restore.Sources;
import io.tidewater.store.StripedBucket;
import io.tidewater.store.cloud.CloudStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "restore",
        header = "Make a new cluster from a backup or a copy, or bring one table back into a running cluster.",
        description = {
            "--store must never have been used. It changes nothing in --from, and is safe to kill and run again.",
            "If the source has lost something, it says what and exits with 1, unless it is given --yes.",
            "With --table it needs no --store, and talks to the cluster at --url."
        },
        footer = "tidewater restore --from \"$TIDEWATER_STORE-backup\" --store \"$TIDEWATER_STORE-restored\"")
public final class RestoreCommand extends Action {
    private static final int LOSSES_SHOWN = 50;
    private static final int TABLES_SHOWN = 10;

    @Mixin
    private StoreFlags store;

    @Option(
            names = "--from",
            required = true,
            paramLabel = "URL",
            description =
                    "A backup, a copy of a cluster, or a cluster that was wound back. Separate a cluster's buckets by commas.")
    private String from = "";

    @Option(
            names = "--from-endpoint",
            paramLabel = "URL",
            description = "Its store, if that is not the new cluster's. Or one for each bucket.")
    private @Nullable String endpoint;

    @Option(
            names = "--from-profile",
            paramLabel = "NAME",
            description = "The AWS profile with its keys and region, if those are not the cluster's.")
    private @Nullable String profile;

    @Option(
            names = {"-y", "--yes"},
            description = "Finish even if the source has lost something.")
    private boolean yes;

    @Option(names = "--table", paramLabel = "TABLE", description = "Bring only this table into the running cluster.")
    private @Nullable TableName table;

    @Option(
            names = "--as",
            paramLabel = "TABLE",
            description = "Its name there, which must be free. Default: the same.")
    private @Nullable TableName newName;

    @Option(
            names = "--dropped",
            paramLabel = "N",
            description = "Take the Nth last table of that name that was dropped, though another has the name now.")
    private @Nullable Integer dropped;

    @Option(names = "--run", paramLabel = "N", description = "Take this run of the backup. Default: the last.")
    private @Nullable Long run;

    @Option(names = "--list-runs", description = "List the runs that the backup keeps, and restore nothing.")
    private boolean listsRuns;

    @Mixin
    private ClusterFlags cluster;

    /** @param asOfMillis when it began */
    record KeptRun(long run, long asOfMillis, long tables, long rows) {}

    record TableReport(TableName table, long rows, @Nullable Long asOfMillis) {}

    /** @param asOfMillis when the backup began, if the source is one */
    record Report(
            boolean finished,
            @Nullable Long asOfMillis,
            long tables,
            long rows,
            long objectsWritten,
            long bytesWritten,
            List<Loss> losses,
            List<CursorAhead> cursorsAhead,
            List<TableName> tablesHalfRestored) {}

    @Override
    public Exit run(Terminal terminal) {
        if (table == null && newName != null) {
            throw badUsage("--as needs --table");
        }
        if (dropped != null && (table == null || dropped < 1)) {
            throw badUsage("--dropped needs --table, and counts from 1");
        }
        if (table != null && (yes || store.given())) {
            throw badUsage("--table goes into the running cluster at --url, and takes neither --store nor --yes");
        }
        if (listsRuns && (table != null || run != null || yes)) {
            throw badUsage("--list-runs restores nothing, and takes neither --table, --run nor --yes");
        }
        if (listsRuns) {
            return listRuns(terminal);
        }
        return table == null ? restoreCluster(terminal) : restoreTable(table, terminal);
    }

    private Exit listRuns(Terminal terminal) {
        try (CloudStore origin = openOrigin(terminal);
                var job = new Job(terminal)) {
            Workshop shop = job.workshop(job.storeOn(origin.stripes().getFirst()));
            List<KeptRun> kept = backupIn(Sources.any(origin.stripes(), origin::beside, shop)).keptRuns().stream()
                    .map(each -> new KeptRun(
                            each.number(),
                            each.entry().beganAtMillis(),
                            each.result().tables(),
                            each.result().rows()))
                    .toList();
            return report(
                    terminal,
                    Map.of("runs", kept),
                    kept.stream()
                            .map(each -> "Run " + each.run + " began at " + Units.instant(each.asOfMillis)
                                    + ", and has " + Words.counted(each.tables, "table") + " and "
                                    + Words.counted(each.rows, "row") + ".")
                            .collect(Collectors.joining("\n")));
        }
    }

    private Source sourceIn(CloudStore origin, Workshop shop) {
        Source source = Sources.any(origin.stripes(), origin::beside, shop);
        return run == null ? source : backupIn(source).chosen(run);
    }

    private BackupSource backupIn(Source source) {
        if (source instanceof BackupSource backup) {
            return backup;
        }
        throw new TidewaterException(ErrorCode.BAD_REQUEST, from + " is a cluster, and only a backup has runs");
    }

    private Exit restoreTable(TableName name, Terminal terminal) {
        TableName target = Objects.requireNonNullElse(newName, name);
        try (CloudStore origin = openOrigin(terminal);
                var job = new Job(terminal);
                var session = new Session(cluster, terminal)) {
            Workshop shop = job.workshop(job.storeOn(origin.stripes().getFirst()));
            Source source = sourceIn(origin, shop);
            TableRestore.Staged staged = new TableRestore(session, terminal, target)
                    .run(dropped == null ? source : droppedIn(source, name, dropped), name, shop);
            Long asOf = staged.source().asOfMillis();
            if (!staged.source().equals(source.provenance())) {
                terminal.note(
                        Objects.requireNonNull(asOf)
                                        < Objects.requireNonNull(
                                                source.provenance().asOfMillis())
                                ? "The table had been dropped, so it is that of the last run which found it."
                                : "A later backup replaced the one that this began with, so the table is that one's.");
            }
            var result = new TableReport(target, staged.rows(), asOf);
            if (staged.writer() == null) {
                return report(
                        terminal,
                        result,
                        "An earlier run restored " + target
                                + " from this backup, and it holds just those rows, so nothing was changed.");
            }
            if (staged.model().rules().retention() != null) {
                terminal.note(
                        "Its retention was left off, so that no restored row expires. See `tidewater table retention`.");
            }
            return report(
                    terminal,
                    result,
                    "Restored " + name + (target.equals(name) ? "" : " as " + target) + " with "
                            + Words.counted(staged.rows(), "row")
                            + (asOf == null ? "" : ", as of " + Units.instant(asOf)) + ".");
        }
    }

    private static Source droppedIn(Source source, TableName name, int nth) {
        return Futures.await(source.dropped(name, nth))
                .orElseThrow(() -> new TidewaterException(
                        ErrorCode.NO_SUCH_TABLE,
                        "the source has " + (nth == 1 ? "no" : "fewer than " + nth) + " dropped tables called \"" + name
                                + "\""));
    }

    private CloudStore openOrigin(Terminal terminal) {
        return CloudStore.openAs(profile, from, endpoint != null ? endpoint : store.endpointFor(from, terminal));
    }

    private Exit restoreCluster(Terminal terminal) {
        try (CloudStore target = store.open(terminal);
                CloudStore origin = openOrigin(terminal);
                var job = new Job(terminal)) {
            var to = new Destination(
                    job.storeOn(new StripedBucket(target.stripes(), ShardStriping.INSTANCE, target::beside)),
                    target.stripes().stream().map(job::reach).toList());
            Workshop shop = job.workshop(to.store());
            Source source = sourceIn(origin, shop);
            Restore.Outcome outcome = job.await(
                    shop, Restore.run(source, origin.stripes().getFirst().locationOf(""), to, yes, shop));
            var report = new Report(
                    outcome.finished(),
                    outcome.source().asOfMillis(),
                    outcome.result().tables(),
                    outcome.result().rows(),
                    shop.progress().objects(),
                    shop.progress().bytes(),
                    outcome.result().losses(),
                    outcome.result().cursorsAhead(),
                    outcome.halfRestored());
            report(terminal, report, describe(report, to, job.written(shop)));
            return outcome.finished() ? Exit.DONE : Exit.FAILED;
        }
    }

    private static String describe(Report report, Destination to, String written) {
        var lines = new ArrayList<String>();
        if (!report.losses.isEmpty()) {
            lines.add("The source is not whole:");
            report.losses.stream()
                    .limit(LOSSES_SHOWN)
                    .map(RestoreCommand::describe)
                    .forEach(lines::add);
        }
        if (report.losses.size() > LOSSES_SHOWN) {
            lines.add("  and " + Units.number(report.losses.size() - LOSSES_SHOWN) + " more, which --json lists");
        }
        report.tablesHalfRestored.forEach(
                table -> lines.add(
                        table
                                + " was only half restored in the source, so its writers cannot resume. Drop it, and run `tidewater restore --table` again."));
        lines.addAll(JobsAhead.describe(report.cursorsAhead));
        String contents = Words.counted(report.tables, "table") + " and " + Words.counted(report.rows, "row")
                + (report.asOfMillis == null ? "" : ", as of " + Units.instant(report.asOfMillis));
        if (report.finished) {
            lines.add("Restored " + contents + ". " + written + ".");
            lines.add("Start the nodes with --store " + String.join(",", to.urls()) + ", and then the writers.");
        } else {
            lines.add("The restore is not finished, and no node can start on it.");
            lines.add("Put back what is missing and run it again, or add --yes to go on with " + contents + ".");
        }
        return String.join("\n", lines);
    }

    private static String describe(Loss loss) {
        List<TableName> tables = loss.tables();
        if (tables.isEmpty() || loss.what().startsWith(tables.getFirst() + " ")) {
            return "  " + loss.what();
        }
        return "  " + loss.what() + ": "
                + tables.stream().limit(TABLES_SHOWN).map(TableName::toString).collect(Collectors.joining(", "))
                + (tables.size() > TABLES_SHOWN ? " and " + Units.number(tables.size() - TABLES_SHOWN) + " more" : "");
    }
}
