package io.tidewater.lake.parquet;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Statistics of one primitive column that is outside any list or map.
 *
 * @param values nulls and NaNs included
 * @param lower in Iceberg's single-value form; like {@code upper}, it ignores NaNs and may be unknown
 */
public record ColumnSummary(
        int fieldId,
        long sizeBytes,
        long values,
        long nulls,
        long nans,
        @Nullable ByteBuffer lower,
        @Nullable ByteBuffer upper) {
    /** In place of a count of NaNs. */
    public static final long UNCOUNTED = -1;
}
