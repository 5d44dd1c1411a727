package io.tidewater.cli.rows;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.filter.Filter;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.text.Words;
import io.tidewater.api.transaction.CommitHandle;
import io.tidewater.api.transaction.Part;
import io.tidewater.api.transaction.TransactionState;
import io.tidewater.api.transaction.WriterHandle;
import io.tidewater.cli.command.ClientAction;
import io.tidewater.cli.command.Consent;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.command.Group;
import io.tidewater.cli.command.Session;
import io.tidewater.cli.terminal.Terminal;
import io.tidewater.cli.terminal.TextTable;
import io.tidewater.cli.terminal.Units;
import io.tidewater.client.transaction.PartWriter;
import io.tidewater.client.transaction.TransactionWriter;
import io.tidewater.client.transaction.Transactions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Groups the commands about transactions. */
@Command(
        name = "transaction",
        header = "Store a job's rows together with its cursor, or not at all.",
        footer = "tidewater transaction list web.clicks")
public final class TransactionCommand implements Group {
    private static final String FILES = "Files, folders or globs, or - for standard input.";

    @Override
    public List<Class<?>> members() {
        return List.of(Open.class, Stage.class, Commit.class, ListTransactions.class, Delete.class);
    }

    /** The two words that name a transaction. */
    static final class Name {
        @Parameters(index = "0", paramLabel = "TABLE", description = "The table.")
        private TableName table;

        @Parameters(index = "1", paramLabel = "NAME", description = "The transaction's name.")
        private String name;
    }

    @Command(
            name = "open",
            header = "Fence a name's earlier holders, and print its cursor and a handle to commit with.",
            footer = "tidewater transaction open web.clicks nightly --json")
    static final class Open extends ClientAction {
        private record Opened(
                String handle, long commits, @Nullable String cursor) {}

        @Mixin
        private Name of;

        @Override
        protected Exit run(Session session, Terminal terminal) {
            TransactionWriter out =
                    session.await(of.table, session.transactions().open(of.table, of.name));
            String handle =
                    WriterHandle.of(out.handle().toString(), out.table()).toString();
            var text = new TextTable()
                    .row("HANDLE", "COMMITS", "CURSOR")
                    .row(handle, Units.number(out.commits()), Objects.toString(out.cursor(), "-"));
            return report(terminal, new Opened(handle, out.commits(), out.cursor()), text.toString());
        }
    }

    @Command(
            name = "stage",
            header = "Stage the rows of files as a part, which nobody sees unless a commit names it.",
            footer = "echo '{\"id\": 3}' | tidewater transaction stage web.clicks - --format jsonl")
    static final class Stage extends ClientAction {
        private record Staged(String part, long rows) {}

        @Parameters(index = "0", paramLabel = "TABLE", description = "The table.")
        private TableName table;

        @Parameters(index = "1..*", arity = "0..*", paramLabel = "FILE", description = FILES)
        private List<Path> files = new ArrayList<>();

        @Mixin
        private TransactionInputs inputs;

        @Override
        protected Exit run(Session session, Terminal terminal) throws IOException {
            if (files.isEmpty() && !inputs.hasCommand()) {
                throw badUsage("give a FILE, - for standard input, or --command");
            }
            AtomicLoad load = inputs.load(files, session, terminal);
            TableDefinition definition = inputs.prepare(session.describe(table), files, load);
            PartWriter out = session.transactions().stage(definition);
            long rows = load.send(out.table(), out::appendEncoded, empty -> inputs.checkEmpty(empty, false));
            String part = session.await(out.finish()).toString();
            return report(terminal, new Staged(part, rows), part);
        }
    }

    @Command(
            name = "commit",
            header = "Store the rows of files, staged parts and a cursor together.",
            footer =
                    "tidewater transaction commit web.clicks nightly --no-rows --cursor day-1 --handle \"$(tidewater transaction open web.clicks nightly | awk 'NR == 2 {print $1}')\"")
    static final class Commit extends ClientAction {
        /** @param handle for the holder's next commit */
        private record Committed(String handle, long commits, long rows) {}

        @Mixin
        private Name of;

        @Parameters(index = "2..*", arity = "0..*", paramLabel = "FILE", description = FILES)
        private List<Path> files = new ArrayList<>();

        @Option(
                names = "--handle",
                required = true,
                paramLabel = "HANDLE",
                description = "From opening the transaction, or from its last commit.")
        private String handle;

        @Option(names = "--cursor", paramLabel = "TEXT", description = "The new cursor. Without it the last one stays.")
        private @Nullable String cursor;

        @Option(names = "--part", paramLabel = "PART[,PART...]", description = "A staged part to commit too.")
        private List<String> parts = new ArrayList<>();

        @Option(names = "--no-rows", description = "Store no rows, only the cursor.")
        private boolean noRows;

        @Option(
                names = "--replace",
                paramLabel = "EXPR",
                description =
                        "Remove the table's rows that pass this filter in the same step. All the new rows must pass it.")
        private @Nullable String replace;

