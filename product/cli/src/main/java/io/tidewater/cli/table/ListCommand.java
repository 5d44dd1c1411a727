package io.tidewater.cli.table;

import io.tidewater.api.table.TableName;
import io.tidewater.cli.command.ClientAction;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.command.Session;
import io.tidewater.cli.terminal.Terminal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "list",
        header = "List tables by name.",
        footer = {"tidewater table list", "tidewater table list web --containing click"})
final class ListCommand extends ClientAction {
    private static final int PAGE = 50_000;

    private record Line(TableName table) {}

    @Parameters(paramLabel = "NAMESPACE", arity = "0..1", description = "Only this namespace.")
    private @Nullable String namespace;

    @Option(names = "--containing", paramLabel = "TEXT", description = "Only names that contain this.")
    private @Nullable String containing;

    @Override
    protected Exit run(Session session, Terminal terminal) {
        var names = new ArrayList<TableName>();
        List<TableName> page;
        do {
            TableName after = names.isEmpty() ? null : names.getLast();
            page = session.await(session.tables().list(namespace, containing, after, PAGE));
            names.addAll(page);
        } while (page.size() == PAGE);

        if (names.isEmpty() && !json()) {
            terminal.note("No tables.");
            return Exit.DONE;
        }
        return report(
                terminal,
                names.stream().map(Line::new).toList(),
                names.stream().map(TableName::toString).collect(Collectors.joining("\n")));
    }
}
