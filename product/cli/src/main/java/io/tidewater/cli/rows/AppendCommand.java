package io.tidewater.cli.rows;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.text.Words;
import io.tidewater.cli.command.ClientAction;
import io.tidewater.cli.command.ClusterFlags;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.command.Session;
import io.tidewater.cli.terminal.ProgressBar;
import io.tidewater.cli.terminal.Terminal;
import io.tidewater.cli.terminal.Units;
import io.tidewater.client.stream.StreamOptions;
import io.tidewater.client.stream.StreamWriter;
import io.tidewater.client.transaction.TransactionWriter;
import io.tidewater.client.transaction.Transactions;
import io.tidewater.formats.batch.SendableBatches.Encoded;
import io.tidewater.formats.csv.CsvOptions.UnendedLine;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "append",
        header = "Append the rows of files to a table.",
        description =
                "A file is CSV, JSON Lines, Parquet or Arrow, plain or compressed with gzip or zstd, and columns match by name."
                        + " All are checked to their ends before any row is sent. A pipe without --stream is sent as it is read.",
        footer = {
            "printf 'id,url\\n1,/home\\n' > clicks.csv && tidewater append web.clicks clicks.csv --stream first-load",
            "echo '{\"id\": 2, \"url\": \"/cart\"}' | tidewater append web.clicks - --format jsonl"
        })
public final class AppendCommand extends ClientAction {
    /** How long a load that is stopped waits to hear of the batches that it has sent. */
    private static final Duration LAST_WAIT = Duration.ofSeconds(3);

    /** What may await acknowledgement. It fits the survivor space that the launcher gives a load, so it is never promoted. */
    private static final int BUFFER_BYTES = 32 << 20;

    private static final int LONGEST_SHOWN = 64 << 10;

    private record Result(TableName table, long rows, long rowsAlreadyStored) {}

    @Parameters(index = "0", paramLabel = "TABLE", description = "The table.")
    private TableName table;

    @Parameters(
            index = "1..*",
            arity = "0..*",
            paramLabel = "FILE",
            description = "Files, folders or globs, or - for standard input.")
    private List<Path> files = new ArrayList<>();

    @Option(
            names = "--stream",
            paramLabel = "NAME",
            description = "Remember the progress under this name, so that running the command again resumes it and"
                    + " every row lands once. A name belongs to one list of files.")
    private @Nullable String stream;

    @Option(
            names = "--atomic",
            description =
                    "Store every row or none, so that no reader ever sees a part of the load. With --stream, a second run after a whole one stores nothing.")
    private boolean atomic;

    @Mixin
    private Producer producer;

    @Mixin
    private InputFlags inputFlags;

    @Override
    protected Exit run(Session session, Terminal terminal) throws IOException {
        if (files.isEmpty() && !producer.isGiven()) {
            throw badUsage("give a FILE, - for standard input, or --command");
        }
        String name = stream != null ? stream : "append-" + UUID.randomUUID();
        try (var lastWord = new LastWord(terminal, "Stopped before any row was sent.");
                var kept = new KeptBatches(KeptBatches.roomHere())) {
            var notes = new Notes(terminal);
            List<Input> inputs = producer.orFiles(files, inputFlags, terminal, notes);
            if (atomic) {
                inputs.forEach(Input::refuseIfEndIsUnknown);
            }

            TableDefinition definition = GainedColumns.of(
                    session.describe(table), inputs, new LoadedFolders(files, inputs, inputFlags), session, notes);

            var run = new Run(definition, name, session, terminal, lastWord);
            refuseNameOfTheOtherKind(session);
            Result result = atomic
                    ? run.appendAtomically(new AtomicLoad(inputs, notes, session, terminal))
                    : stream == null && inputs.size() == 1 && inputs.getFirst().isPipe()
                            ? run.appendPipe(inputs.getFirst())
                            : run.appendFiles(inputs, kept, notes);
            // The stream is all that knows what is stored, so it stays until that has been said.
            report(terminal, result, describe(result, inputs.size()));
            lastWord.set(() -> allStored(result.rows() + result.rowsAlreadyStored()));
            run.deleteOwnStream();
            lastWord.withdraw();
            return Exit.DONE;
        }
    }

