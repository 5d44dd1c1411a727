package io.tidewater.client.stream;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.wire.RowFormat;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Rows that have passed the server's own checks. Bad rows must be found before a batch gets its offset: renumbering the
 * batches behind a refused one would give one offset two meanings, and a late copy of the first could then be stored.
 */
public record EncodedBatch(Schema encodedAs, int schemaId, int rowCount, RowFormat format, byte[] bytes) {
    /** For a writer that was opened with this definition. */
    public static EncodedBatch of(TableDefinition table, RowBatch batch, StreamOptions.RejectedRows onRejected) {
        return of(table, table.history().firstWithCurrentNames(), batch, onRejected);
    }

    /**
     * The same for one that may have moved to later schemas since.
     *
     * @param firstSchemaId the first with the names that the writer was opened with. A node would take rows of an earlier
     *     one for those of an older writer, and store them in the columns that had their names then
     */
    public static EncodedBatch of(
            TableDefinition table, int firstSchemaId, RowBatch batch, StreamOptions.RejectedRows onRejected) {
        if (table.schemas().lastIndexOf(batch.schema()) < firstSchemaId) {
            throw notOf(table, batch.schema());
        }
        try {
            return unrounded(table, firstSchemaId, batch);
        } catch (BadRowException bad) {
            if (bad.row() < 0) {
                throw bad;
            }
            RowBatch rest = withoutBadRows(batch, onRejected);
            if (rest.rowCount() == batch.rowCount()) {
                throw bad;
            }
            return of(table, firstSchemaId, rest, StreamOptions.RejectedRows.FAIL);
        }
    }

    /** The client rounds nothing to a float, since the column may be a double by now. */
    private static EncodedBatch unrounded(TableDefinition table, int firstSchemaId, RowBatch batch) {
        RowBatch unrounded = batch.unrounded();
        if (!unrounded.schema().equals(batch.schema())) {
            // Two keys of a map may be the same only as floats.
            BatchCodec.checkValues(batch);
        }
        return of(table, firstSchemaId, unrounded.schema(), BatchCodec.encode(unrounded));
    }

    /** Encoded rows of one of the table's schemas, or of one of those with doubles. */
    public static EncodedBatch of(TableDefinition table, int firstSchemaId, Schema schema, byte[] bytes) {
        int schemaId = table.schemas().lastIndexOf(schema);
        if (schemaId >= firstSchemaId) {
            return new EncodedBatch(schema, schemaId, BatchCodec.validate(schema, bytes), RowFormat.NATIVE, bytes);
        }
        for (int id = table.schemaId(); id >= firstSchemaId; id--) {
            if (table.schemas().get(id).withDoubles().equals(schema)) {
                return new EncodedBatch(
                        schema, id, BatchCodec.validate(schema, bytes), RowFormat.NATIVE_DOUBLES, bytes);
            }
        }
        throw notOf(table, schema);
    }

    boolean canBeJoinedBy(EncodedBatch next) {
        return next.rowCount == 0 || (next.schemaId == schemaId && next.format == format);
    }

    /** The rows of batches that the first {@linkplain #canBeJoinedBy can be joined by}, in order. */
    static EncodedBatch join(List<EncodedBatch> batches) {
        EncodedBatch first = batches.get(0);
        List<ByteBuffer> parts = batches.stream()
                .filter(batch -> batch.rowCount > 0)
                .map(batch -> ByteBuffer.wrap(batch.bytes))
                .toList();
        if (parts.isEmpty()) {
            return first;
        }
        RowBatch rows = BatchCodec.decodeAll(first.encodedAs, parts);
        return new EncodedBatch(
                first.encodedAs, first.schemaId, rows.rowCount(), first.format, BatchCodec.encode(rows));
    }

    private static TidewaterException notOf(TableDefinition table, Schema schema) {
        return new TidewaterException(
                ErrorCode.BAD_ROWS,
                "the batch has the columns (" + schema + "), but " + table.name() + " had (" + table.schema()
                        + ") when the writer was opened: build batches with the writer's schema");
    }

    private static RowBatch withoutBadRows(RowBatch batch, StreamOptions.RejectedRows onRejected) {
        List<Integer> good = new ArrayList<>();
        for (int row = 0; row < batch.rowCount(); row++) {
            try {
                BatchCodec.checkValues(batch.slice(row, row + 1));
                good.add(row);
            } catch (BadRowException bad) {
                onRejected.reject(valuesOf(batch, row), bad.atRow(row));
            }
        }
        return batch.select(good.stream().mapToInt(Integer::intValue).toArray());
    }

    private static Map<String, ?> valuesOf(RowBatch batch, int row) {
        try {
            return batch.row(row);
        } catch (RuntimeException notRepresentable) {
            return Map.of();
        }
    }
}
