package io.tidewater.cli.table;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Reply;
import io.tidewater.cli.command.ClientAction;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.command.Session;
import io.tidewater.cli.terminal.Terminal;
import io.tidewater.cli.terminal.TextTable;
import io.tidewater.cli.terminal.Units;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "describe",
        header = "Show a table's size, last write, columns, partitioning and base table.",
        footer = "tidewater table describe web.clicks")
final class DescribeCommand extends ClientAction {
    @JsonInclude(JsonInclude.Include.ALWAYS)
    private record Result(
            @JsonUnwrapped Description table,
            long rows,
            long bytes,
            long files,
            long unmergedRows,
            long unmergedBytes,
            @Nullable Long lastWriteMillis) {}

    @Parameters(paramLabel = "TABLE", description = "The table.")
    private TableName table;

    @Override
    protected Exit run(Session session, Terminal terminal) {
        var description = Description.of(session.await(table, session.tables().describe(table)));
        Reply.Stats stats = session.await(table, session.tables().stats(table));
        Long written = stats.lastWriteMillis();
        TextTable facts = description
                .facts()
                .row(
                        "rows",
                        Units.number(stats.rows()) + ", of which " + Units.number(stats.unmergedRows())
                                + " are not merged yet")
                .row(
                        "bytes",
                        Units.size(stats.bytes()) + " in files, and " + Units.size(stats.unmergedBytes())
                                + " not merged yet")
                .row("files", Units.number(stats.files()))
                .row("last write", written == null ? "-" : Units.instant(written));
        var result = new Result(
                description,
                stats.rows(),
                stats.bytes(),
                stats.files(),
                stats.unmergedRows(),
                stats.unmergedBytes(),
                written);
        return report(terminal, result, facts + "\n\n" + description.columnList());
    }
}
