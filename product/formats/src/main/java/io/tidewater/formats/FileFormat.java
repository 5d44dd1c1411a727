package io.tidewater.formats;

import io.tidewater.api.rows.NewColumns;
import io.tidewater.api.rows.Rounding;
import io.tidewater.api.schema.Schema;
import io.tidewater.formats.arrow.ArrowReader;
import io.tidewater.formats.arrow.ArrowWriter;
import io.tidewater.formats.batch.BatchReader;
import io.tidewater.formats.batch.BatchWriter;
import io.tidewater.formats.batch.Reading;
import io.tidewater.formats.batch.UnnamedIndex;
import io.tidewater.formats.csv.CsvBatchWriter;
import io.tidewater.formats.csv.CsvFileReader;
import io.tidewater.formats.csv.CsvInference;
import io.tidewater.formats.csv.CsvOptions;
import io.tidewater.formats.json.JsonInference;
import io.tidewater.formats.json.JsonLinesReader;
import io.tidewater.formats.json.JsonLinesWriter;
import io.tidewater.formats.json.JsonNewColumns;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;

/** The formats that rows are streamed from and to. The caller decompresses the input with {@link Compression}, and closes every stream. */
public enum FileFormat {
    CSV("csv", "tsv", "psv", "txt"),
    JSONL("jsonl", "ndjson", "json"),
    ARROW("arrow", "arrows", "feather", "ipc");

    @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
    private final List<String> extensions;

    FileFormat(String... extensions) {
        this.extensions = List.of(extensions);
    }

    /** The format that a name such as {@code clicks.CSV.gz} stands for. */
    public static Optional<FileFormat> ofFileName(String fileName) {
        String name = Compression.plainName(fileName).toLowerCase(Locale.ROOT);
        String extension = name.substring(name.lastIndexOf('.') + 1);
        return Arrays.stream(values())
                .filter(format -> format.extensions.contains(extension))
                .findFirst();
    }

    /** Reads the input as batches of a table's schema, matching columns by name. */
    public BatchReader reader(InputStream in, Schema target) throws IOException {
        return reader(in, target, CsvOptions.DEFAULTS, Reading.PLAIN);
    }

    public BatchReader reader(InputStream in, Schema target, CsvOptions csv, Reading reading) throws IOException {
        return switch (this) {
            case CSV -> new CsvFileReader(in, target, csv, reading);
            case JSONL -> new JsonLinesReader(in, target, reading);
            case ARROW ->
                new ArrowReader(in, reading.rounding()).withPandasIndex().convertedTo(target, reading);
        };
    }

    /**
     * A schema that holds every value of the input unchanged. Text is read to its end, in bounded memory. The reading's notes
     * say why a column of what look like numbers or dates is text.
     */
    public Schema inferSchema(InputStream in, CsvOptions csv, Reading reading) throws IOException {
        Consumer<String> notes = reading.notes();
        return switch (this) {
            case CSV -> CsvInference.infer(in, csv, notes);
            case JSONL -> JsonInference.infer(in, reading);
            case ARROW ->
                UnnamedIndex.without(new ArrowReader(in).withPandasIndex().schema(), notes);
        };
    }

    /** Reads the input to its end if it has anything that the table lacks, and shows that. */
    public void show(InputStream in, Schema table, CsvOptions csv, Reading reading, NewColumns columns)
            throws IOException {
        switch (this) {
            case CSV -> CsvInference.show(in, table, csv, reading.notes(), columns);
            case JSONL -> JsonNewColumns.find(in, table, Integer.MAX_VALUE, reading, columns);
            case ARROW ->
                new ArrowReader(in, Rounding.USUAL.cuttingNanoseconds(true))
                        .withPandasIndex()
                        .show(table, reading.notes(), columns);
        }
    }

    public BatchWriter writer(OutputStream out, Schema schema) throws IOException {
        return switch (this) {
            case CSV -> new CsvBatchWriter(out, schema);
            case JSONL -> new JsonLinesWriter(out, schema);
            case ARROW -> new ArrowWriter(out, schema);
        };
    }
}
