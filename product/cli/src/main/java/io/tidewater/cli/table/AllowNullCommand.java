package io.tidewater.cli.table;

import io.tidewater.api.table.DefinitionChange;
import io.tidewater.api.table.TableName;
import io.tidewater.cli.command.ClientAction;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.command.Session;
import io.tidewater.cli.terminal.Terminal;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "allow-null",
        header = "Let a `not null` column hold nulls. It rewrites nothing, and cannot be undone.",
        description = {
            "Open a client's writers again before they send a null.",
            "First stop any Spark stream that reads the table, or it reads a null number as 0."
        },
        footer = "tidewater table allow-null web.clicks id")
final class AllowNullCommand extends ClientAction {
    @Parameters(index = "0", paramLabel = "TABLE", description = "The table.")
    private TableName table;

    @Parameters(
            index = "1",
            paramLabel = "COLUMN",
            description = "The column, a struct's field such as context.locale, or a list's items, as in tags.element.")
    private String column;

    @Override
    protected Exit run(Session session, Terminal terminal) {
        var change = new DefinitionChange.AllowNull(column);
        var changed = Description.of(session.await(table, session.tables().change(table, change)));
        return report(terminal, changed, changed.columnList().toString());
    }
}
