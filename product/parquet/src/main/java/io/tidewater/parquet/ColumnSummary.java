package io.tidewater.parquet;

import io.tidewater.api.rows.LittleEndian;
import io.tidewater.api.schema.Type;
import java.math.BigInteger;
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

    /** A bound as Parquet states it, in Iceberg's form. */
    public static @Nullable ByteBuffer bound(Type type, byte @Nullable [] plain) {
        if (plain == null) {
            return null;
        }
        if (!(type instanceof Type.Decimal decimal)) {
            return ByteBuffer.wrap(plain);
        }
        BigInteger unscaled = decimal.fitsLong()
                ? BigInteger.valueOf(
                        plain.length == Long.BYTES ? LittleEndian.getLong(plain, 0) : LittleEndian.getInt(plain, 0))
                : new BigInteger(plain);
        return ByteBuffer.wrap(unscaled.toByteArray());
    }
}
