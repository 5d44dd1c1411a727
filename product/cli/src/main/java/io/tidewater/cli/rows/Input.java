package io.tidewater.cli.rows;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.NewColumns;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.text.Words;
import io.tidewater.cli.terminal.Terminal;
import io.tidewater.formats.Compression;
import io.tidewater.formats.FileFormat;
import io.tidewater.formats.batch.BatchReader;
import io.tidewater.formats.batch.EmptyInputException;
import io.tidewater.formats.batch.Reading;
import io.tidewater.formats.batch.SendableBatches;
import io.tidewater.formats.batch.SendableBatches.Encoded;
import io.tidewater.formats.batch.UnnamedIndex;
import io.tidewater.formats.context.FolderValues;
import io.tidewater.formats.context.FooterTypes;
import io.tidewater.formats.context.PandasIndex;
import io.tidewater.formats.csv.CsvOptions;
import io.tidewater.formats.csv.CsvOptions.EmptyRows;
import io.tidewater.formats.csv.CsvOptions.UnendedLine;
import io.tidewater.formats.file.JoinedFiles;
import io.tidewater.formats.file.Spool;
import io.tidewater.formats.json.PandasSeries;
import io.tidewater.parquet.LocalParquetFile;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A file of rows named on the command line. A pipe is copied to disk only if it must be read twice or out of order. */
public final class Input {
    private static final String STDIN = "-";
    private static final int MOST_BYTES_WITHOUT_ROWS = 1 << 20;

    private final String name;
    private final Optional<FileFormat> streamed;
    private final CsvOptions csv;
    private final Terminal terminal;
    private final FolderValues folders;
    private final Notes notes;
    private final Reading reading;
    private final boolean isPart;
    private final boolean hasNothing;
    private final boolean mayBeCut;
    private final boolean isProduced;
    private @Nullable Path file;
    private @Nullable PinnedFile pinned;
    private @Nullable UnendedLine unendedLine;
    private boolean hasSchema;
    private boolean hasRowsOfSpaces;
    private long skippedRows;
    private long firstSkippedLine;

    /** @param isPart whether it is one of several files, or was found in a folder, so that it may well be empty */
    public Input(String name, boolean isPart, InputFlags flags, Terminal terminal, Notes notes) throws IOException {
        this(name, null, isPart, flags, terminal, notes);
    }

