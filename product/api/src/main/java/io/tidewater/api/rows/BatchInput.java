package io.tidewater.api.rows;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;

/** A position in an encoded batch. Every read is checked against the batch's end. */
final class BatchInput {
    /** In place of a bitmap's position: no slot is null. */
    static final int NO_NULLS = -1;

    final byte[] bytes;
    private final int end;
    private int position;

    BatchInput(byte[] bytes, int start, int end) {
        this.bytes = bytes;
        this.position = start;
        this.end = end;
    }

    static BatchInput of(ByteBuffer buffer) {
        if (buffer.hasArray()) {
            int base = buffer.arrayOffset();
            return new BatchInput(buffer.array(), base + buffer.position(), base + buffer.limit());
        }
        byte[] copy = new byte[buffer.remaining()];
        buffer.get(buffer.position(), copy);
        return new BatchInput(copy, 0, copy.length);
    }

    /** A second reader, from an earlier position. */
    BatchInput from(int start) {
        return new BatchInput(bytes, start, end);
    }

    int position() {
        return position;
    }

    int remaining() {
        return end - position;
    }

    /** Steps over this many bytes, and returns where they start. */
    int take(long length) {
        if (length > end - position) {
            throw malformed("it ends early");
        }
        position += (int) length;
        return position - (int) length;
    }

    long sumLengths(long count) {
        long total = 0;
        for (long i = 0; i < count; i++) {
            total += readVarint();
        }
        return total;
    }

    int readVarint() {
        return position < end && bytes[position] >= 0 ? bytes[position++] : readLongVarint();
    }

    private int readLongVarint() {
        if (end - position >= 2 && bytes[position + 1] >= 0) {
            position += 2;
            return (bytes[position - 2] & 0x7F) | bytes[position - 1] << 7;
        }
        var rest = ByteBuffer.wrap(bytes, position, end - position);
        try {
            int value = Varint.read(rest);
            position = rest.position();
            return value;
        } catch (BufferUnderflowException e) {
            throw malformed("it ends early");
        } catch (IllegalArgumentException e) {
            throw malformed(String.valueOf(e.getMessage()));
        }
    }

    /** Fails unless the bytes left could hold this many slots in each of so many columns. */
    int checkSlots(long slots, int columns) {
        if (slots > Integer.MAX_VALUE || slots * columns > 8L * (end - position)) {
            throw malformed("it ends early");
        }
        return (int) slots;
    }

    /** Steps over a column's nulls, and returns where its bitmap starts, or {@link #NO_NULLS}. */
    int readNulls(boolean nullable, int slots) {
        int flag = nullable ? bytes[take(1)] : 0;
        if (flag != 0 && flag != 1) {
            throw malformed("a null flag is neither 0 nor 1");
        }
        return flag == 0 ? NO_NULLS : take((slots + 7L) / 8);
    }

    boolean isNull(int bitmap, int slot) {
        return bitmap != NO_NULLS && ((bytes[bitmap + (slot >>> 3)] >> (slot & 7)) & 1) != 0;
    }

    int countNulls(int bitmap, int slots) {
        int count = 0;
        for (int slot = 0; slot < slots; slot += Byte.SIZE) {
            int used = (1 << Math.min(Byte.SIZE, slots - slot)) - 1;
            count += Integer.bitCount(bytes[bitmap + (slot >>> 3)] & used);
        }
        return count;
    }

    void expectEnd() {
        if (position != end) {
            throw malformed((end - position) + " bytes are left over");
        }
    }

    static BadRowException malformed(String reason) {
        return new BadRowException("the batch is not in the native encoding of this schema: " + reason);
    }
}
