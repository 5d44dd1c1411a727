package io.tidewater.core.port;

import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.Rounding;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.wire.RowFormat;

/** Reads the row formats other than the native one. Thread-safe. */
public interface RowDecoder {
    /**
     * The rows as one batch of the schema, still to be validated, or a {@link TidewaterException} naming row, column and
     * reason. It fails with {@code LIMIT_EXCEEDED} rather than let them take over {@code limitBytes} in memory.
     */
    RowBatch decode(RowFormat format, byte[] rows, Schema schema, Rounding rounding, int limitBytes);
}
