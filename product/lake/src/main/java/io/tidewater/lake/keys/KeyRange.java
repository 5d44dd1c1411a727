package io.tidewater.lake.keys;

import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Type;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.util.ByteBuffers;
import org.jspecify.annotations.Nullable;

/**
 * Bounds on the first column of some rows' keys, as bytes that compare like the values. Only these rule a file out when keys are
 * resolved, and never its partition, since a key's next row may lie in another (rule K3).
 *
 * @param lower absent if nothing is known, and so is {@code upper}
 */
@SuppressWarnings("ArrayRecordComponent")
record KeyRange(byte @Nullable [] lower, byte @Nullable [] upper) {

    /** By the file's statistics. They are used for whole numbers, times, text and binary values. */
    static KeyRange of(KeyColumns columns, DataFile file) {
        Field first = columns.read().field(0);
        return new KeyRange(comparable(first, file.lowerBounds()), comparable(first, file.upperBounds()));
    }

    private static byte @Nullable [] comparable(Field column, @Nullable Map<Integer, ByteBuffer> bounds) {
        ByteBuffer bound = bounds == null ? null : bounds.get(column.id());
        if (bound == null) {
            return null;
        }
        if (KeyColumns.isWholeNumber(column.type())) {
            ByteBuffer stored = bound.duplicate().order(ByteOrder.LITTLE_ENDIAN);
            long number = stored.remaining() == Integer.BYTES ? stored.getInt() : stored.getLong();
            return ByteBuffer.allocate(Long.BYTES)
                    .putLong(number ^ Long.MIN_VALUE)
                    .array();
        }
        return column.type().equals(Type.STRING) || column.type().equals(Type.BINARY)
                ? ByteBuffers.toByteArray(bound)
                : null;
    }

    /** The least range that holds both. */
    KeyRange union(KeyRange other) {
        return new KeyRange(
                lower == null || other.lower == null ? null : isBelow(lower, other.lower) ? lower : other.lower,
                upper == null || other.upper == null ? null : isBelow(upper, other.upper) ? other.upper : upper);
    }

    boolean overlaps(KeyRange other) {
        return !isBelow(upper, other.lower) && !isBelow(other.upper, lower);
    }

    /** For a column of whole numbers. */
    long least() {
        return lower == null ? Long.MIN_VALUE : numberOf(lower);
    }

    long greatest() {
        return upper == null ? Long.MAX_VALUE : numberOf(upper);
    }

    private static long numberOf(byte[] bound) {
        return ByteBuffer.wrap(bound).getLong() ^ Long.MIN_VALUE;
    }

    private static boolean isBelow(byte @Nullable [] one, byte @Nullable [] other) {
        return one != null && other != null && Arrays.compareUnsigned(one, other) < 0;
    }
}
