package io.tidewater.cli.table;

import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.schema.Lexer;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.PrimaryKey;
import io.tidewater.api.table.Retention;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Reply;
import io.tidewater.cli.command.ClientAction;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.command.Session;
import io.tidewater.cli.rows.Input;
import io.tidewater.cli.rows.InputFlags;
import io.tidewater.cli.rows.Notes;
import io.tidewater.cli.terminal.Terminal;
import io.tidewater.client.table.Tables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "create",
        header = "Create a table from a list of columns, or like a file or another table.",
        description = "Types: boolean, int, long, float, double, decimal(P,S), date, timestamp, timestamptz, string,"
                + " binary, uuid, list<T>, map<K,V>, struct<name T, ...>.",
        footer = {
            "tidewater table create web.visits --columns 'id long not null, at timestamptz' --partition-by 'day(at)'",
            "tidewater table create shop.orders --columns 'id long, status string' --key id",
            "printf 'zip,town\\n00501,Holtsville\\n' > towns.csv && tidewater table create geo.towns --like towns.csv --header"
        })
final class CreateCommand extends ClientAction {
    @Parameters(paramLabel = "TABLE", description = "namespace.name")
    private TableName table;

    @Option(names = "--columns", paramLabel = "LIST", description = "Each column's name, type and optional `not null`.")
    private @Nullable String columns;

    @Option(
            names = "--like",
            paramLabel = "FILE|TABLE",
            description =
                    "Take the columns from a file, or all but the rows, writers and retention from a table. A file of that name comes first.")
    private @Nullable Path like;

    @Option(
            names = "--tablets",
            paramLabel = "N",
            description = "How many shards share the table's streams. Default: 1.")
    private @Nullable Integer tablets;

    @Option(
            names = "--partition-by",
            paramLabel = "LIST",
            description = "Columns or Iceberg transforms, such as 'day(at), bucket(16, id)'.")
    private List<String> partitionBy = new ArrayList<>();

    @Option(
            names = "--key",
            paramLabel = "LIST",
            description = "The primary key's columns. The table then keeps one row for each key, by default the last.")
    private @Nullable List<String> key;

    @Option(
            names = "--version-column",
            paramLabel = "NAME",
            description = "With --key, keep the row with the highest value in this column.")
    private @Nullable String versionColumn;

    @Option(names = "--keep", paramLabel = "first|last", description = "With --key, which of a key's rows to keep.")
    private @Nullable String keep;

    @Option(
            names = "--if-not-exists",
            description =
                    "Succeed if the table exists already, and leave it as it is. With --key, it must have that key.")
    private boolean ifNotExists;

    @Mixin
    private InputFlags inputFlags;

    @Override
    protected Exit run(Session session, Terminal terminal) throws IOException {
        List<String> transforms = LayoutCommand.termsIn(partitionBy);
        PrimaryKey.ByName primaryKey = primaryKey();
        Supplier<CompletableFuture<Reply.Table>> create = creation(transforms, primaryKey, session, terminal);
        Tables.Creation outcome = ifNotExists
                ? session.await(session.tables().unlessItExists(table, primaryKey, create))
                : new Tables.Creation(session.await(create.get()), true);
        var described = Description.of(outcome.table());
        if (outcome.isNew() && described.retention() != null) {
            terminal.note("It keeps its rows for only " + RetentionFlags.textOf(described.retention())
                    + ". See `tidewater table retention`.");
        }
        return report(
                terminal,
                described,
                (outcome.isNew() ? "Created " + table : table + " exists already") + ".\n\n" + described.columnList());
    }

    private PrimaryKey.@Nullable ByName primaryKey() {
        try {
            return PrimaryKey.asked(
                    key == null ? null : Lexer.names("key", String.join(",", key)), versionColumn, keep);
        } catch (TidewaterException e) {
            throw badUsage(String.valueOf(e.getMessage()));
        }
    }

    private Supplier<CompletableFuture<Reply.Table>> creation(
            List<String> transforms, PrimaryKey.@Nullable ByName primaryKey, Session session, Terminal terminal)
            throws IOException {
        if (like != null && columns == null && !Files.exists(like) && TableName.isValid(like.toString())) {
            TableDefinition model = describe(TableName.parse(like.toString()), session);
            Retention retention = model.rules().retention();
            if (retention != null) {
                terminal.note("The retention of " + model.name()
                        + " is not copied. To set it, run `tidewater table retention " + table + " "
                        + retention.namedIn(model.schema()).asFlags() + "`.");
            }
            return () -> session.tables()
                    .createLike(table, model, tablets, transforms.isEmpty() ? null : transforms, primaryKey);
        }
        Schema schema = schema(terminal);
        return () ->
                session.tables().create(table, schema, Objects.requireNonNullElse(tablets, 1), transforms, primaryKey);
    }

    /** A misspelt {@code towns.csv} also reads as a table's name. */
    private static TableDefinition describe(TableName model, Session session) {
        try {
            return session.await(model, session.tables().describe(model)).definition();
        } catch (TidewaterException e) {
            throw new TidewaterException(
                    e.code(), "there is no file " + model + ", and as a table: " + e.getMessage(), e);
        }
    }

    private Schema schema(Terminal terminal) throws IOException {
        if (columns != null && like == null) {
            return Schema.parse(columns);
        }
        if (like != null && columns == null) {
            return new Input(like.toString(), false, inputFlags, terminal, new Notes(terminal)).inferSchema();
        }
        throw badUsage("give either --columns or --like");
    }
}
