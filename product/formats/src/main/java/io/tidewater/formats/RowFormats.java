package io.tidewater.formats;

import io.tidewater.api.Limits;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.rows.NewColumns;
import io.tidewater.api.rows.Rounding;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.formats.arrow.ArrowReader;
import io.tidewater.formats.batch.Reading;
import io.tidewater.formats.batch.UnnamedIndex;
import io.tidewater.formats.json.JsonLinesReader;
import io.tidewater.formats.json.JsonNewColumns;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Optional;

/** Reads the rows of an append. */
public final class RowFormats {
    private RowFormats() {}

    /**
     * The bytes as one valid batch of the schema. Whatever they hold, it fails only with {@code BAD_ROWS} or {@code
     * LIMIT_EXCEEDED}, and takes memory in proportion to the stated limits. Thread-safe.
     */
    public static RowBatch decode(RowFormat format, byte[] rows, Schema schema) {
        RowBatch batch = decode(format, rows, schema, Rounding.USUAL, Limits.MAX_DECOMPRESSED_BYTES);
        BatchCodec.checkValues(batch);
        return batch;
    }

    /**
     * The same for a node, which validates the batch once it is encoded. It gives up as soon as Arrow or JSON Lines would
     * take more than {@code limitBytes} in memory.
     */
    public static RowBatch decode(RowFormat format, byte[] rows, Schema schema, Rounding rounding, int limitBytes) {
        return switch (format) {
            case ARROW -> ArrowReader.decode(rows, schema, rounding, limitBytes);
            case JSONL -> JsonLinesReader.decode(rows, schema, Reading.PLAIN.withRounding(rounding), limitBytes);
            case NATIVE_DOUBLES -> BatchCodec.decodeUnrounded(schema, rows, schema, limitBytes);
            case NATIVE -> {
                BatchCodec.validate(schema, rows);
                yield BatchCodec.decode(schema, rows);
            }
        };
    }

    /**
     * Reads JSON Lines or Arrow as its writer has asked, and gives the same rows as an Arrow stream, which has only one reading.
     * Numbers are not rounded to floats, since only the table's owner knows whether a column has been widened.
     */
    public static byte[] toPlainArrow(RowFormat format, byte[] rows, Schema schema, Reading reading, int limitBytes) {
        RowBatch batch = format == RowFormat.ARROW
                ? ArrowReader.decode(rows, schema, reading.rounding(), limitBytes)
                : JsonLinesReader.decode(rows, schema, reading, limitBytes);
        BatchCodec.checkValues(batch);
        byte[] arrow = RowConverter.toArrow(batch.unrounded());
        if (arrow.length > Limits.MAX_REQUEST_BYTES) {
            throw new TidewaterException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the rows take over " + (Limits.MAX_REQUEST_BYTES >> 20)
                            + " MiB once converted, which is the limit: send fewer at a time");
        }
        return arrow;
    }

    /** Whether JSON Lines or an Arrow stream is well formed as far as its end, and has no row. It reads no further than one batch. */
    public static boolean hasNoRows(RowFormat format, byte[] rows, Schema schema) {
        try {
            return format == RowFormat.ARROW
                    ? !ArrowReader.hasRows(rows)
                    : FileFormat.JSONL
                                    .reader(new ByteArrayInputStream(rows), schema)
                                    .next()
                            == null;
        } catch (IOException | TidewaterException leftToTheOwner) {
            return false;
        }
    }

    /** The columns that JSON Lines or Arrow rows have and the schema lacks. Malformed rows have none. */
    public static Optional<Schema> newColumns(RowFormat format, byte[] rows, Schema schema) {
        return newColumns(format, rows, schema, Reading.PLAIN);
    }

    static Optional<Schema> newColumns(RowFormat format, byte[] rows, Schema schema, Reading reading) {
        var columns = new NewColumns(schema);
        try {
            if (format == RowFormat.JSONL) {
                JsonNewColumns.find(new ByteArrayInputStream(rows), schema, Limits.MAX_BATCH_BYTES, reading, columns);
            } else {
                columns.declare(new Type.Struct(ArrowReader.schemaOf(rows).fields().stream()
                        .filter(field -> !UnnamedIndex.isIndex(field))
                        .toList()));
            }
        } catch (IOException | TidewaterException malformed) {
            return Optional.empty();
        }
        return columns.result();
    }
}
