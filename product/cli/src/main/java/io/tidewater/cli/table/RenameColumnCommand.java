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
        name = "rename-column",
        header = "Give a column another name. Running writers carry on with the old one.",
        footer = "tidewater table rename-column web.clicks seconds duration")
final class RenameColumnCommand extends ClientAction {
    @Parameters(index = "0", paramLabel = "TABLE", description = "The table.")
    private TableName table;

    @Parameters(
            index = "1",
            paramLabel = "COLUMN",
            description = "The column, or a struct's field such as context.locale.")
    private String column;

    @Parameters(index = "2", paramLabel = "NAME", description = "Its new name, without a path.")
    private String name;

    @Override
    protected Exit run(Session session, Terminal terminal) {
        var change = new DefinitionChange.RenameColumn(column, name);
        var changed = Description.of(session.await(table, session.tables().change(table, change)));
        return report(terminal, changed, changed.columnList().toString());
    }
}