        @Option(
                names = "--read",
                paramLabel = "PINNED_NAME",
                description = "The receipt that the job read. With it, --replace fails if its rows have changed since.")
        private @Nullable String read;

        @Mixin
        private Consent consent;

        @Mixin
        private TransactionInputs inputs;

        @Override
        protected Exit run(Session session, Terminal terminal) throws IOException {
            if (noRows != (files.isEmpty() && parts.isEmpty() && !inputs.hasCommand())) {
                throw new TidewaterException(
                        ErrorCode.BAD_REQUEST,
                        "give either rows (files, - for standard input, --command or --part) or --no-rows to store only the cursor");
            }
            var writer = WriterHandle.parse(handle);
            var next = CommitHandle.parse(writer.right());
            List<Part> staged = parts.stream()
                    .flatMap(list -> Stream.of(list.split(",", -1)))
                    .map(Part::parse)
                    .toList();
            TableDefinition now = session.describe(of.table);
            if (!now.id().equals(next.tableId())) {
                throw new TidewaterException(
                        ErrorCode.NO_SUCH_TABLE, "the handle is not of the table that is now called " + of.table);
            }
            TableDefinition known = writer.view(now);
            if (replace == null ? consent.isDryRun() : !consent.isGivenAlready()) {
                String deed = replace == null
                        ? "commit to " + of.table + ", and remove no row"
                        : "replace "
                                + Words.counted(
                                        session.count(of.table, Filter.renamed(replace, known.schema(), now.schema())),
                                        "row")
                                + " of " + of.table;
                if (!consent.given(deed, terminal, json())) {
                    return Exit.DONE;
                }
            }
            AtomicLoad load = inputs.load(files, session, terminal);
            load.inputs().forEach(Input::refuseIfEndIsUnknown);
            // A number that is used can store nothing more, and only the node can tell whether this repeats it.
            load.refuseFoldersOfLaterNames(
                    known,
                    now,
                    () -> session.await(session.transactions().list(of.table)).stream()
                            .anyMatch(each -> each.name().equals(of.name) && each.commits() >= next.number()));
            TableDefinition definition = inputs.prepare(known, files, load);
            TransactionWriter out = session.transactions().resume(definition, of.name, next);
            long rows = load.send(out.table(), out::appendEncoded, empty -> inputs.checkEmpty(empty, replace != null));
            if (replace != null && !inputs.allowsEmpty() && staged.stream().anyMatch(part -> part.batches() == 0)) {
                throw new TidewaterException(
                        ErrorCode.BAD_ROWS,
                        "a part has no rows, so its writer may have died, and this run replaced nothing. If it should have none, give --allow-empty");
            }
            long number = session.await(out.commit(cursor, staged, replace, read));
            return report(
                    terminal,
                    new Committed(
                            new WriterHandle(out.handle().toString(), writer.schemaId()).toString(), number, rows),
                    "Committed " + Words.counted(rows, "row")
                            + (staged.isEmpty() ? "" : " and " + Words.counted(staged.size(), "part")) + " to "
                            + of.table + ", as commit " + number + ".");
        }
    }

    @Command(
            name = "list",
            header = "List a table's transactions, with their cursors.",
            footer = "tidewater transaction list web.clicks")
    static final class ListTransactions extends ClientAction {
        private record Line(
                String transaction,
                long commits,
                long rows,
                @Nullable String cursor) {}

        @Parameters(paramLabel = "TABLE", description = "The table.")
        private TableName table;

        @Override
        protected Exit run(Session session, Terminal terminal) {
            List<Line> lines = session.await(table, session.transactions().list(table)).stream()
                    .map(state -> new Line(state.name(), state.commits(), state.rows(), state.cursor()))
                    .toList();
            var text = new TextTable().row("TRANSACTION", "COMMITS", "ROWS", "CURSOR");
            for (Line line : lines) {
                text.row(
                        line.transaction(),
                        Units.number(line.commits()),
                        Units.number(line.rows()),
                        Objects.toString(line.cursor(), "-"));
            }
            return report(terminal, lines, text.toString());
        }
    }

    @Command(
            name = "delete",
            header = "Forget a transaction's cursor, and fence its holder. Its rows stay.",
            footer = "tidewater transaction delete web.clicks nightly --dry-run")
    static final class Delete extends ClientAction {
        @Mixin
        private Name of;

        @Mixin
        private Consent consent;

        @Override
        protected Exit run(Session session, Terminal terminal) throws IOException {
            TransactionState state = Transactions.find(
                    of.table,
                    of.name,
                    session.await(of.table, session.transactions().list(of.table)));
            String deed = "delete transaction \"%s\" of %s, which has %s"
                    .formatted(of.name, of.table, Words.counted(state.commits(), "commit"));
            if (!consent.given(deed, terminal, json())) {
                return Exit.DONE;
            }
            session.await(session.transactions().delete(of.table, of.name));
            return report(terminal, Map.of("deleted", of.name), "Deleted transaction \"" + of.name + "\".");
        }
    }
}
