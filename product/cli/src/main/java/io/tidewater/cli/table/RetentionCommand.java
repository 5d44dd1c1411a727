package io.tidewater.cli.table;

import io.tidewater.api.scan.ScanRequest;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.DefinitionChange;
import io.tidewater.api.table.Retention;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.text.Words;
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
        name = "retention",
        header = "Have a table's rows removed once they are older than a duration.",
        footer = {
            "tidewater table retention web.clicks --column at --keep 30d --dry-run",
            "tidewater table retention web.clicks --off"
        })
final class RetentionCommand extends ClientAction {
    @Parameters(paramLabel = "TABLE", description = "The table.")
    private TableName table;

    @Mixin
    private RetentionFlags flags;

    @Mixin
    private Consent consent;

    @Override
    protected Exit run(Session session, Terminal terminal) throws IOException {
        Retention.ByName wanted = flags.retention();
        var change = new DefinitionChange.SetRetention(wanted);
        // The answer is about the column that has this name now, however long the question waits.
        TableDefinition read =
                session.await(table, session.tables().describe(table)).definition();
        session.await(table, session.tables().tryOut(read, change));
        String deed = wanted == null
                ? "keep the rows of " + table + " for ever"
                : deedOf(wanted, read.schema(), session, terminal);
        if ((wanted != null || consent.isDryRun()) && !consent.given(deed, terminal, json())) {
            return Exit.DONE;
        }
        var changed = Description.of(session.await(table, session.tables().change(read, change)));
        return report(
                terminal,
                changed,
                table + " keeps its rows for " + (wanted == null ? "ever" : RetentionFlags.textOf(changed.retention()))
                        + ".");
    }

    private String deedOf(Retention.ByName wanted, Schema schema, Session session, Terminal terminal) {
        String expired = wanted.boundTo(schema).expiredAt(terminal.clock().millis(), schema);
        long rows = session.scans()
                .read(
                        table,
                        ScanRequest.all().withWhere(expired).withCount(true),
                        opening -> session.await(table, opening))
                .count();
        return "keep the rows of " + table + " for only " + RetentionFlags.textOf(wanted) + ", and so erase "
                + Words.counted(rows, "row") + " now";
    }
}
