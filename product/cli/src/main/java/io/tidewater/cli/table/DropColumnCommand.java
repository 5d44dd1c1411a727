package io.tidewater.cli.table;

import io.tidewater.api.table.DefinitionChange;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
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
            paramLabel = "COLUMN",
            description = "The column, or a struct's field such as context.locale.")
    private String column;

    @Mixin
    private Consent consent;

    @Override
    protected Exit run(Session session, Terminal terminal) throws IOException {
        // The answer is about the column that has this name now, however long the question waits.
        TableDefinition read =
                session.await(table, session.tables().describe(table)).definition();
        var change = new DefinitionChange.DropColumn(column);
        session.await(table, session.tables().tryOut(read, change));
        if (!consent.given("drop the column " + column + " of " + table + " and all its values", terminal, json())) {
            return Exit.DONE;
        }
        var changed = Description.of(session.await(table, session.tables().change(read, change)));
        return report(terminal, changed, changed.columnList().toString());
    }
}
