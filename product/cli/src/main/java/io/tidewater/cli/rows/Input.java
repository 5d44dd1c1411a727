package io.tidewater.cli.rows;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.cli.terminal.Terminal;
import io.tidewater.formats.FileFormat;
import io.tidewater.formats.batch.BatchReader;
import io.tidewater.formats.context.FolderValues;
import io.tidewater.formats.context.FooterTypes;
import io.tidewater.formats.context.PandasIndex;
import io.tidewater.formats.csv.CsvOptions;
import io.tidewater.lake.parquet.LocalParquetFile;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;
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

    public Input(String name, InputFlags flags, Terminal terminal) throws IOException {
        if (Files.isDirectory(Path.of(name))) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, name + " is a directory: name one file");
        }
        this.name = name;
        this.terminal = terminal;
        this.file = !name.equals(STDIN) && Files.isRegularFile(Path.of(name)) ? Path.of(name) : null;
        this.folders = new FolderValues(file == null ? Path.of("/") : file);
        this.streamed = flags.streamedFormatOf(name, file);
        this.csv = flags.csvOptions();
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

    /** The SHA-256 of its bytes. From then on a pipe can be read any number of times. */
    String fingerprint() throws IOException {
        return fingerprint(Files.newInputStream(onDisk()));
    }

    static String fingerprint(InputStream bytes) throws IOException {
        try (var in = new DigestInputStream(bytes, MessageDigest.getInstance("SHA-256"))) {
            in.transferTo(OutputStream.nullOutputStream());
            return "sha256:" + HexFormat.of().formatHex(in.getMessageDigest().digest());
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every JDK has SHA-256", e);
        }
    }

    /** Passes on the rows after the first {@code skip}, as valid batches of a table's schema. */
    void read(Schema table, long skip, Consumer<RowBatch> sink) throws IOException {
        Schema own = folders.toRead(table);
        if (streamed.isPresent()) {
            try (InputStream in = open()) {
                drain(
                        folders.filling(streamed.get().reader(in, own, csv), table)
                                .skipping(skip),
                        sink);
            }
        } else {
            try (LocalParquetFile parquet = openParquet()) {
                drain(
                        folders.filling(BatchReader.converting(rowsOf(parquet), own), table)
                                .skipping(skip),
                        sink);
            }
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

    private static void drain(BatchReader reader, Consumer<RowBatch> sink) throws IOException {
        for (RowBatch batch = reader.next(); batch != null; batch = reader.next()) {
            sink.accept(batch);
        }
    }

    private InputStream open() throws IOException {
        if (file != null) {
            return Files.newInputStream(file);
        }
        return name.equals(STDIN) ? terminal.in() : Files.newInputStream(Path.of(name));
    }

    private LocalParquetFile openParquet() throws IOException {
        try (InputStream in = FileFormat.unzipped(Files.newInputStream(onDisk()))) {
            if (in instanceof GZIPInputStream) {
                file = copyToDisk(in);
            }
        }
        return LocalParquetFile.open(onDisk());
    }

    private Path onDisk() throws IOException {
        if (file == null) {
            try (InputStream in = open()) {
                file = copyToDisk(in);
            }
        }
        return file;
    }

    private static Path copyToDisk(InputStream in) throws IOException {
        Path copy = Files.createTempFile("tidewater-input", "");
        copy.toFile().deleteOnExit();
        // Written in place, so that it stays readable by its owner alone.
        try (OutputStream out = Files.newOutputStream(copy)) {
            in.transferTo(out);
        }
        return copy;
    }
}
