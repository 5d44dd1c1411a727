package io.tidewater.lake.iceberg;

import io.tidewater.api.rows.Layout;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * A file's statistics as a manifest lists them. The specification lets any be loosened or left out, as we do with those by which
 * a stock reader would skip a file that holds matching rows.
 */
record ListedStatistics(
        @Nullable Map<Integer, Long> nullCounts,
        @Nullable Map<Integer, Long> nanCounts,
        @Nullable Map<Integer, ByteBuffer> lowerBounds,
        @Nullable Map<Integer, ByteBuffer> upperBounds) {
    static ListedStatistics of(DataFile file, Schema schema) {
        var nulls = file.nullValueCounts();
        var nans = file.nanValueCounts();
        var lower = file.lowerBounds();
        var upper = file.upperBounds();
        for (int id : orNone(file.lowerBounds()).keySet()) {
            if (!isNegative(lower, id) || !(schema.findType(id) instanceof Types.DecimalType decimal)) {
                continue;
            }
            // Polars pads a bound with zeros to 16 bytes, and reads an absent one as 0.
            byte[] least = BigInteger.ONE
                    .subtract(BigInteger.TEN.pow(decimal.precision()))
                    .toByteArray();
            if (least.length == Layout.WIDE_BYTES) {
                lower = with(lower, id, least);
                upper = isNegative(upper, id) ? with(upper, id, new byte[1]) : upper;
            } else {
                // It compares narrower decimals through a cast, and then prunes only if it has a null count.
                nulls = without(nulls, id);
                lower = without(lower, id);
                upper = isNegative(upper, id) ? without(upper, id) : upper;
            }
        }
        for (var count : orNone(file.nanValueCounts()).entrySet()) {
            // Spark and Polars put NaN above every number, yet their planners skip a file of only NaNs for x > 5.
            if (count.getValue().equals(orNone(file.valueCounts()).get(count.getKey()))) {
                nans = without(nans, count.getKey());
            }
        }
        return new ListedStatistics(nulls, nans, lower, upper);
    }

    private static boolean isNegative(@Nullable Map<Integer, ByteBuffer> bounds, int id) {
        ByteBuffer bound = orNone(bounds).get(id);
        return bound != null && bound.hasRemaining() && bound.get(bound.position()) < 0;
    }

    private static Map<Integer, ByteBuffer> with(@Nullable Map<Integer, ByteBuffer> bounds, int id, byte[] bound) {
        var changed = new HashMap<>(orNone(bounds));
        changed.put(id, ByteBuffer.wrap(bound));
        return changed;
    }

    private static <V> Map<Integer, V> without(@Nullable Map<Integer, V> statistics, int id) {
        var rest = new HashMap<>(orNone(statistics));
        rest.remove(id);
        return rest;
    }

    private static <V> Map<Integer, V> orNone(@Nullable Map<Integer, V> statistics) {
        return Objects.requireNonNullElse(statistics, Map.of());
    }
}