    /** @param produced the whole output of a command that has succeeded, if that is the input */
    Input(String name, @Nullable Path produced, boolean isPart, InputFlags flags, Terminal terminal, Notes notes)
            throws IOException {
        if (produced == null && Files.isDirectory(Path.of(name))) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, name + " is a directory: name one file");
        }
        this.name = name;
        this.terminal = terminal;
        this.notes = notes;
        this.reading = flags.reading(notes);
        this.isProduced = produced != null;
        this.file = produced != null
                ? produced
                : !name.equals(STDIN) && Files.isRegularFile(Path.of(name)) ? Path.of(name) : null;
        if (file != null && !Compression.plainName(name).equals(name) && Files.size(file) == 0) {
            throw new TidewaterException(
                    ErrorCode.BAD_ROWS, name + ": the compressed input is cut short: it has no bytes");
        }
        this.folders = file == null || isProduced ? new FolderValues(List.of()) : Links.valuesOf(file);
        this.isPart = isPart && file != null;
        this.hasNothing = isPart && file != null && hasNothing(file);
        this.streamed = hasNothing ? Optional.empty() : flags.streamedFormatOf(name, file);
        this.mayBeCut = file == null && !(name.equals(STDIN) && terminal.inIsAFile());
        this.csv = flags.csvOptions(
                name,
                new EmptyRows.Skipped(this::skipped, () -> hasRowsOfSpaces = true),
                mayBeCut ? line -> unendedLine = line : null);
    }

    /** One for each file that these files, folders and globs stand for. */
    static List<Input> allOf(List<Path> files, InputFlags flags, Terminal terminal, Notes notes) throws IOException {
        var inputs = new ArrayList<Input>();
        FileList.Contents contents = file -> new Input(file.toString(), true, flags, terminal, notes).mayHaveRows();
        List<Path> found = files.isEmpty() ? files : FileList.expand(files, contents, notes);
        for (Path file : found) {
            inputs.add(new Input(file.toString(), found.size() > 1 || !found.equals(files), flags, terminal, notes));
        }
        return inputs;
    }

    /** Hive leaves files of no bytes, in any format. pandas saves an empty frame as JSON in two, without a line break. */
    private static boolean hasNothing(Path file) throws IOException {
        long size = Files.size(file);
        return size == 0 || (size == 2 && Arrays.equals(Files.readAllBytes(file), new byte[] {'{', '}'}));
    }

    private boolean mayHaveRows() throws IOException {
        if (file == null || Files.size(file) > MOST_BYTES_WITHOUT_ROWS) {
            return true;
        }
        if (hasNothing) {
            return false;
        }
        Schema schema;
        try {
            schema = ownSchema(csv.assumingHeader());
        } catch (TidewaterException namesNoColumns) {
            // Any schema will do: a row is then either read or refused.
            schema = Schema.parse("any string");
        }
        try {
            var found = new AtomicBoolean();
            read(schema, reading.withDefaults(folders.defaultsFor(schema)).withNotes(_ -> {}), 0, _ -> found.set(true));
            return found.get();
        } catch (TidewaterException e) {
            return !(e instanceof EmptyInputException);
        }
    }

    String name() {
        return name;
    }

    FolderValues folders() {
        return folders;
    }

    /** The folders around it that would give a value to the table, had its path been spelt with them. */
    List<String> unnamedFolders(Schema table) {
        if (file == null || isProduced) {
            return List.of();
        }
        Schema unfilled = new Schema(table.fields().stream()
                .filter(Predicate.not(folders.defaultsFor(table)::cover))
                .toList());
        return new FolderValues(List.of(file.toAbsolutePath())).usedBy(unfilled);
    }

    public Schema inferSchema() throws IOException {
        refuseSeries(_ -> false);
        return folders.addTo(ownSchema(csv));
    }

    private void refuseSeries(Predicate<String> isColumn) throws IOException {
        if (streamed.equals(Optional.of(FileFormat.JSONL))) {
            try (InputStream in = plain(Channels.newInputStream(openOnDisk()))) {
                PandasSeries.refuse(in, isColumn);
            }
        }
    }

    /** Reads it once more than loading it does, so a pipe is kept on disk. Gives the reason if it cannot be read. */
    Optional<TidewaterException> show(Schema table, NewColumns columns) throws IOException {
        pin();
        try {
            refuseSeries(column -> table.indexOf(column) >= 0);
            if (streamed.isPresent()) {
                try (InputStream in = plain(open())) {
                    streamed.get().show(in, table, csv.ofWholeInput(), reading, columns);
                }
            } else if (!hasNothing) {
                try (LocalParquetFile parquet = openParquet(true)) {
                    rowsOf(parquet).show(table, notes, columns);
                }
            }
            return Optional.empty();
        } catch (EmptyInputException noRows) {
            return Optional.empty();
        } catch (TidewaterException malformed) {
            return Optional.of(malformed);
        }
    }

    private Schema ownSchema(CsvOptions options) throws IOException {
        if (streamed.isPresent()) {
            try (InputStream in = plain(open())) {
                return streamed.get().inferSchema(in, options.ofWholeInput(), reading);
            }
        }
        try (LocalParquetFile parquet = openParquet(true)) {
            return UnnamedIndex.without(rowsOf(parquet).schema(), notes);
        }
    }

    /** Whether its rows can be read as they arrive, and then not again. */
    boolean isPipe() {
        return file == null && streamed.isPresent();
    }

    /** From now on every read gives the bytes that it has now, or fails. A pipe can be read any number of times. */
    PinnedFile pin() throws IOException {
        if (pinned == null) {
            pinned = new PinnedFile(name, onDisk());
        }
        return pinned;
    }

    /** Passes on the rows after the first {@code skip}, as batches that a stream of the table will take. */
    void read(TableDefinition table, long skip, Consumer<Encoded> sink) throws IOException {
        skippedRows = 0;
        try {
            if (hasNothing) {
                throw new EmptyInputException("a column's name");
            }
            Reading how = reading.into(table);
            read(table.schema(), how.withDefaults(folders.defaultsFor(table.history(), how.rounding())), skip, sink);
            hasSchema = !streamed.equals(Optional.of(FileFormat.JSONL)) && !Boolean.FALSE.equals(csv.header());
        } catch (EmptyInputException e) {
            if (isPart || isProduced) {
                notes.accept(name + " is empty");
            } else if (unendedLine == null) {
                throw e;
            }
        }
    }

    private void read(Schema table, Reading how, long skip, Consumer<Encoded> sink) throws IOException {
        if (streamed.isPresent()) {
            try (InputStream in = plain(open())) {
                drain(streamed.get().reader(in, table, csv, how), skip, sink);
            }
        } else {
            try (LocalParquetFile parquet = openParquet(how.rounding().cutsNanoseconds())) {
                try (InputStream bytes = new BufferedInputStream(plain(open()))) {
                    JoinedFiles.refuse(bytes::read, "PAR1", parquet.unlistedBytes());
                }
                drain(rowsOf(parquet).convertedTo(table, how), skip, sink);
            }
        }
    }

    /** The last line of a pipe, if the last read left it out for having no line break. */
    Optional<UnendedLine> unendedLine() {
        return Optional.ofNullable(unendedLine);
    }

    /** For a commit, which no later look at the producer's status could take back. Arrow and Parquet mark their own ends. */
    void refuseIfEndIsUnknown() {
        if (mayBeCut && streamed.filter(format -> format != FileFormat.ARROW).isPresent()) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST,
                    "CSV or JSON from a pipe is not committed, since a producer that dies between rows looks like the end of"
                            + " the input. Give the producer as --command 'PRODUCER', which commits only if it exits with 0, or give a file");
        }
    }

    /** Whether something shows that its writer meant it to be empty, if the last read gave no row: a header, a schema or an exit status. */
    boolean isEmptyOnPurpose() {
        return hasSchema || isProduced;
    }

    /** How a message calls it. */
    String title() {
        return name.equals(STDIN) ? "the input" : name;
    }

    /** For a load that stores all of its rows or none. */
    void refuseUnendedLine() {
        if (unendedLine != null) {
            throw new TidewaterException(
                    ErrorCode.BAD_ROWS,
                    describe(unendedLine)
                            + ". No rows were stored by this run. If the line is whole, run it again with "
                            + InputFlags.UNENDED_FLAG + ".");
        }
    }

    String describe(UnendedLine last) {
        return "line " + last.line() + ", the last of " + title()
                + ", has no line break, so it may be half a row from a producer that died";
    }

    boolean hasRowsOfSpaces() {
        return hasRowsOfSpaces;
    }

    /** Says which rows the last read left out, if any. */
    void noteSkippedRows() {
        if (skippedRows > 0) {
            notes.accept(name + ": skipped " + Words.counted(skippedRows, "row")
                    + " of empty cells, the first on line " + firstSkippedLine
                    + ". --keep-empty-rows stores such rows as nulls.");
        }
    }

    private void skipped(long line) {
        if (skippedRows++ == 0) {
            firstSkippedLine = line;
        }
    }

    private static PandasIndex rowsOf(LocalParquetFile parquet) {
        FooterTypes.check(parquet.properties());
        Iterator<RowBatch> batches = parquet.batches();
        return new PandasIndex(
                () -> batches.hasNext() ? batches.next() : null,
                parquet.schema(),
                parquet.properties().get("pandas"));
    }

    private static void drain(BatchReader rows, long skip, Consumer<Encoded> sink) throws IOException {
        var batches = new SendableBatches(rows, skip);
        for (Encoded batch = batches.next(); batch != null; batch = batches.next()) {
            sink.accept(batch);
        }
    }

    private InputStream open() throws IOException {
        if (file != null) {
            return Channels.newInputStream(openOnDisk());
        }
        return name.equals(STDIN) ? terminal.in() : Files.newInputStream(Path.of(name));
    }

    private static InputStream plain(InputStream stored) throws IOException {
        try {
            return Compression.plain(stored);
        } catch (IOException | RuntimeException e) {
            stored.close();
            throw e;
        }
    }

    private LocalParquetFile openParquet(boolean cutsNanoseconds) throws IOException {
        try (InputStream in = plain(Channels.newInputStream(openOnDisk()))) {
            return LocalParquetFile.open(
                    name, Compression.decompresses(in) ? Spool.of(in) : openOnDisk(), cutsNanoseconds);
        }
    }

    private SeekableByteChannel openOnDisk() throws IOException {
        return pinned != null ? pinned.open() : Files.newByteChannel(onDisk());
    }

    private Path onDisk() throws IOException {
        if (file == null) {
            Path copy = Files.createTempFile("tidewater-input", "");
            copy.toFile().deleteOnExit();
            // Written in place, so that it stays readable by its owner alone.
            try (InputStream in = open();
                    OutputStream out = Files.newOutputStream(copy)) {
                in.transferTo(out);
            }
            file = copy;
        }
        return file;
    }
}
