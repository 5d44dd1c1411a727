package io.tidewater.lake.compat;

import io.tidewater.api.rows.Layout;
import io.tidewater.api.schema.Type.Kind;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * A file's statistics as a manifest lists them. Each bound is true, but need not be a value of the file: one by which a
 * stock reader would skip matching rows is left out, or is the type's own where the reader takes an absent one for zero.
 * {@code Metadata.with} tells engines not to answer from them.
 */
public record ListedStatistics(
        Map<Integer, Long> nullCounts,
        Map<Integer, Long> nanCounts,
        Map<Integer, ByteBuffer> lowerBounds,
        Map<Integer, ByteBuffer> upperBounds) {
    /** Two bounds of 16 bytes, with their lengths and field ids. */
    private static final int ENCLOSED_BYTES = 40;

    /** The most that listing a file in this schema adds to the statistics that it came with. */
    public static long mostAddedBytes(io.tidewater.api.schema.Schema schema) {
        return ENCLOSED_BYTES
                * schema.fields().stream()
                        .filter(field -> field.type().kind() == Kind.DECIMAL)
                        .count();
    }

    public static ListedStatistics of(DataFile file, Schema schema) {
        var listed = new ListedStatistics(
                copyOf(file.nullValueCounts()),
                copyOf(file.nanValueCounts()),
                copyOf(file.lowerBounds()),
                copyOf(file.upperBounds()));
        if (file.content() != FileContent.DATA) {
            return listed;
        }
        Map<Integer, Long> values = Objects.requireNonNullElse(file.valueCounts(), Map.of());
        // Spark and Polars put NaN above every number, yet their planners skip a file of only NaNs for x > 5.
        listed.nanCounts.entrySet().removeIf(count -> count.getValue().equals(values.get(count.getKey())));
        // A dropped column's bounds are among its values.
        listed.lowerBounds.keySet().removeIf(id -> schema.findType(id) == null);
        listed.upperBounds.keySet().removeIf(id -> schema.findType(id) == null);
        listed.lowerBounds.replaceAll((id, bound) -> widened(schema.findType(id), bound));
        listed.upperBounds.replaceAll((id, bound) -> widened(schema.findType(id), bound));
        // Polars prunes only by top-level columns.
        for (Types.NestedField column : schema.columns()) {
            if (column.type() instanceof Types.DecimalType decimal) {
                Long nulls = listed.nullCounts.get(column.fieldId());
                if (nulls == null || nulls < file.recordCount()) {
                    listed.encloseDecimals(column.fieldId(), decimal.precision());
                }
            }
        }
        return listed;
    }

    /** Polars pads a decimal bound with zeros to 16 bytes, and reads an absent one as 0. */
    private void encloseDecimals(int id, int precision) {
        BigInteger greatest = BigInteger.TEN.pow(precision).subtract(BigInteger.ONE);
        ByteBuffer upper = upperBounds.get(id);
        if (upper == null || isNegative(upper)) {
            upperBounds.put(id, ByteBuffer.wrap((upper == null ? greatest : BigInteger.ZERO).toByteArray()));
        }
        ByteBuffer lower = lowerBounds.get(id);
        if (lower == null || isNegative(lower)) {
            byte[] least = greatest.negate().toByteArray();
            if (least.length == Layout.WIDE_BYTES) {
                lowerBounds.put(id, ByteBuffer.wrap(least));
            } else {
                // It compares narrower decimals through a cast, and then prunes only if it has a null count.
                lowerBounds.remove(id);
                nullCounts.remove(id);
            }
        }
    }

    /** PyIceberg and Polars decode a bound as the column's present type, whatever its length. */
    private static ByteBuffer widened(@Nullable Type type, ByteBuffer bound) {
        boolean wide = type instanceof Types.LongType || type instanceof Types.DoubleType;
        return wide && bound.remaining() < Long.BYTES
                ? Conversions.toByteBuffer(type, Conversions.fromByteBuffer(type, bound))
                : bound;
    }

    private static boolean isNegative(ByteBuffer bound) {
        return bound.hasRemaining() && bound.get(bound.position()) < 0;
    }

    private static <V> Map<Integer, V> copyOf(@Nullable Map<Integer, V> statistics) {
        return statistics == null ? new HashMap<>() : new HashMap<>(statistics);
    }
}
