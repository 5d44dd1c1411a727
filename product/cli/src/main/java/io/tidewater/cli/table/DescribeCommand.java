package io.tidewater.cli.table;

import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Reply;
import io.tidewater.cli.command.ClientAction;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.command.Session;
import io.tidewater.cli.terminal.Terminal;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "describe",
        header = "Show a table's columns, layout, size, rate and freshness.",
        footer = "tidewater table describe web.clicks")
final class DescribeCommand extends ClientAction {
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    @Parameters(paramLabel = "TABLE", description = "The table.")
    private TableName table;

    @Override
    protected Exit run(Session session, Terminal terminal) {
        var description = Description.of(session.await(table, session.tables().show(table)), stats(session, terminal));
        return report(terminal, description, description.toString());
    }

    /** They need every tablet and the metadata file. The rest is worth showing without them. */
    private Reply.@Nullable Stats stats(Session session, Terminal terminal) {
        CompletableFuture<Reply.Stats> stats = session.tables().stats(table);
        if (!Session.endsWithin(stats, PATIENCE)) {
            terminal.note("Its size and rate are left out, since they did not come in time. See `tidewater status "
                    + table + "`.");
        } else if (stats.isCompletedExceptionally()) {
            terminal.note("Its size and rate are left out: "
                    + TidewaterException.from(stats.exceptionNow()).getMessage());
        } else {
            return stats.resultNow();
        }
        return null;
    }
}
