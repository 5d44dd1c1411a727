package io.tidewater.cli.table;

import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.cli.command.ClientAction;
import io.tidewater.cli.command.Consent;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.command.Session;
import io.tidewater.cli.terminal.Terminal;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "drop-column",
        header = "Drop a column with its values. It cannot be undone.",
        footer = "tidewater table drop-column web.clicks url --dry-run")
final class DropColumnCommand extends ClientAction {
    @Parameters(index = "0", paramLabel = "TABLE", description = "The table.")
    private TableName table;

    @Parameters(
            index = "1",
            paramLabel = "NAME",
            description = "The column, or a struct's field such as context.locale.")
    private String column;

    @Mixin
    private Consent consent;

    @Override
    protected Exit run(Session session, Terminal terminal) throws IOException {
        TableDefinition asked =
                session.await(table, session.tables().describe(table)).definition();
        asked.schema().dropColumn(column);
        if (!consent.given("drop the column " + column + " of " + table + " and its values", terminal, json())) {
            return Exit.DONE;
        }
        // The schema's id pins the answer to the column that was asked about, however long the question waits.
        var changed = Description.of(
                session.await(session.call(new Call.DropColumn(table, asked.id(), asked.schemaId(), column))));
        return report(terminal, changed, changed.columnList().toString());
    }
}
