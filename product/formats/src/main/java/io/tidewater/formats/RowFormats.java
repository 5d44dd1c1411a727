package io.tidewater.formats;

import io.tidewater.api.Limits;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.rows.NewColumns;
import io.tidewater.api.rows.Rounding;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.api.table.TableDefinition;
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
        RowBatch batch = decode(format, rows, schema, Limits.MAX_DECOMPRESSED_BYTES);
        BatchCodec.checkValues(batch);
        return batch;
    }

    /**
     * The same for a node, which validates the batch once it is encoded. It gives up as soon as Arrow or JSON Lines would
     * take more than {@code limitBytes} in memory.
     */
    public static RowBatch decode(RowFormat format, byte[] rows, Schema schema, int limitBytes) {
        return switch (format) {
            case ARROW -> ArrowReader.decode(rows, schema, limitBytes);
            case JSONL -> JsonLinesReader.decode(rows, schema, limitBytes);
            case NATIVE_DOUBLES -> BatchCodec.decodeUnrounded(schema, rows, schema, limitBytes);
            case NATIVE -> {
                BatchCodec.validate(schema, rows);
                yield BatchCodec.decode(schema, rows);
            }
        };
    }

    /**
     * Refuses JSON Lines or Arrow that a gained {@code double} would round. The owner that decodes the rows does not know the
     * table's rules, so the node that receives them decodes them once more, if the table has such a column.
     */
    public static void checkGainedDoubles(RowFormat format, byte[] rows, TableDefinition table, int limitBytes) {
        Rounding rounding = table.rounding();
        if (table.schema()
                .allFields()
                .noneMatch(field ->
                        field.type().equals(Type.DOUBLE) && rounding.isGained().test(field.id()))) {
            return;
        }
        if (format == RowFormat.ARROW) {
            var _ = ArrowReader.decodeClosed(rows, table.schema(), rounding, limitBytes);
        } else {
            var _ = JsonLinesReader.decode(rows, table.schema(), Reading.PLAIN.withRounding(rounding), limitBytes);
        }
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
