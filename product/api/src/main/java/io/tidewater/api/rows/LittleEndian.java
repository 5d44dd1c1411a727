package io.tidewater.api.rows;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Fixed-width values in byte arrays. */
public final class LittleEndian {
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** From here a copy repays making two buffers, and is as quick before the JVM has compiled anything as after. */
    private static final int LEAST_IN_BULK = 64;

    private LittleEndian() {}

    public static int getInt(byte[] bytes, int at) {
        return (int) INT.get(bytes, at);
    }

    public static long getLong(byte[] bytes, int at) {
        return (long) LONG.get(bytes, at);
    }

    public static void putInt(byte[] bytes, int at, int value) {
        INT.set(bytes, at, value);
    }

    public static void putLong(byte[] bytes, int at, long value) {
        LONG.set(bytes, at, value);
    }

    /** Writes {@code count} slots of a fixed-width column. */
    public static void put(Column column, int from, int count, byte[] out, int at) {
        if (count >= LEAST_IN_BULK && !(column instanceof Column.Booleans)) {
            putInBulk(
                    column,
                    from,
                    count,
                    ByteBuffer.wrap(out, at, out.length - at).order(ByteOrder.LITTLE_ENDIAN));
        } else {
            putEach(column, from, count, out, at);
        }
    }

    private static void putInBulk(Column column, int from, int count, ByteBuffer out) {
        if (column instanceof Column.Longs longs) {
            out.asLongBuffer().put(longs.values(), from, count);
        } else if (column instanceof Column.Ints ints) {
            out.asIntBuffer().put(ints.values(), from, count);
        } else if (column instanceof Column.Doubles doubles) {
            out.asDoubleBuffer().put(doubles.values(), from, count);
        } else {
            out.asFloatBuffer().put(((Column.Floats) column).values(), from, count);
        }
    }

    private static void putEach(Column column, int from, int count, byte[] out, int at) {
        if (column instanceof Column.Longs longs) {
            for (int i = 0; i < count; i++) {
                putLong(out, at + 8 * i, longs.values()[from + i]);
            }
        } else if (column instanceof Column.Ints ints) {
            for (int i = 0; i < count; i++) {
                putInt(out, at + 4 * i, ints.values()[from + i]);
            }
        } else if (column instanceof Column.Doubles doubles) {
            for (int i = 0; i < count; i++) {
                putLong(out, at + 8 * i, Double.doubleToRawLongBits(doubles.values()[from + i]));
            }
        } else if (column instanceof Column.Floats floats) {
            for (int i = 0; i < count; i++) {
                putInt(out, at + 4 * i, Float.floatToRawIntBits(floats.values()[from + i]));
            }
        } else {
            boolean[] values = ((Column.Booleans) column).values();
            for (int i = 0; i < count; i++) {
                out[at + i] = (byte) (values[from + i] ? 1 : 0);
            }
        }
    }
}
