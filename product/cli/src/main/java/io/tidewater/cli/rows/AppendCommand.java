package io.tidewater.cli.rows;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.bench.report.Words;
import io.tidewater.cli.command.ClientAction;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.command.Session;
import io.tidewater.cli.terminal.ProgressBar;
import io.tidewater.cli.terminal.Terminal;
import io.tidewater.client.stream.StreamOptions;
import io.tidewater.client.stream.StreamWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "append",
        header = "Append the rows of files to a table.",
        description =
                "A file is CSV, JSON Lines, Parquet or Arrow, gzipped or not, and columns match by name."
                        + " All are checked to their ends before any row is sent. A pipe without --stream is sent as it is read.",
        footer = {
            "printf 'id,url\\n1,/home\\n' > clicks.csv && tidewater append web.clicks clicks.csv --stream first-load",
            "echo '{\"id\": 2, \"url\": \"/cart\"}' | tidewater append web.clicks - --format jsonl"
        })
public final class AppendCommand extends ClientAction {
    private record Result(TableName table, long rows, long rowsAlreadyStored) {}

    @Parameters(index = "0", paramLabel = "TABLE", description = "The table.")
    private TableName table;

    @Parameters(
            index = "1..*",
            arity = "1..*",
            paramLabel = "FILE",
            description = "Files, folders or globs, or - for standard input.")
    private List<Path> files;

    @Option(
            names = "--stream",
            paramLabel = "NAME",
            description = "Remember the progress under this name, so that running the command again resumes it and"
                    + " every row lands once. A name belongs to one list of files.")
    private @Nullable String stream;

    @Mixin
    private InputFlags inputFlags;

    @Override
    protected Exit run(Session session, Terminal terminal) throws IOException {
        var inputs = new ArrayList<Input>();
        for (Path file : FileList.expand(files)) {
            inputs.add(new Input(file.toString(), inputFlags, terminal));
        }
        TableDefinition definition =
                session.await(table, session.tables().describe(table)).definition();
        inputs.stream()
                .flatMap(input -> input.folders().unusedBy(definition.schema()).stream())
                .distinct()
                .forEach(key ->
                        terminal.note("note: folders named " + key + "=... are ignored: the table has no such column"));
        String name = stream != null ? stream : "append-" + UUID.randomUUID();
        Result result =
                stream == null && inputs.size() == 1 && inputs.getFirst().isPipe()
                        ? appendPipe(inputs.getFirst(), definition, name, session, terminal)
                        : appendFiles(inputs, definition, name, session, terminal);
        if (stream == null) {
            session.await(session.streams().delete(table, name));
        }
        String earlier = result.rowsAlreadyStored() == 0
                ? ""
                : " An earlier run had stored " + Words.counted(result.rowsAlreadyStored(), "row")
                        + (inputs.size() == 1 ? " of this file." : " of these files.");
        return report(
                terminal, result, "Appended " + Words.counted(result.rows(), "row") + " to " + table + "." + earlier);
    }

    private Result appendFiles(
            List<Input> inputs, TableDefinition definition, String name, Session session, Terminal terminal)
            throws IOException {
        var load = new Load(inputs, definition.schema(), terminal);
        String fingerprint = (load.fingerprint() + " " + String.join(" ", inputFlags.csvWords())).strip();
        if (stream == null && inputs.size() > 1) {
            terminal.note("If this is killed, add --stream " + name + " to resume.");
        }
        StreamWriter writer = session.await(session.streams().open(definition, name, StreamOptions.defaults()));
        long stored = rowsStored(writer, fingerprint);
        var bar = new ProgressBar(terminal, "Appending", load.rowCount());
        try (var unfinished = new LastWord(terminal, "To resume: " + resumeCommand(name))) {
            load.read(writer.schema(), stored, batch -> {
                session.await(writer.whenReady());
                writer.append(batch, fingerprint).thenAccept(bar::show);
            });
            long end = session.await(writer.close());
            unfinished.withdraw();
            return new Result(table, end - stored, stored);
        }
    }

    private Result appendPipe(Input input, TableDefinition definition, String name, Session session, Terminal terminal)
            throws IOException {
        StreamWriter writer = session.await(session.streams().open(definition, name, StreamOptions.defaults()));
        var bar = new ProgressBar(terminal, "Appending", 0);
        try {
            input.read(writer.schema(), 0, batch -> {
                session.await(writer.whenReady());
                writer.append(batch).thenAccept(bar::show);
            });
        } catch (IOException | RuntimeException e) {
            long sent = session.await(writer.close());
            session.await(session.streams().delete(table, name));
            if (sent > 0) {
                terminal.note("Only the first " + Words.counted(sent, "row") + " went in.");
            }
            throw e;
        }
        return new Result(table, session.await(writer.close()), 0);
    }

    /** A stream holds one load, so its offset counts that load's rows. */
    private static long rowsStored(StreamWriter writer, String fingerprint) {
        boolean unused = writer.cursor() == null && writer.nextOffset() == 0;
        if (!unused && !fingerprint.equals(writer.cursor())) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST,
                    "stream \"" + writer.name() + "\" holds " + Words.counted(writer.nextOffset(), "row")
                            + " of a different file or list of files, or of this one under other flags, so nothing was appended. Give this load a --stream name of its own.");
        }
        return writer.nextOffset();
    }

    private String resumeCommand(String name) {
        var words = new ArrayList<Object>(List.of("append", table));
        words.addAll(files);
        words.addAll(List.of("--stream", name));
        words.addAll(inputFlags.asWords());
        return cluster.commandLine(words.toArray());
    }
}
