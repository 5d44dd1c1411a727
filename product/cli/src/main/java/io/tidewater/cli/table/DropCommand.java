package io.tidewater.cli.table;

import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.cli.command.ClientAction;
import io.tidewater.cli.command.Consent;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.command.Session;
import io.tidewater.cli.terminal.Terminal;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "drop",
        header = "Drop a table with its rows and streams. It cannot be undone.",
        footer = "tidewater table drop web.clicks --dry-run")
final class DropCommand extends ClientAction {
    @Parameters(paramLabel = "TABLE", description = "The table.")
    private TableName table;

    @Mixin
    private Consent consent;

    @Override
    protected Exit run(Session session, Terminal terminal) throws IOException {
        // The id pins the answer to the table that was asked about, however long the question waits.
        String id = session.await(table, session.tables().describe(table))
                .definition()
                .id();
        if (!consent.given("drop " + table + " and all its rows", terminal, json())) {
            return Exit.DONE;
        }
        session.await(session.call(new Call.DropTable(table, id)));
        return report(terminal, Map.of("dropped", table), "Dropped " + table + ".");
    }
}
