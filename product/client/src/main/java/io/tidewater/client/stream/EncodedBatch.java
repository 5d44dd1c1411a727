package io.tidewater.client.stream;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.table.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Rows that have passed the server's own checks. Bad rows must be found before a batch gets its offset: renumbering the
 * batches behind a refused one would give one offset two meanings, and a late copy of the first could then be stored.
 */
record EncodedBatch(int schemaId, int rowCount, byte[] bytes) {
    static EncodedBatch of(TableDefinition table, RowBatch batch, StreamOptions.RejectedRows onRejected) {
        int schemaId = table.schemas().lastIndexOf(batch.schema());
        if (schemaId < 0) {
            throw new TidewaterException(
                    ErrorCode.BAD_ROWS,
                    "the batch has the columns (" + batch.schema() + "), but " + table.name() + " had ("
                            + table.schema() + ") when the stream was opened: build batches with the writer's schema");
        }
        try {
            byte[] bytes = BatchCodec.encode(batch);
            return new EncodedBatch(schemaId, BatchCodec.validate(batch.schema(), bytes), bytes);
        } catch (BadRowException bad) {
            if (bad.row() < 0) {
                throw bad;
            }
            RowBatch rest = withoutBadRows(batch, onRejected);
            if (rest.rowCount() == batch.rowCount()) {
                throw bad;
            }
            return of(table, rest, StreamOptions.RejectedRows.FAIL);
        }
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
