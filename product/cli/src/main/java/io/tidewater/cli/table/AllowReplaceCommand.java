package io.tidewater.cli.table;

import io.tidewater.api.table.DefinitionChange;
import io.tidewater.api.table.TableName;
import io.tidewater.cli.command.ClientAction;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.command.Session;
import io.tidewater.cli.terminal.Terminal;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "allow-replace",
        header = "Let tokens with the write role replace the table's rows in a commit.",
        footer = "tidewater table allow-replace web.clicks --off")
final class AllowReplaceCommand extends ClientAction {
    @Parameters(paramLabel = "TABLE", description = "The table.")
    private TableName table;

    @Option(names = "--off", description = "Leave that to admins again.")
    private boolean off;

    @Override
    protected Exit run(Session session, Terminal terminal) {
        session.await(table, session.tables().change(table, new DefinitionChange.AllowReplace(!off)));
        return report(
                terminal,
                Map.of("writers_may_replace", !off),
                (off ? "Only admins" : "Writers") + " may now replace rows of " + table + ".");
    }
}
