package io.tidewater.cli.rows;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.NewColumns;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.text.Words;
import io.tidewater.cli.terminal.Terminal;
import io.tidewater.formats.FileFormat;
import io.tidewater.formats.Gunzip;
import io.tidewater.formats.batch.BatchReader;
import io.tidewater.formats.batch.EmptyInputException;
import io.tidewater.formats.batch.EpochUnit;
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
    private final @Nullable EpochUnit epochUnit;
    private final boolean isPart;
    private final boolean hasNothing;
    private @Nullable Path file;
    private @Nullable PinnedFile pinned;
    private @Nullable UnendedLine unendedLine;
    private boolean hasRowsOfSpaces;
    private long skippedRows;
    private long firstSkippedLine;

    /** @param isPart whether it is one of several files, or was found in a folder, so that it may well be empty */
    public Input(String name, boolean isPart, InputFlags flags, Terminal terminal, Notes notes) throws IOException {
        if (Files.isDirectory(Path.of(name))) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, name + " is a directory: name one file");
        }
        this.name = name;
        this.terminal = terminal;
        this.notes = notes;
        this.epochUnit = flags.epochUnit();
        this.file = !name.equals(STDIN) && Files.isRegularFile(Path.of(name)) ? Path.of(name) : null;
        if (file != null && name.matches("(?is).*\\.gz") && Files.size(file) == 0) {
            throw new TidewaterException(
                    ErrorCode.BAD_ROWS, name + ": the gzipped input is cut short: it has no bytes");
        }
        this.folders = file == null ? new FolderValues(List.of()) : Links.valuesOf(file);
        this.isPart = isPart && file != null;
        this.hasNothing = isPart && file != null && hasNothing(file);
        this.streamed = hasNothing ? Optional.empty() : flags.streamedFormatOf(name, file);
        boolean mayBeCut = file == null && !(name.equals(STDIN) && terminal.inIsAFile());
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
            schema = ownSchema();
        } catch (TidewaterException namesNoColumns) {
            // Any schema will do: a row is then either read or refused.
            schema = Schema.parse("any string");
        }
        try {
            var found = new AtomicBoolean();
            read(schema, new Reading(folders.defaultsFor(schema), epochUnit, _ -> {}), 0, _ -> found.set(true));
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
        if (file == null) {
            return List.of();
        }
        Schema unfilled = new Schema(table.fields().stream()
                .filter(Predicate.not(folders.defaultsFor(table)::cover))
                .toList());
        return new FolderValues(List.of(file.toAbsolutePath())).usedBy(unfilled);
    }

    public Schema inferSchema() throws IOException {
        refuseSeries(_ -> false);
        return folders.addTo(ownSchema());
    }

    private void refuseSeries(Predicate<String> isColumn) throws IOException {
        if (streamed.equals(Optional.of(FileFormat.JSONL))) {
            try (InputStream in = Channels.newInputStream(openOnDisk())) {
                PandasSeries.refuse(Gunzip.ifGzipped(in), isColumn);
            }
        }
    }

    /** Reads it once more than loading it does, so a pipe is kept on disk. Gives the reason if it cannot be read. */
    Optional<TidewaterException> show(Schema table, NewColumns columns) throws IOException {
        pin();
        try {
            refuseSeries(column -> table.indexOf(column) >= 0);
            if (streamed.isPresent()) {
                try (InputStream in = open()) {
                    streamed.get().show(in, table, csv.ofWholeInput(), notes, columns);
                }
            } else if (!hasNothing) {
                try (LocalParquetFile parquet = openParquet()) {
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

    private Schema ownSchema() throws IOException {
        if (streamed.isPresent()) {
            try (InputStream in = open()) {
                return streamed.get().inferSchema(in, csv.ofWholeInput(), notes);
            }
        }
        try (LocalParquetFile parquet = openParquet()) {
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
            read(table.schema(), new Reading(folders.defaultsFor(table.history()), epochUnit, notes), skip, sink);
        } catch (EmptyInputException e) {
            if (isPart) {
                notes.accept(name + " is empty");
            } else if (unendedLine == null) {
                throw e;
            }
        }
    }

    private void read(Schema table, Reading reading, long skip, Consumer<Encoded> sink) throws IOException {
        if (streamed.isPresent()) {
            try (InputStream in = open()) {
                drain(streamed.get().reader(in, table, csv, reading), skip, sink);
            }
        } else {
            try (LocalParquetFile parquet = openParquet()) {
                try (InputStream bytes = new BufferedInputStream(Gunzip.ifGzipped(open()))) {
                    JoinedFiles.refuse(bytes::read, "PAR1", parquet.unlistedBytes());
                }
                drain(rowsOf(parquet).convertedTo(table, reading), skip, sink);
            }
        }
    }

    /** The last line of a pipe, if the last read left it out for having no line break. */
    Optional<UnendedLine> unendedLine() {
        return Optional.ofNullable(unendedLine);
    }

    /** An empty Arrow or Parquet file still has a schema. */
    boolean isNamedAsNeverEmpty() {
        return InputFlags.isNamedParquet(name) || FileFormat.ofFileName(name).equals(Optional.of(FileFormat.ARROW));
    }

    /** A failed export leaves no bytes, or gzips none. A pipe is kept on disk. */
    void refuseIfNeverWritten() throws IOException {
        boolean hasNoBytes;
        try (InputStream in = Channels.newInputStream(openOnDisk())) {
            hasNoBytes = Gunzip.ifGzipped(in).read() < 0;
        } catch (TidewaterException leftToTheLoad) {
            return;
        }
        if (hasNoBytes) {
            throw new TidewaterException(
                    ErrorCode.BAD_ROWS,
                    (name.equals(STDIN) ? "the input" : name)
                            + " has no bytes, so its writer may have died, and this run changed nothing."
                            + " Write it again, or leave it out if it should have no rows");
        }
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
        return "line " + last.line() + ", the last of " + (name.equals(STDIN) ? "the input" : name)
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

    private LocalParquetFile openParquet() throws IOException {
        try (InputStream bytes = Channels.newInputStream(openOnDisk())) {
            InputStream in = Gunzip.ifGzipped(bytes);
            return LocalParquetFile.open(name, in instanceof Gunzip ? Spool.of(in) : openOnDisk());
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
