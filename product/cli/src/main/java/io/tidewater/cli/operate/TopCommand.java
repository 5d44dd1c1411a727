package io.tidewater.cli.operate;

import io.tidewater.api.table.Activity;
import io.tidewater.api.table.Ranking;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.cli.command.ClientAction;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.command.Session;
import io.tidewater.cli.terminal.Terminal;
import io.tidewater.cli.terminal.TextTable;
import io.tidewater.cli.terminal.Units;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "top",
        header = "Name the busiest, slowest and stalest tables and namespaces.",
        description =
                "The busiest are written the most bytes a second. The slowest had the longest wait for their latest"
                        + " checkpoint. The stalest have the oldest rows that are not in the base table yet.",
        footer = {"tidewater top", "tidewater top web --limit 3"})
public final class TopCommand extends ClientAction {
    private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(5);

    @Parameters(paramLabel = "NAMESPACE", arity = "0..1", description = "Look only at this namespace.")
    private @Nullable String namespace;

    @Option(names = "--limit", paramLabel = "N", description = "How many to name in each list. Default: 5.")
    private int limit = 5;

    @Option(names = "--watch", description = "Print it again every five seconds.")
    private boolean watch;

    @Override
    protected Exit run(Session session, Terminal terminal) {
        var call = new Call.Top(namespace == null ? null : List.of(namespace), limit);
        while (true) {
            Reply.Top top = session.await(session.top(call));
            if (!top.unanswered().isEmpty()) {
                terminal.note("Left out, since they did not answer: the tables of shards "
                        + String.join(", ", top.unanswered()) + ". See `tidewater status`.");
            }
            report(
                    terminal,
                    top,
                    watch ? Units.instant(terminal.clock().millis()) + "\n" + text(top) + "\n" : text(top));
            if (!watch || terminal.readerHasGone()) {
                return Exit.DONE;
            }
            LockSupport.parkNanos(BETWEEN_LOOKS.toNanos());
        }
    }

    private static String text(Reply.Top top) {
        var lines = new TextTable();
        add(lines, "TABLES", top.tables());
        add(lines, "NAMESPACES", top.namespaces());
        String text = lines.toString().strip();
        return text.isEmpty() ? "No table has been written or checkpointed lately." : text;
    }

    private static void add(TextTable lines, String kind, Ranking ranking) {
        add(lines, "BUSIEST " + kind, ranking.busiest());
        add(lines, "SLOWEST " + kind, ranking.slowest());
        add(lines, "STALEST " + kind, ranking.stalest());
    }

    private static void add(TextTable lines, String heading, List<Activity> ranked) {
        if (!ranked.isEmpty()) {
            lines.row().row(heading, "ROWS/S", "BYTES/S", "CHECKPOINT", "PENDING ROWS", "BEHIND");
        }
        for (Activity each : ranked) {
            lines.row(
                    each.name(),
                    Units.rate(each.rowsPerSecond()),
                    Units.size((long) Math.ceil(each.bytesPerSecond())),
                    time(each.checkpointMillis()),
                    Units.number(each.pendingRows()),
                    time(each.behindMillis()));
        }
    }

    private static String time(long millis) {
        return millis == 0 ? "-" : Units.duration(Duration.ofMillis(millis));
    }
}
