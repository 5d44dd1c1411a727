package io.tidewater.cli.rows;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.text.Words;
import io.tidewater.cli.terminal.Terminal;
import io.tidewater.formats.FileFormat;
import io.tidewater.formats.Gunzip;
import io.tidewater.formats.batch.BatchReader;
import io.tidewater.formats.context.FolderValues;
import io.tidewater.formats.context.FooterTypes;
import io.tidewater.formats.context.PandasIndex;
import io.tidewater.formats.csv.CsvOptions;
import io.tidewater.formats.csv.CsvOptions.EmptyRows;
import io.tidewater.formats.file.JoinedFiles;
import io.tidewater.formats.file.Spool;
import io.tidewater.lake.parquet.LocalParquetFile;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A file of rows named on the command line. A pipe is copied to disk only if it must be read twice or out of order. */
public final class Input {
    private static final String STDIN = "-";

    private final String name;
    private final Optional<FileFormat> streamed;
    private final CsvOptions csv;
    private final Terminal terminal;
    private final FolderValues folders;
    private @Nullable Path file;
    private @Nullable PinnedFile pinned;
    private boolean hasRowsOfSpaces;
    private long skippedRows;
    private long firstSkippedLine;

    public Input(String name, InputFlags flags, Terminal terminal) throws IOException {
        if (Files.isDirectory(Path.of(name))) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, name + " is a directory: name one file");
        }
        this.name = name;
        this.terminal = terminal;
        this.file = !name.equals(STDIN) && Files.isRegularFile(Path.of(name)) ? Path.of(name) : null;
        if (file != null && name.matches("(?is).*\\.gz") && Files.size(file) == 0) {
            throw new TidewaterException(
                    ErrorCode.BAD_ROWS, name + ": the gzipped input is cut short: it has no bytes");
        }
        this.folders = new FolderValues(file == null ? List.of() : Links.waysTo(file));
        this.streamed = flags.streamedFormatOf(name, file);
        this.csv = flags.csvOptions(name, new EmptyRows.Skipped(this::skipped, () -> hasRowsOfSpaces = true));
    }

    String name() {
        return name;
    }

    FolderValues folders() {
        return folders;
    }

    public Schema inferSchema() throws IOException {
        return folders.addTo(ownSchema());
    }

    private Schema ownSchema() throws IOException {
        if (streamed.isPresent()) {
            try (InputStream in = open()) {
                return streamed.get().inferSchema(in, csv, note -> terminal.note("note: " + note));
            }
        }
        try (LocalParquetFile parquet = openParquet()) {
            return rowsOf(parquet).schema();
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
    void read(Schema table, long skip, Consumer<RowBatch> sink) throws IOException {
        skippedRows = 0;
        Schema own = folders.toRead(table);
        if (streamed.isPresent()) {
            try (InputStream in = open()) {
                drain(streamed.get().reader(in, own, csv), table, skip, sink);
            }
        } else {
            try (LocalParquetFile parquet = openParquet()) {
                try (InputStream bytes = new BufferedInputStream(Gunzip.ifGzipped(open()))) {
                    JoinedFiles.refuse(bytes::read, "PAR1", parquet.unlistedBytes());
                }
                drain(BatchReader.converting(rowsOf(parquet), own), table, skip, sink);
            }
        }
    }

    boolean hasRowsOfSpaces() {
        return hasRowsOfSpaces;
    }

    /** Says which rows the last read left out, if any. */
    void noteSkippedRows() {
        if (skippedRows > 0) {
            terminal.note("note: " + name + ": skipped " + Words.counted(skippedRows, "row")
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

    private void drain(BatchReader own, Schema table, long skip, Consumer<RowBatch> sink) throws IOException {
        BatchReader reader = folders.filling(own, table).sendable().skipping(skip);
        for (RowBatch batch = reader.next(); batch != null; batch = reader.next()) {
            sink.accept(batch);
        }
    }

    private InputStream open() throws IOException {
        if (file != null) {
            return Channels.newInputStream(openOnDisk());
        }
        InputStream pipe = name.equals(STDIN) ? terminal.in() : Files.newInputStream(Path.of(name));
        // The other formats show by themselves that they were cut short.
        return streamed.equals(Optional.of(FileFormat.CSV)) ? new PipedLines(pipe) : pipe;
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
