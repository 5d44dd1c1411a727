package io.tidewater.lake.parquet;

import io.tidewater.api.rows.LittleEndian;
import io.tidewater.api.schema.Type;
import io.tidewater.parquet.ColumnSummary;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.apache.iceberg.util.BinaryUtil;
import org.apache.iceberg.util.ByteBuffers;
import org.apache.iceberg.util.UnicodeUtil;
import org.jspecify.annotations.Nullable;

/** The least and the greatest of a column's values, given out in the form of Parquet's statistics. */
abstract sealed class Bounds {
    /** Null if there is none. */
    abstract byte @Nullable [] lower();

    /** Null if there is none, or if no short value is above the greatest. */
    abstract byte @Nullable [] upper();

    /** Takes in values in the plain encoding. */
    abstract void add(byte[] bytes, int from, int to);

    void add(ByteSink values) {
        add(values.array(), 0, values.size());
    }

    /** Takes in all that other bounds of the same column have seen. */
    abstract void add(Bounds other);

    /** Writes values in the plain encoding that give these same bounds: two, or none. */
    abstract void writeExtremes(ByteSink values);

    long nans() {
        return ColumnSummary.UNCOUNTED;
    }

    void addNans(long count) {}

    static Bounds of(Leaf leaf) {
        return switch (leaf.element().type) {
            case BOOLEAN, INT32, INT64 -> new Integers(leaf.width());
            case FLOAT, DOUBLE -> new Reals(leaf.width());
            case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY, INT96 ->
                new Bytes(leaf.type().kind(), leaf.width());
        };
    }

    /** Each width has its own sum, so that the compiler can give it its own loop. */
    private static long integer(byte[] bytes, int from, int index, int width) {
        if (width == Long.BYTES) {
            return LittleEndian.getLong(bytes, from + Long.BYTES * index);
        }
        return width == Integer.BYTES ? LittleEndian.getInt(bytes, from + Integer.BYTES * index) : bytes[from + index];
    }

    private static byte[] plain(long bits, int width) {
        byte[] bytes = new byte[Long.BYTES];
        LittleEndian.putLong(bytes, 0, bits);
        return Arrays.copyOf(bytes, width);
    }

    private static final class Integers extends Bounds {
        private final int width;
        private long min = Long.MAX_VALUE;
        private long max = Long.MIN_VALUE;

        Integers(int width) {
            this.width = width;
        }

        @Override
        void add(byte[] bytes, int from, int to) {
            long least = min;
            long greatest = max;
            for (int i = 0, count = (to - from) / width; i < count; i++) {
                long value = integer(bytes, from, i, width);
                least = Math.min(least, value);
                greatest = Math.max(greatest, value);
            }
            min = least;
            max = greatest;
        }

        @Override
        void add(Bounds other) {
            min = Math.min(min, ((Integers) other).min);
            max = Math.max(max, ((Integers) other).max);
        }

        @Override
        void writeExtremes(ByteSink values) {
            if (min <= max) {
                values.write(plain(min, width), 0, width);
                values.write(plain(max, width), 0, width);
            }
        }

        @Override
        byte @Nullable [] lower() {
            return min > max ? null : plain(min, width);
        }

        @Override
        byte @Nullable [] upper() {
            return min > max ? null : plain(max, width);
        }
    }

    /** A bound of zero takes in both zeros, since readers disagree on whether they are equal. */
    private static final class Reals extends Bounds {
        private final int width;
        private double min = Double.POSITIVE_INFINITY;
        private double max = Double.NEGATIVE_INFINITY;
        private long nans;

        Reals(int width) {
            this.width = width;
        }

        @Override
        void add(byte[] bytes, int from, int to) {
            for (int i = 0, count = (to - from) / width; i < count; i++) {
                long bits = integer(bytes, from, i, width);
                double value = width == Float.BYTES ? Float.intBitsToFloat((int) bits) : Double.longBitsToDouble(bits);
                if (!(value >= min && value <= max)) {
                    nans += Double.isNaN(value) ? 1 : 0;
                    min = value < min ? value : min;
                    max = value > max ? value : max;
                }
            }
        }

        @Override
        void add(Bounds other) {
            min = Math.min(min, ((Reals) other).min);
            max = Math.max(max, ((Reals) other).max);
            nans += other.nans();
        }

        @Override
        void addNans(long count) {
            nans += count;
        }

        @Override
        void writeExtremes(ByteSink values) {
            byte[] least = bound(min);
            byte[] greatest = bound(max);
            if (least != null && greatest != null) {
                values.write(least, 0, width);
                values.write(greatest, 0, width);
            }
        }

