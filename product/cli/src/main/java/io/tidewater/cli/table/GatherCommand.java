package io.tidewater.cli.table;

import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.cli.command.ClientAction;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.command.Session;
import io.tidewater.cli.terminal.Terminal;
import java.time.Duration;
import java.util.UUID;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "gather",
        header = "Copy a table's older files into its present folder, for readers that use one bucket only.",
        description = "Writers carry on, and no row changes. If it is stopped, run it again.",
        footer = "tidewater table gather web.clicks")
final class GatherCommand extends ClientAction {
    private static final Duration POLL = Duration.ofSeconds(10);

    private record Line(TableName table, String location) {}

    @Parameters(paramLabel = "TABLE", description = "The table.")
    private TableName table;

    @Override
    protected Exit run(Session session, Terminal terminal) {
        // A merge that is in no version yet may have its file in the old folder.
        String tableId =
                session.await(table, session.checkpoints().checkpoint(table)).tableId();
        var call = new Call.Gather(table, tableId, UUID.randomUUID().toString(), POLL.toMillis());
        Reply.Progress progress = session.await(table, session.call(call));
        while (progress.state() != Reply.Progress.State.DONE) {
            terminal.note(progress.cause() == null ? "Still copying." : "Trying again: " + progress.cause());
            progress = session.await(table, session.call(call));
        }
        String metadata =
                session.await(table, session.tables().describe(table)).receipt().metadataLocation();
        String location = metadata.substring(0, metadata.lastIndexOf('/'));
        return report(terminal, new Line(table, location), "The files of " + table + " lie under " + location + ".");
    }
}
