package io.tidewater.cli.rows;

import io.tidewater.api.table.Deletion;
import io.tidewater.api.table.TableName;
import io.tidewater.api.text.Words;
import io.tidewater.api.wire.Call;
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
    private record Deleted(TableName table, long rows, String goneBy) {}

    @Parameters(paramLabel = "TABLE", description = "The table.")
    private TableName table;

    @Option(
            names = "--where",
            required = true,
            paramLabel = "EXPR",
            description = "The rows to delete: those that `scan` gives with this filter.")
    private String where;

    @Mixin
    private Consent consent;

    @Override
    protected Exit run(Session session, Terminal terminal) throws IOException {
        if (consent.isDryRun()) {
            long rows = session.count(table, where);
            return report(terminal, Map.of("would", deed(rows), "rows", rows), "Would " + deed(rows) + ".");
        }
        // Before the question, so that no row which arrives while that waits is at risk.
        Call.DeleteRows begun = session.await(table, session.deletes().begin(table, where));
        if (!consent.isGivenAlready()) {
            consent.given(deed(session.count(table, where)), terminal, json());
        }
        CompletableFuture<Deletion> finished = session.deletes()
                .finish(
                        begun,
                        progress -> terminal.note("Deleted " + Words.counted(progress.rows(), "row") + " so far."
                                + (progress.cause() == null ? "" : " Held up: " + progress.cause())));
        // A long wait is no sign of trouble here, and needs no note besides the progress.
        finished.handle((_, _) -> true).join();
        Deletion done = session.await(table, finished);
        String goneBy = Units.instant(done.goneByMillis());
        return report(
                terminal,
                new Deleted(table, done.rows(), goneBy),
                "Deleted " + Words.counted(done.rows(), "row") + " from " + table
                        + ". The last copy of any deleted row leaves the bucket by " + goneBy
                        + ". Backups keep theirs.");
    }

    private String deed(long rows) {
        return "delete " + Words.counted(rows, "row") + " from " + table;
    }
}
