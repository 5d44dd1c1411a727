package io.tidewater.cli.table;

import io.tidewater.api.schema.Type;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Reply;
import io.tidewater.cli.command.ClientAction;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.command.Session;
import io.tidewater.cli.terminal.Terminal;
import io.tidewater.client.table.Tables;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** A change to one column, which running writers survive. */
abstract sealed class ColumnCommand extends ClientAction {
    private static final Pattern PATH_AND_TYPE = Pattern.compile(
            "\\s*((?:\"[^\"]*+\"|`[^`]*+`|[^\\s:\"`])++)[\\s:]+(.+?)(?:(?<!not)\\s+null)?\\s*",
            Pattern.CASE_INSENSITIVE | Pattern.DOTALL);

    @Parameters(index = "0", paramLabel = "TABLE", description = "The table.")
    private TableName table;

    @Parameters(
            index = "1..*",
            arity = "1..2",
            paramLabel = "NAME TYPE",
            hideParamSyntax = true,
            description = "The column, or a struct's field such as context.locale, and its type.")
    private List<String> words;

    abstract CompletableFuture<Reply.Table> change(Tables tables, TableName table, String column, Type type);

    @Override
    protected Exit run(Session session, Terminal terminal) {
        Matcher joined = PATH_AND_TYPE.matcher(words.getFirst());
        List<String> parts = words.size() == 1 && joined.matches() ? List.of(joined.group(1), joined.group(2)) : words;
        if (parts.size() == 1 || parts.getLast().matches("(?is).*\\bnot\\s+null\\s*")) {
            throw badUsage("give one column and its type, without `not null`");
        }
        Type type = Type.parse(parts.getLast());
        var changed = Description.of(session.await(table, change(session.tables(), table, parts.getFirst(), type)));
        return report(terminal, changed, changed.columnList().toString());
    }

    @Command(
            name = "add-column",
            header = "Add a column, which is null in the rows that came before it.",
            footer = "tidewater table add-column web.clicks seconds int")
    static final class Add extends ColumnCommand {
        @Override
        CompletableFuture<Reply.Table> change(Tables tables, TableName table, String column, Type type) {
            return tables.addColumn(table, column, type);
        }
    }

    @Command(
            name = "widen-column",
            header = "Widen a column: int to long, float to double, or a decimal to more digits.",
            footer = "tidewater table widen-column web.clicks seconds long")
    static final class Widen extends ColumnCommand {
        @Override
        CompletableFuture<Reply.Table> change(Tables tables, TableName table, String column, Type type) {
            return tables.widenColumn(table, column, type);
        }
    }
}
