package io.tidewater.cli.operate;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.cluster.NodeStatus.ShardStatus;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.cli.command.ClientAction;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.command.Session;
import io.tidewater.cli.operate.Verdict.Health;
import io.tidewater.cli.operate.Verdict.Reason;
import io.tidewater.cli.terminal.Terminal;
import io.tidewater.cli.terminal.TextTable;
import io.tidewater.cli.terminal.Units;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "status",
        header = "Give a verdict on the cluster or one table, with its reasons and what to do next.",
        description = "The verdict is healthy, degraded or unhealthy, and only healthy exits with 0.",
        footer = {"tidewater status", "tidewater status web.clicks"})
public final class StatusCommand extends ClientAction {
    /** This command is run when things are stuck, so it reports a silence rather than wait it out. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);

    private record Look(Verdict verdict, Reply.@Nullable Status status, List<Manifest.Tablet> tablets) {}

    private record Json(
            Health verdict,
            List<String> reasons,
            @Nullable String next,
            List<NodeStatus> nodes,
            @Nullable String placer,
            @Nullable Integer level,
            @Nullable List<Manifest.Tablet> tablets) {}

    @Parameters(paramLabel = "TABLE", arity = "0..1", description = "Say why this table waits.")
    private @Nullable TableName table;

    @Option(names = "--watch", description = "Keep looking, and print the verdict whenever it or a reason changes.")
    private boolean watch;

    @Override
    protected Exit run(Session session, Terminal terminal) {
        Look look = look(session);
        report(terminal, json(look), look.verdict() + details(look, terminal));
        while (watch && !terminal.readerHasGone()) {
            LockSupport.parkNanos(BETWEEN_LOOKS.toNanos());
            Verdict last = look.verdict();
            look = look(session);
            if (!look.verdict().equals(last)) {
                report(terminal, json(look), Units.instant(terminal.clock().millis()) + " " + look.verdict());
            }
        }
        return look.verdict().exit();
    }

    private Look look(Session session) {
        Reply.Status status;
        try {
            status = session.status();
        } catch (TidewaterException e) {
            if (!e.code().retryable()) {
                throw e;
            }
            String next = "check --url or TIDEWATER_URL, or start a cluster with `tidewater dev`";
            var reason = new Reason(Health.UNHEALTHY, String.valueOf(e.getMessage()), next);
            return new Look(new Verdict(List.of(reason)), null, List.of());
        }
        var diagnosis = new Diagnosis(status);
        return table == null ? new Look(diagnosis.ofCluster(), status, List.of()) : lookAt(table, diagnosis, session);
    }

    private static Look lookAt(TableName table, Diagnosis diagnosis, Session session) {
        var reasons = new ArrayList<Reason>();
        var tablets = new ArrayList<Manifest.Tablet>();
        var reads = new ArrayList<CompletableFuture<Reply.TabletView>>();
        reads.add(session.call(new Call.ReadTablet(table, null, 0, false)));
        if (Session.endsWithin(reads.getFirst(), PATIENCE)) {
            reads.addAll(Manifest.readOtherTablets(session.await(table, reads.getFirst()), session));
            Session.endsWithin(CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new)), PATIENCE);
        }
        for (int tablet = 0; tablet < reads.size(); tablet++) {
            if (reads.get(tablet).cancel(false)) {
                diagnosis.ofShardHolding(table, tablet).forEach(reasons::add);
                String silence = "tablet " + tablet + " did not answer within " + Units.duration(PATIENCE);
                reasons.add(new Reason(Health.UNHEALTHY, silence, Diagnosis.WATCH));
            } else {
                Reply.TabletView view = session.await(table, reads.get(tablet));
                diagnosis.ofShardAndTablet(view).forEach(reasons::add);
                tablets.add(Manifest.Tablet.of(view));
            }
        }
        diagnosis.ofReadersOf(table).forEach(reasons::add);
        return new Look(new Verdict(reasons), diagnosis.status(), tablets);
    }

    private Json json(Look look) {
        Verdict verdict = look.verdict();
        return new Json(
                verdict.health(),
                verdict.reasons().stream().map(Reason::text).toList(),
                verdict.next(),
                look.status() == null ? List.of() : look.status().nodes(),
                look.status() == null ? null : look.status().placer(),
                look.status() == null ? null : look.status().level(),
                table == null ? null : look.tablets());
    }

    private String details(Look look, Terminal terminal) {
        if (table != null) {
            return look.tablets().isEmpty() ? "" : "\n\n" + Manifest.claims(look.tablets());
        }
        if (look.status() == null) {
            return "";
        }
        long now = terminal.clock().millis();
        var nodes = new TextTable()
                .row("NODE", "UP", "SHARDS", "TABLETS", "ROWS/S", "UNMERGED", "OLDEST", "WORKERS", "QUEUED", "ROLE");
        for (NodeStatus node : look.status().nodes()) {
            List<ShardStatus> shards = node.shards();
            long oldest = shards.stream()
                    .mapToLong(ShardStatus::oldestUnmergedMillis)
                    .max()
                    .orElse(0);
            nodes.row(
                    node.address(),
                    Units.duration(Duration.ofMillis(now - node.startedAtMillis())),
                    shards.size(),
                    Units.number(shards.stream().mapToLong(ShardStatus::tablets).sum()),
                    Units.number(shards.stream()
                            .mapToLong(ShardStatus::rowsPerSecond)
                            .sum()),
                    Units.size(shards.stream()
                            .mapToLong(ShardStatus::unmergedBytes)
                            .sum()),
                    oldest == 0 ? "-" : Units.duration(Duration.ofMillis(oldest)),
                    node.pool().running() + "/" + node.pool().workers(),
                    Units.number(node.pool().triggered() + node.pool().background()),
                    roleOf(node.address(), look.status()));
        }
        Integer level = look.status().level();
        return "\n\n" + nodes + (level == null ? "" : "\n\nThe cluster is at level " + level + ".");
    }

    private static String roleOf(String address, Reply.Status status) {
        if (status.aside().contains(address)) {
            return "drained";
        }
        return address.equals(status.placer()) ? "placer" : "-";
    }
}
