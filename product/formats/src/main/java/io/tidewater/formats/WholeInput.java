package io.tidewater.formats;

import io.tidewater.api.Limits;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.NewColumns;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.formats.arrow.ArrowReader;
import io.tidewater.formats.batch.Reading;
import io.tidewater.formats.csv.CsvBatchReader;
import io.tidewater.formats.csv.CsvOptions;
import io.tidewater.formats.json.JsonLinesReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Optional;

/**
 * An input that is read as a file would be, but as one batch. It may be compressed, and is inflated anew for each reading, so that
 * it holds no more memory than it came in. Reading fails only with {@code BAD_ROWS} or {@code LIMIT_EXCEEDED}.
 */
public final class WholeInput {
    private final FileFormat format;
    private final byte[] bytes;
    private final CsvOptions csv;
    private final Reading reading;
    private final int plainBytes;

    /** Inflates it once, keeping nothing, to refuse one that is damaged or too large before any row is read. */
    public WholeInput(FileFormat format, byte[] bytes, CsvOptions csv, Reading reading) {
        Compression.refuseUnreadKinds(bytes);
        this.format = format;
        this.bytes = bytes;
        this.csv = csv;
        this.reading = reading;
        this.plainBytes = Compression.isCompressed(bytes) ? measure() : bytes.length;
    }

    /** Its size once inflated. */
    public int plainBytes() {
        return plainBytes;
    }

    /** Its rows, still to be validated. It gives up as soon as they would take more than {@code limitBytes} in memory. */
    public RowBatch decode(TableDefinition table, int limitBytes) {
        Schema target = table.schema();
        Reading how = reading.into(table);
        try {
            return switch (format) {
                case CSV -> CsvBatchReader.decode(plain(), target, csv, how, limitBytes);
                case JSONL -> JsonLinesReader.decode(plain(), target, how, limitBytes);
                case ARROW -> ArrowReader.decodeClosed(plain(), target, how.rounding(), limitBytes);
            };
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public boolean isArrow() {
        return format == FileFormat.ARROW;
    }

    /** For Arrow: refuses it if it has only a note of a column that the table has, or would gain. */
    public void checkNotes(TableDefinition table) {
        try {
            ArrowReader.checkBody(plain(), table);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** For Arrow. A malformed input has none. */
    public boolean hasNotedColumns() {
        try {
            return ArrowReader.hasNotedColumns(plain());
        } catch (IOException | TidewaterException malformed) {
            return false;
        }
    }

    /** The columns that it has and the schema lacks. A malformed input has none. */
    public Optional<Schema> newColumns(Schema schema) {
        try {
            if (format != FileFormat.CSV) {
                return RowFormats.newColumns(
                        format == FileFormat.JSONL ? RowFormat.JSONL : RowFormat.ARROW, plain(), schema, reading);
            }
            var columns = NewColumns.ofFiles(schema);
            format.show(new ByteArrayInputStream(plain()), schema, csv, reading.withNotes(_ -> {}), columns);
            return columns.result();
        } catch (IOException | TidewaterException malformed) {
            return Optional.empty();
        }
    }

    private byte[] plain() throws IOException {
        if (!Compression.isCompressed(bytes)) {
            return bytes;
        }
        try (InputStream in = inflating()) {
            var plain = new byte[plainBytes];
            in.readNBytes(plain, 0, plainBytes);
            return plain;
        }
    }

    private int measure() {
        try (InputStream in = inflating()) {
            var buffer = new byte[16 << 10];
            int total = 0;
            for (int count = in.read(buffer); count >= 0; count = in.read(buffer)) {
                total += count;
                if (total > Limits.MAX_REQUEST_BYTES) {
                    throw new TidewaterException(
                            ErrorCode.LIMIT_EXCEEDED,
                            "the compressed body inflates to over " + (Limits.MAX_REQUEST_BYTES >> 20)
                                    + " MiB, which is the limit: send fewer rows at a time");
                }
            }
            return total;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private InputStream inflating() throws IOException {
        return Compression.plain(new ByteArrayInputStream(bytes));
    }
}
