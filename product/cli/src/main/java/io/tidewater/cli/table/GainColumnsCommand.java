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
        name = "gain-columns",
        header = "Let writers add the columns that their rows bring, or stop that.",
        footer = "tidewater table gain-columns web.visits on")
final class GainColumnsCommand extends ClientAction {
    enum Switch {
        ON,
        OFF
    }

    @Parameters(index = "0", paramLabel = "TABLE", description = "The table.")
    private TableName table;

    @Parameters(index = "1", paramLabel = "on|off", description = "Off also gives older files every gained column now.")
    private Switch wanted;

    @Override
    protected Exit run(Session session, Terminal terminal) {
        boolean on = wanted == Switch.ON;
        var changed = Description.of(
                session.await(table, session.tables().change(table, new DefinitionChange.GainColumns(on))));
        return report(
                terminal, changed, table + (on ? " gains" : " does not gain") + " the columns that writers bring.");
    }
}
