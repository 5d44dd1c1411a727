package io.tidewater.cli.table;

import io.tidewater.api.table.DefinitionChange;
import io.tidewater.api.table.PartitionTerm;
import io.tidewater.api.table.TableName;
import io.tidewater.cli.command.ClientAction;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.command.Session;
import io.tidewater.cli.terminal.Terminal;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A change to how a table's rows lie in its files. */
abstract sealed class LayoutCommand extends ClientAction {
    @Parameters(index = "0", paramLabel = "TABLE", description = "The table.")
    private TableName table;

    @Parameters(index = "1..*", paramLabel = "LIST", description = "What to go by, separated by commas.")
    private List<String> lists = new ArrayList<>();

    @Option(names = "--none", description = "Go by nothing.")
    private boolean none;

    abstract DefinitionChange changeTo(List<String> terms);

    static List<String> termsIn(List<String> lists) {
        return lists.stream()
                .flatMap(list -> PartitionTerm.split(list).stream())
                .toList();
    }

    @Override
    protected Exit run(Session session, Terminal terminal) {
        if (none != lists.isEmpty()) {
            throw badUsage("give either a list or --none");
        }
        var changed = Description.of(session.await(table, session.tables().change(table, changeTo(termsIn(lists)))));
        return report(terminal, changed, changed.toString());
    }

    @Command(
            name = "partition-by",
            header = "Partition new rows in another way. Older files keep their partitions.",
            footer = "tidewater table partition-by web.visits 'hour(at), bucket(4, id)'")
    static final class Partition extends LayoutCommand {
        @Override
        DefinitionChange changeTo(List<String> terms) {
            return new DefinitionChange.PartitionBy(terms);
        }
    }

    @Command(
            name = "sort-by",
            header = "Have maintenance sort every file, so that a query for a few values reads little.",
            footer = "tidewater table sort-by web.visits 'id, at desc'")
    static final class Sort extends LayoutCommand {
        @Override
        DefinitionChange changeTo(List<String> terms) {
            return new DefinitionChange.SortBy(terms);
        }
    }
}