    /** Streams and transactions have names of their own, so a load that changed its kind would store its rows again. */
    private void refuseNameOfTheOtherKind(Session session) {
        boolean taken = stream != null
                && (atomic
                        ? session.await(session.streams().list(table)).stream()
                                .anyMatch(each -> each.name().equals(stream) && each.nextOffset() > 0)
                        : session.await(session.transactions().list(table)).stream()
                                .anyMatch(each -> each.name().equals(stream) && each.commits() > 0));
        if (taken) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST,
                    "rows were stored under the name \"" + stream + "\" " + (atomic ? "without" : "with")
                            + " --atomic, so nothing was appended. Run the load as it began, or give this one a --stream name of its own.");
        }
    }

    private String describe(Result result, int fileCount) {
        String earlier = result.rowsAlreadyStored() == 0
                ? ""
                : " An earlier run had stored " + Words.counted(result.rowsAlreadyStored(), "row")
                        + (fileCount == 1 ? " of this file." : " of these files.");
        return "Appended " + Words.counted(result.rows(), "row") + " to " + table + "." + earlier;
    }

    private static String allStored(long rows) {
        return "The whole input is stored: " + Words.counted(rows, "row") + ". There is nothing to send again.";
    }

    /** Sends the rows through one stream or transaction, and keeps the last word true as it goes. */
    private final class Run {
        private final TableDefinition definition;
        private final String name;
        private final Session session;
        private final Terminal terminal;
        private final LastWord lastWord;
        private final AtomicLong acknowledged = new AtomicLong();

        Run(TableDefinition definition, String name, Session session, Terminal terminal, LastWord lastWord) {
            this.definition = definition;
            this.name = name;
            this.session = session;
            this.terminal = terminal;
            this.lastWord = lastWord;
        }

        Result appendFiles(List<Input> inputs, KeptBatches kept, Notes notes) throws IOException {
            var load = new Load(inputs, inputFlags.rowWords(), definition, kept, terminal);
            notes.ofValuesGiven(inputs);
            if (stream == null && load.hasSeveralBatches()) {
                terminal.note("If this is killed, add --stream " + name + " to resume.");
            }
            StreamWriter writer = open();
            long stored = load.rowsStoredBy(writer);
            acknowledged.set(stored);
            lastWord.set(() -> "Stored: " + (settles(writer) ? "" : "at least ") + Units.number(acknowledged.get())
                    + " of " + Words.counted(load.rowCount(), "row") + ".\nTo resume: " + resumeCommand(name));
            load.read(stored, sender(writer, load.fingerprint(), load.rowCount()));
            long end = session.await(writer.close());
            if (end != load.rowCount()) {
                throw new TidewaterException(
                        ErrorCode.INTERNAL,
                        "the stream ends at " + end + ", but " + load.rowCount() + " rows were checked");
            }
            return new Result(table, end - stored, stored);
        }

        Result appendAtomically(AtomicLoad load) throws IOException {
            String fingerprint = stream == null ? null : load.fingerprint(definition.schema(), inputFlags.rowWords());
            TransactionWriter out = session.await(session.transactions().open(table, name));
            if (out.commits() > 0) {
                if (!Objects.equals(fingerprint, out.cursor())) {
                    throw new TidewaterException(
                            ErrorCode.BAD_REQUEST,
                            out
                                    + " holds other rows than these files give under these flags, so nothing was appended. Give this load a --stream name of its own.");
                }
                return new Result(
                        table,
                        0,
                        Transactions.find(
                                        table,
                                        name,
                                        session.await(session.transactions().list(table)))
                                .rows());
            }
            lastWord.set(() -> {
                if (stream == null) {
                    Session.endsWithin(session.transactions().delete(table, name), LAST_WAIT);
                }
                return "No rows went in.";
            });
            long rows = load.send(out.table(), out::appendEncoded, _ -> {});
            lastWord.set(() -> "Every row went in, or none. They did if `"
                    + cluster.commandLine("transaction", "open", table, name) + "` shows a commit.");
            session.await(out.commit(fingerprint));
            lastWord.set(() -> allStored(rows));
            return new Result(table, rows, 0);
        }

        Result appendPipe(Input input) throws IOException {
            StreamWriter writer = open();
            lastWord.set(() -> endOfPipe(writer));
            try {
                input.read(writer.table(), 0, sender(writer, null, 0));
            } finally {
                // Whatever stopped the input, the batches before it are seen through.
                session.await(writer.close().exceptionally(_ -> null));
            }
            long end = session.await(writer.close());
            input.noteSkippedRows();
            input.unendedLine().ifPresent(last -> {
                lastWord.set(() -> withoutLastLine(end, last));
                throw new TidewaterException(ErrorCode.BAD_ROWS, input.describe(last));
            });
            lastWord.set(() -> allStored(end));
            return new Result(table, end, 0);
        }

        private String withoutLastLine(long stored, UnendedLine last) {
            Session.endsWithin(session.streams().delete(table, name), LAST_WAIT);
            String said = "Stored: " + Words.counted(stored, "row") + ", which is every row before that line.\n";
            if (last.asInput().isEmpty()) {
                return said + "The line is not a whole row. To finish, send the header and the rows from it on.";
            }
            var words = new ArrayList<Object>(List.of("append", table, "-", "--format", "csv"));
            words.addAll(inputFlags.valueWords());
            String lines = last.asInput().stream().map(ClusterFlags::quote).collect(Collectors.joining(" "));
            return said + "If it is whole, send only it: "
                    + (lines.length() > LONGEST_SHOWN ? "(print the header and that line)" : "printf '%s\\n' " + lines)
                    + " | " + cluster.commandLine(words.toArray())
                    + "\nIf this producer never ends its last line, give "
                    + InputFlags.UNENDED_FLAG + " next time.";
        }

        /** The rows are stored, so a failure here must not look like the load's. */
        void deleteOwnStream() {
            try {
                if (stream == null) {
                    session.await(
                            atomic
                                    ? session.transactions().delete(table, name)
                                    : session.streams().delete(table, name));
                }
            } catch (TidewaterException e) {
                terminal.note("note: the load's " + (atomic ? "transaction, " : "stream, ") + name
                        + ", could not be deleted: " + e.getMessage());
            }
        }

        private StreamWriter open() {
            return session.await(session.streams()
                    .open(definition, name, StreamOptions.defaults().withBufferBytes(BUFFER_BYTES)));
        }

        private Consumer<Encoded> sender(StreamWriter writer, @Nullable String cursor, long total) {
            var bar = new ProgressBar(terminal, "Appending", total);
            return batch -> {
                session.await(writer.whenReady());
                writer.appendEncoded(batch.schema(), batch.bytes(), cursor)
                        .thenAccept(end -> bar.show(acknowledged.accumulateAndGet(end, Math::max)));
            };
        }

        /** Sends no more, and says whether every batch that was sent is known to be stored. */
        private boolean settles(StreamWriter writer) {
            CompletableFuture<Long> end = writer.close();
            if (!Session.endsWithin(end, LAST_WAIT) || end.isCompletedExceptionally()) {
                return false;
            }
            acknowledged.set(end.join());
            return true;
        }

        private String endOfPipe(StreamWriter writer) {
            if (!settles(writer)) {
                return "At least the first " + Words.counted(acknowledged.get(), "row") + " went in, and at most "
                        + Units.number(writer.nextOffset()) + ". The offset of stream " + name + " in `"
                        + cluster.commandLine("stream", "list", table)
                        + "` is the exact number. To finish, send the rows after those.";
            }
            Session.endsWithin(session.streams().delete(table, name), LAST_WAIT);
            return acknowledged.get() == 0
                    ? "No rows went in."
                    : "Only the first " + Words.counted(acknowledged.get(), "row")
                            + " went in. To finish, send the rows after those.";
        }
    }

    private String resumeCommand(String name) {
        var words = new ArrayList<Object>(List.of("append", table));
        words.addAll(files);
        words.addAll(producer.asWords());
        words.addAll(List.of("--stream", name));
        words.addAll(inputFlags.asWords());
        return cluster.commandLine(words.toArray());
    }
}
