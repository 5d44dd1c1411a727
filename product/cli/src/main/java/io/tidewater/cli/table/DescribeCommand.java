package io.tidewater.cli.table;

import io.tidewater.api.table.TableName;
import io.tidewater.cli.command.ClientAction;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.command.Session;
import io.tidewater.cli.terminal.Terminal;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "describe",
        header = "Show a table's columns, tablets, partitioning and base table.",
        footer = "tidewater table describe web.clicks")
final class DescribeCommand extends ClientAction {
    @Parameters(paramLabel = "TABLE", description = "The table.")
    private TableName table;

    @Override
    protected Exit run(Session session, Terminal terminal) {
        var description = Description.of(session.await(table, session.tables().describe(table)));
        return report(terminal, description, description.toString());
    }
}
