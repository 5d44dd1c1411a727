package io.tidewater.api.rows;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One field's values. The arrays are exposed for plain loops and must not be changed. A null slot holds zero, or an
 * empty range of offsets, and offsets start at zero.
 */
public sealed interface Column {
    int size();

    /** Which slots are null, or null if none is. */
    boolean @Nullable [] nulls();

    default boolean isNull(int index) {
        boolean[] nulls = nulls();
        return nulls != null && nulls[index];
    }

    record Booleans(boolean[] values, boolean @Nullable [] nulls) implements Column {
        @Override
        public int size() {
            return values.length;
        }
    }

    /** An int, or a date in days. */
    record Ints(int[] values, boolean @Nullable [] nulls) implements Column {
        @Override
        public int size() {
            return values.length;
        }
    }

    /** A long, a timestamp in microseconds, or the unscaled value of a decimal of up to 18 digits. */
    record Longs(long[] values, boolean @Nullable [] nulls) implements Column {
        @Override
        public int size() {
            return values.length;
        }
    }

    /**
     * Floats, which may remember what they were rounded from.
     *
     * @param unrounded the double that each value was rounded from, or 0 where it lost nothing. It lets a writer keep
     *     those digits if the column has been widened meanwhile. Absent if no value lost any
     */
    record Floats(float[] values, boolean @Nullable [] nulls, double @Nullable [] unrounded) implements Column {
        public Floats(float[] values, boolean @Nullable [] nulls) {
            this(values, nulls, null);
        }

        /** The value that a double column would have got. */
        double asDouble(int slot) {
            return unrounded == null || unrounded[slot] == 0 ? values[slot] : unrounded[slot];
        }

        @Override
        public int size() {
            return values.length;
        }
    }

    record Doubles(double[] values, boolean @Nullable [] nulls) implements Column {
        @Override
        public int size() {
            return values.length;
        }
    }

    /**
     * A string in UTF-8, a binary, a UUID, or the unscaled value of a decimal of over 18 digits. The last two are 16
     * bytes, big-endian. Slot i is {@code data[offsets[i]]} up to {@code data[offsets[i + 1]]}, and {@code data} may
     * run on past the last slot.
     */
    record Bytes(int[] offsets, byte[] data, boolean @Nullable [] nulls) implements Column {
        @Override
        public int size() {
            return offsets.length - 1;
        }

        public int length(int index) {
            return offsets[index + 1] - offsets[index];
        }
    }

    /** A list, whose one child holds the elements, or a map, whose two hold keys and values. Offsets index them. */
    record Repeated(int[] offsets, List<Column> children, boolean @Nullable [] nulls) implements Column {
        @Override
        public int size() {
            return offsets.length - 1;
        }
    }

    /** A struct. Each child has a slot for each of its own, and where it is null so are they, even if required. */
    record Structs(List<Column> children, boolean @Nullable [] nulls) implements Column {
        @Override
        public int size() {
            return children.get(0).size();
        }
    }
}
