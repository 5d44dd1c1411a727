package io.tidewater.cli.operate;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.Retention;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.cli.backup.JobsAhead;
import io.tidewater.cli.command.Action;
import io.tidewater.cli.command.Consent;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.command.StoreFlags;
import io.tidewater.cli.terminal.Terminal;
import io.tidewater.core.format.ClusterFile;
import io.tidewater.core.port.Lake;
import io.tidewater.lake.IcebergLake;
import io.tidewater.repair.loss.Repair;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "accept-loss",
        header = "Give up log objects that the bucket has lost, so that their shards open again.",
        description = {
            "Stop every node first. What was written after the first lost object of a shard is given up.",
            "For a bucket that was wound back, or a copy of one, use `tidewater restore` instead."
        },
        footer = "tidewater accept-loss --store \"$TIDEWATER_STORE\" --dry-run")
public final class AcceptLossCommand extends Action {
    /** Over twice the time between an idle node's heartbeats, at the default failure timeout. */
    private static final Duration STILLNESS = Duration.ofSeconds(7);

    @Mixin
    private StoreFlags store;

    @Mixin
    private Consent consent;

    /** Whoever gives it has just put a backup in place of the bucket, and must not start nodes on that. */
    @Option(names = "--restored", hidden = true)
    private boolean restored;

    @Override
    public Exit run(Terminal terminal) {
        if (restored) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST,
                    "a cluster is no longer restored in place. Start no node on this bucket, and make a new cluster from it"
                            + " with `tidewater restore --from THIS_STORE --store NEW_STORE`");
        }
        return store.read(terminal, objects -> {
            try {
                Lake lake = IcebergLake.forOneCommand(
                        objects, Futures.await(ClusterFile.open(objects)).level());
                return run(new Repair(objects, lake, System.currentTimeMillis()), terminal);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private Exit run(Repair salvage, Terminal terminal) throws IOException {
        List<NodeStatus> heartbeats = salvage.heartbeats();
        Repair.Plan plan = salvage.plan();
        List<String> deeds = deedsOf(plan);
        // Shards that are shut must be able to open, whatever else is damaged.
        if (!plan.unreadable().isEmpty() && deeds.isEmpty()) {
            throw new TidewaterException(
                    ErrorCode.CORRUPT,
                    "the bucket lacks objects that its logs name, as a copy does that was taken while nodes ran. Nothing"
                            + " was changed. Put them back, make a new cluster with `tidewater restore`, or drop these tables."
                            + unreadable(plan));
        }
        if (deeds.isEmpty()) {
            return report(terminal, Map.of("accepted", plan.losses()), "No shard's log has lost anything.");
        }
        String what = String.join(", and ", deeds);
        if (consent.isDryRun()) {
            return report(terminal, fieldsOf(plan, "would", what), "Would " + what + "." + effectsOf(plan));
        }
        terminal.note("This will " + what + "." + effectsOf(plan));
        if (consent.given(what, terminal, json())) {
            refuseRunningNodes(salvage, heartbeats, terminal);
            salvage.accept(plan);
        }
        return report(
                terminal,
                fieldsOf(plan, "accepted", plan.losses()),
                "Done. Start the nodes, and let writers open their streams again."
                        + (plan.losses().isEmpty() && !plan.cutShort()
                                ? ""
                                : "\nBack up to a new prefix from now on. Earlier backups may hold the lost rows, so none is replaced."));
    }

    /** This only spares the operator a surprise. A node that it overlooks is fenced like any other. */
    private static void refuseRunningNodes(Repair salvage, List<NodeStatus> heartbeats, Terminal terminal) {
        if (!heartbeats.isEmpty()) {
            terminal.note("Looking for running nodes.");
            LockSupport.parkNanos(STILLNESS.toNanos());
        }
        if (!salvage.heartbeats().equals(heartbeats)) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST, "a node is running, so nothing was changed. Stop every node first.");
        }
    }

    private List<String> deedsOf(Repair.Plan plan) {
        var deeds = new ArrayList<String>();
        if (!plan.losses().isEmpty()) {
            deeds.add(plan.losses().stream()
                    .map(loss ->
                            "positions " + (loss.kept() + 1) + " to " + loss.reached() + " of shard " + loss.shard())
                    .collect(Collectors.joining(", ", "give up ", "")));
        }
        plan.closed().forEach(shard -> deeds.add("record again that shard " + shard + " has split"));
        plan.unfenced().forEach(key -> deeds.add("replace the old claim " + key + ", which held no rows"));
        if (plan.cutShort()) {
            deeds.add("finish a run that was cut short");
        }
        return deeds;
    }

    private static String effectsOf(Repair.Plan plan) {
        var text = new StringBuilder();
        for (TableName table : plan.tables()) {
            text.append("\n  ").append(table).append(' ').append(fateOf(table, plan));
        }
        if (!plan.losses().isEmpty()) {
            text.append("\n  Any table that only the lost objects knew of is gone too, and cannot be named.");
            text.append("\n  If the bucket was wound back, or is a copy, do not go on: use `tidewater restore`.");
        }
        plan.defaultRetentions()
                .forEach((namespace, retention) -> text.append("\n  The default retention of " + namespace
                        + " is turned off. It was " + retention.asFlags() + "."));
        text.append(unreadable(plan));
        JobsAhead.describe(plan.cursorsAhead())
                .forEach(line -> text.append('\n').append(line));
        return text.toString();
    }

    private static String fateOf(TableName table, Repair.Plan plan) {
        if (plan.vanished().contains(table)) {
            return "is gone, with all its rows.";
        }
        var fate = new StringBuilder("loses any rows that were written in the lost positions.");
        if (plan.holed().contains(table)) {
            fate.append(
                    " It has lost rows that its streams' offsets count, so those streams are stopped. So is any transaction that has committed rows.");
        }
        if (plan.ahead().contains(table)) {
            fate.append(" It also holds rows that its streams' offsets no longer count, so those streams are stopped.");
        }
        if (plan.stopped().contains(table)) {
            fate.append(" An earlier run stopped some of its streams, since their offsets may not match its rows.");
        }
        Retention.ByName retention = plan.retentions().get(table);
        if (retention != null) {
            fate.append(" Its retention is turned off, since the lost positions may have changed that. It was ")
                    .append(retention.asFlags())
                    .append('.');
        }
        return fate.toString();
    }

    private static String unreadable(Repair.Plan plan) {
        return plan.unreadable().entrySet().stream()
                .map(lack -> "\n  " + lack.getKey() + " cannot be read: object " + lack.getValue() + " is missing.")
                .collect(Collectors.joining());
    }

    private static Map<String, Object> fieldsOf(Repair.Plan plan, String name, Object outcome) {
        return new TreeMap<>(Map.of(
                name,
                outcome,
                "tables",
                plan.tables(),
                "tables_gone",
                plan.vanished(),
                "tables_with_holes",
                plan.holed(),
                "tables_ahead_of_offsets",
                plan.ahead(),
                "tables_stopped_earlier",
                plan.stopped(),
                "tables_unreadable",
                plan.unreadable().keySet(),
                "retentions_turned_off",
                plan.retentions(),
                "default_retentions_turned_off",
                plan.defaultRetentions(),
                "cursors_ahead",
                plan.cursorsAhead()));
    }
}