        @Override
        byte @Nullable [] lower() {
            return bound(min == 0 ? -0.0 : min);
        }

        @Override
        byte @Nullable [] upper() {
            return bound(max == 0 ? 0.0 : max);
        }

        private byte @Nullable [] bound(double value) {
            long bits = width == Float.BYTES ? Float.floatToIntBits((float) value) : Double.doubleToLongBits(value);
            return min > max ? null : plain(bits, width);
        }

        @Override
        long nans() {
            return nans;
        }
    }

    private static final class Bytes extends Bounds {
        /** Iceberg's default, in code points for strings. */
        private static final int BOUND_LENGTH = 16;

        /** Enough of any string to hold more code points than a bound does. */
        private static final int KEPT_BYTES = 4 * (BOUND_LENGTH + 1);

        private final Type.Kind kind;
        private final int width;
        private byte @Nullable [] min;
        private byte @Nullable [] max;
        private long minHead = Long.MAX_VALUE;
        private long maxHead = Long.MIN_VALUE;

        Bytes(Type.Kind kind, int width) {
            this.kind = kind;
            this.width = width;
        }

        @Override
        void add(byte[] bytes, int from, int to) {
            if (kind == Type.Kind.UUID) {
                // Iceberg's Java reader orders UUIDs as signed numbers and the others as bytes: no bound suits both.
                return;
            }
            for (int at = from; at < to; ) {
                int length = width;
                if (width == Leaf.VARIABLE) {
                    length = LittleEndian.getInt(bytes, at);
                    at += Integer.BYTES;
                }
                long head = headOf(bytes, at, length);
                if (head <= minHead || head >= maxHead) {
                    addValue(bytes, at, at + Math.min(length, KEPT_BYTES), head);
                }
                at += length;
            }
        }

        /** A number for a value's first eight bytes. Values whose numbers differ are in the order of those. */
        private long headOf(byte[] bytes, int at, int length) {
            long word = at <= bytes.length - Long.BYTES
                    ? LittleEndian.getLong(bytes, at)
                    : LittleEndian.getLong(Arrays.copyOfRange(bytes, at, at + Long.BYTES), 0);
            int halfOfBits = Math.min(length, Long.BYTES) * Byte.SIZE / 2;
            // In two steps, since Java takes a shift by 64 for none.
            long head = Long.reverseBytes(word) & ~(-1L >>> halfOfBits >>> halfOfBits);
            return kind == Type.Kind.DECIMAL ? head : head ^ Long.MIN_VALUE;
        }

        private void addValue(byte[] bytes, int from, int to, long head) {
            if (min == null || head < minHead || (head == minHead && compare(bytes, from, to, min) < 0)) {
                min = Arrays.copyOfRange(bytes, from, to);
                minHead = head;
            }
            if (max == null || head > maxHead || (head == maxHead && compare(bytes, from, to, max) > 0)) {
                max = Arrays.copyOfRange(bytes, from, to);
                maxHead = head;
            }
        }

        private static int compare(byte[] bytes, int from, int to, byte[] bound) {
            return Arrays.compareUnsigned(bytes, from, to, bound, 0, bound.length);
        }

        @Override
        void add(Bounds other) {
            if (other instanceof Bytes that && that.min != null && that.max != null) {
                addValue(that.min, 0, that.min.length, that.minHead);
                addValue(that.max, 0, that.max.length, that.maxHead);
            }
        }

        @Override
        void writeExtremes(ByteSink values) {
            if (min == null || max == null) {
                return;
            }
            for (byte[] value : List.of(min, max)) {
                if (width == Leaf.VARIABLE) {
                    values.writeInt(value.length);
                }
                values.write(value, 0, value.length);
            }
        }

        @Override
        byte @Nullable [] lower() {
            if (min == null || min.length <= BOUND_LENGTH) {
                return min;
            }
            return kind == Type.Kind.STRING
                    ? utf8(UnicodeUtil.truncateStringMin(new String(min, StandardCharsets.UTF_8), BOUND_LENGTH))
                    : Arrays.copyOf(min, BOUND_LENGTH);
        }

        @Override
        byte @Nullable [] upper() {
            if (max == null || max.length <= BOUND_LENGTH) {
                return max;
            }
            return kind == Type.Kind.STRING
                    ? utf8(UnicodeUtil.truncateStringMax(new String(max, StandardCharsets.UTF_8), BOUND_LENGTH))
                    : ByteBuffers.toByteArray(BinaryUtil.truncateBinaryMax(ByteBuffer.wrap(max), BOUND_LENGTH));
        }

        private static byte @Nullable [] utf8(@Nullable String text) {
            return text == null ? null : text.getBytes(StandardCharsets.UTF_8);
        }
    }
}
