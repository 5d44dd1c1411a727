package io.tidewater.cli.table;

import io.tidewater.api.table.DefinitionChange;
import io.tidewater.api.table.TableName;
import io.tidewater.cli.command.ClientAction;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.command.Session;
import io.tidewater.cli.terminal.Terminal;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "publish-every-merge",
        header = "Give each of a table's merges an Iceberg version, whether or not a reader asks for one.",
        description = "That makes time travel finer, and costs three PUTs a merge.",
        footer = "tidewater table publish-every-merge web.clicks on")
final class PublishEveryMergeCommand extends ClientAction {
    enum Switch {
        ON,
        OFF,
        DEFAULT
    }

    @Parameters(index = "0", paramLabel = "TABLE", description = "The table.")
    private TableName table;

    @Parameters(index = "1", paramLabel = "on|off|default", description = "The default is what its namespace says.")
    private Switch wanted;

    static String textOf(@Nullable Boolean everyMerge) {
        return everyMerge == null ? "as its namespace says" : everyMerge ? "at every merge" : "on demand";
    }

    @Override
    protected Exit run(Session session, Terminal terminal) {
        Boolean on = wanted == Switch.DEFAULT ? null : Boolean.valueOf(wanted == Switch.ON);
        var changed = Description.of(
                session.await(table, session.tables().change(table, new DefinitionChange.PublishEveryMerge(on))));
        return report(terminal, changed, table + " gets versions " + textOf(on) + ".");
    }
}
