package io.tidewater.api.rows;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;

/** A count or a length, seven bits to a byte from the lowest up. The high bit says that another byte follows. */
public final class Varint {
    private Varint() {}

    /**
     * The number at the buffer's position, which moves past it.
     *
     * @throws BufferUnderflowException if it is cut short
     * @throws IllegalArgumentException if it does not fit in an int
     */
    public static int read(ByteBuffer in) {
        long value = 0;
        for (int shift = 0; shift < Integer.SIZE; shift += 7) {
            byte next = in.get();
            value |= (next & 0x7FL) << shift;
            if (next >= 0 && value <= Integer.MAX_VALUE) {
                return (int) value;
            }
        }
        throw new IllegalArgumentException("a length is out of range");
    }

    /** How many bytes {@link #write} fills. */
    public static int sizeOf(int value) {
        return (Integer.SIZE + 6 - Integer.numberOfLeadingZeros(value | 1)) / 7;
    }

    public static void write(int value, byte[] out, int from) {
        int rest = value;
        int at = from;
        for (; (rest & ~0x7F) != 0; rest >>>= 7) {
            out[at++] = (byte) (rest | 0x80);
        }
        out[at] = (byte) rest;
    }
}
