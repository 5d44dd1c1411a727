package io.tidewater.cli.operate;

import io.tidewater.api.table.NamespaceUsage;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.cli.command.ClientAction;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.command.Session;
import io.tidewater.cli.terminal.Terminal;
import io.tidewater.cli.terminal.TextTable;
import io.tidewater.cli.terminal.Units;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "usage",
        header = "Say what each namespace holds, writes and reads, and the requests that it causes.",
        description = "Requests for logs, packs and heartbeats serve all namespaces, and are listed as (shared).",
        footer = {"tidewater usage", "tidewater usage web --days 30"})
public final class UsageCommand extends ClientAction {
    @Parameters(paramLabel = "NAMESPACE", arity = "0..1", description = "Look only at this namespace.")
    private @Nullable String namespace;

    @Option(
            names = "--days",
            paramLabel = "N",
            description = "How many days in UTC to add up, of which today is the last. Default: 1.")
    private int days = 1;

    @Override
    protected Exit run(Session session, Terminal terminal) {
        if (days < 1 || days > Call.Usage.MAX_DAYS) {
            throw badUsage("--days must be from 1 to " + Call.Usage.MAX_DAYS);
        }
        Reply.Usage usage =
                session.await(session.usage(new Call.Usage(namespace == null ? null : List.of(namespace), days)));
        if (!usage.unanswered().isEmpty()) {
            terminal.note("Left out of what is held, since they did not answer in time: the tables of shards "
                    + String.join(", ", usage.unanswered()) + ". Try again, or see `tidewater status`.");
        }
        return report(
                terminal,
                usage,
                usage.namespaces().isEmpty() ? "Nothing is held, and nothing has been used." : text(usage));
    }

    private static String text(Reply.Usage usage) {
        var lines = new TextTable();
        lines.row("NAMESPACE", "TABLES", "HELD", "ROWS WRITTEN", "WRITTEN", "ROWS READ", "STORE WRITES", "STORE READS");
        for (NamespaceUsage each : usage.namespaces()) {
            lines.row(
                    each.name(),
                    Units.number(each.tables()),
                    Units.size(each.bytesHeld()),
                    Units.number(each.rowsWritten()),
                    Units.size(each.bytesWritten()),
                    Units.number(each.rowsRead()),
                    Units.number(each.storeWrites()),
                    Units.number(each.storeReads()));
        }
        return "Held now, and used since " + Units.instant(usage.sinceMillis()) + ":\n"
                + lines.toString().stripTrailing();
    }
}
