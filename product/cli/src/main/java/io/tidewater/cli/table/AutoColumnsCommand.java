package io.tidewater.cli.table;

import io.tidewater.api.table.TableName;
import io.tidewater.cli.command.ClientAction;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.command.Session;
import io.tidewater.cli.terminal.Terminal;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "auto-columns",
        header = "Have a table gain the columns that its writers bring, or stop that.",
        footer = "tidewater table auto-columns web.clicks on")
final class AutoColumnsCommand extends ClientAction {
    @Parameters(index = "0", paramLabel = "TABLE", description = "The table.")
    private TableName table;

    @Parameters(
            index = "1",
            paramLabel = "on|off",
            description = "Whether writers may add columns. They can never drop one.")
    private String setting;

    @Override
    protected Exit run(Session session, Terminal terminal) {
        if (!setting.matches("on|off")) {
            throw badUsage("say on or off");
        }
        var changed =
                Description.of(session.await(table, session.tables().setAutoColumns(table, setting.equals("on"))));
        return report(
                terminal,
                changed,
                "Writers may " + (changed.autoColumns() ? "now" : "not") + " add columns to " + table + ".");
    }
}
