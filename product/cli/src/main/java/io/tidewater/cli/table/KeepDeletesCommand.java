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
        name = "keep-deletes",
        header = "Say how long a table with a primary key remembers that a key was deleted.",
        description = "Until then, scans of changes report the delete, and rows with an older version stay out.",
        footer = "tidewater table keep-deletes shop.orders 30d")
final class KeepDeletesCommand extends ClientAction {
    @Parameters(index = "0", paramLabel = "TABLE", description = "The table.")
    private TableName table;

    @Parameters(index = "1", paramLabel = "DURATION", description = "Such as 30d or 12h. A new table has 7d.")
    private String keep = "";

    @Override
    protected Exit run(Session session, Terminal terminal) {
        long millis =
                RetentionFlags.millisIn(keep).orElseThrow(() -> badUsage("write the time " + RetentionFlags.UNITS));
        var changed = Description.of(
                session.await(table, session.tables().change(table, new DefinitionChange.KeepDeletes(millis))));
        return report(terminal, changed, table + " remembers deleted keys for " + RetentionFlags.inWords(millis) + ".");
    }
}
