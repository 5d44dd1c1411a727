package io.tidewater.lake.parquet;

import io.tidewater.api.rows.LittleEndian;
import io.tidewater.api.rows.Varint;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** A growing array of bytes that is written in place. Numbers are little-endian, as Parquet stores them. */
final class ByteSink extends OutputStream {
    private static final int SHORT_BYTES = 2 * Long.BYTES;

    private byte[] bytes;
    private int size;

    ByteSink(int capacity) {
        bytes = new byte[capacity];
    }

    /** The backing array, until the next write. */
    byte[] array() {
        return bytes;
    }

    int size() {
        return size;
    }

    void truncate(int newSize) {
        size = newSize;
    }

    /** Makes room for {@code count} more bytes, which the caller fills, and returns where they start. */
    int extend(int count) {
        int start = size;
        size = Math.addExact(start, count);
        if (size > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(size, bytes.length * 2));
        }
        return start;
    }

    @Override
    public void write(int value) {
        int at = extend(1);
        bytes[at] = (byte) value;
    }

    @Override
    public void write(byte[] source, int offset, int length) {
        int at = extend(length);
        System.arraycopy(source, offset, bytes, at, length);
    }

    /** The buffer's remaining bytes. It does not move. */
    void write(ByteBuffer source) {
        int at = extend(source.remaining());
        source.get(source.position(), bytes, at, source.remaining());
    }

    /** Copies a value, and may spoil the bytes after it in the target. Two words cost a short one far less than a call. */
    static void copy(byte[] source, int from, byte[] target, int to, int length) {
        if (length <= SHORT_BYTES && from <= source.length - SHORT_BYTES && to <= target.length - SHORT_BYTES) {
            LittleEndian.putLong(target, to, LittleEndian.getLong(source, from));
            LittleEndian.putLong(target, to + Long.BYTES, LittleEndian.getLong(source, from + Long.BYTES));
        } else {
            System.arraycopy(source, from, target, to, length);
        }
    }

    /** The source's values at these indexes. Value i is from {@code starts[i]} up to {@code starts[i + 1]}. */
    void gather(byte[] source, int[] starts, int[] indexes, int count) {
        for (int i = 0; i < count; ) {
            int first = indexes[i];
            int end = first;
            for (; i < count && indexes[i] == end; i++) {
                end++;
            }
            int at = extend(starts[end] - starts[first]);
            copy(source, starts[first], bytes, at, size - at);
        }
    }

    /** The other's bytes, behind their count. */
    void writeSized(ByteSink source) {
        writeVarint(source.size);
        write(source.bytes, 0, source.size);
    }

    /** Copies some bytes to the start of {@code integers}, and gives that back. */
    int[] widen(int from, int to, int[] integers) {
        for (int i = from; i < to; i++) {
            integers[i - from] = bytes[i];
        }
        return integers;
    }

    byte[] toArray() {
        return Arrays.copyOf(bytes, size);
    }

    void writeInt(int value) {
        int at = extend(Integer.BYTES);
        LittleEndian.putInt(bytes, at, value);
    }

    void writeLong(long value) {
        int at = extend(Long.BYTES);
        LittleEndian.putLong(bytes, at, value);
    }

    void writeVarint(int value) {
        int at = extend(Varint.sizeOf(value));
        Varint.write(value, bytes, at);
    }

    void fill(int value, int count) {
        int at = extend(count);
        Arrays.fill(bytes, at, size, (byte) value);
    }
}
