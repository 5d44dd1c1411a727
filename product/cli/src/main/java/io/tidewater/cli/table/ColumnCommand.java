package io.tidewater.cli.table;

import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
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
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** A change to one column, which running writers survive. */
abstract sealed class ColumnCommand extends ClientAction {
    @Parameters(index = "0", paramLabel = "TABLE", description = "The table.")
    private TableName table;

    @Parameters(
            index = "1..*",
            arity = "1..2",
            paramLabel = "NAME TYPE",
            hideParamSyntax = true,
            description = "The column and its type, as two arguments or one.")
    private List<String> words;

    abstract CompletableFuture<Reply.Table> change(Tables tables, TableName table, String column, Type type);

    @Override
    protected Exit run(Session session, Terminal terminal) {
        Field column = words.size() == 2 ? Field.optional(words.getFirst(), Type.parse(words.getLast())) : parse();
        var changed =
                Description.of(session.await(table, change(session.tables(), table, column.name(), column.type())));
        return report(terminal, changed, changed.columnList().toString());
    }

    private Field parse() {
        Schema parsed = Schema.parse(String.join(" ", words));
        if (parsed.size() > 1 || parsed.field(0).required()) {
            throw badUsage("give one column, without `not null`");
        }
        return parsed.field(0);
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
