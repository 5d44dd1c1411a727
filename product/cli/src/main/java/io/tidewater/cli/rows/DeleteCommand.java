package io.tidewater.cli.rows;

import io.tidewater.api.scan.ScanRequest;
import io.tidewater.api.table.Deletion;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Reply;
import io.tidewater.cli.command.ClientAction;
import io.tidewater.cli.command.Consent;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.command.Session;
import io.tidewater.cli.terminal.Terminal;
import io.tidewater.cli.terminal.Units;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "delete",
        header = "Delete the matching rows that have been acknowledged so far. It cannot be undone.",
        description = "Writers carry on, and streams keep their offsets and cursors. If it is stopped, run it again.",
        footer = "tidewater delete web.clicks --where \"url = '/home'\" --dry-run")
public final class DeleteCommand extends ClientAction {
    private record Line(TableName table, long deletedRows) {}

    @Parameters(paramLabel = "TABLE", description = "The table.")
    private TableName table;

    @Option(
            names = "--where",
            required = true,
            paramLabel = "FILTER",
            description = "The rows to delete, as `scan` takes it. A comparison with null deletes nothing.")
    private String where;

    @Mixin
    private Consent consent;

    @Override
    protected Exit run(Session session, Terminal terminal) throws IOException {
        if (consent.isDryRun()) {
            long rows = count(session);
            return report(terminal, Map.of("would", deed(rows), "rows", rows), "Would " + deed(rows) + ".");
        }
        // Before the question, so that no row that arrives while it waits is at risk.
        Deletion begun = session.await(table, session.removals().begin(table, where));
        if (!consent.isGivenAlready()) {
            consent.given(deed(count(session)), terminal, json());
        }
        CompletableFuture<Long> deleted = session.removals().finish(begun, progress -> show(progress, terminal));
        // A long wait is no sign of trouble here, and needs no note besides the progress.
        deleted.exceptionally(_ -> 0L).join();
        long rows = session.await(table, deleted);
        return report(terminal, new Line(table, rows), "Deleted " + rowsOf(rows) + " from " + table + ".");
    }

    private long count(Session session) {
        return session.count(table, ScanRequest.all().withWhere(where));
    }

    private String deed(long rows) {
        return "delete " + rowsOf(rows) + " from " + table;
    }

    private static String rowsOf(long rows) {
        return Units.number(rows) + (rows == 1 ? " row" : " rows");
    }

    private static void show(Reply.Deleted progress, Terminal terminal) {
        terminal.note("Deleted " + rowsOf(progress.rows()) + " so far."
                + (progress.cause() == null ? "" : " Trying again: " + progress.cause()));
    }
}
