package io.tidewater.parquet;

import io.tidewater.api.Limits;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.LittleEndian;
import java.util.Arrays;
import java.util.Objects;

/** Decoded values without nulls: either all numbers (floats as their bits) or all byte strings. */
final class DenseValues {
    private long[] numbers = {};
    private int[] offsets = {0};
    private byte[] data = {};
    private int size;

    int size() {
        return size;
    }

    long[] numbers() {
        return numbers;
    }

    /** Byte string i is {@code data()} from {@code offsets()[i]} up to {@code offsets()[i + 1]}. */
    int[] offsets() {
        return offsets;
    }

    byte[] data() {
        return data;
    }

    /** Hands {@link #data} over, and forgets the values. */
    byte[] takeData() {
        byte[] taken = data;
        data = new byte[0];
        size = 0;
        return taken;
    }

    void clear() {
        size = 0;
    }

    /** Makes room for {@code count} more numbers, which the caller fills, and returns where they start. */
    int extendNumbers(int count) {
        int start = size;
        size += count;
        if (size > numbers.length) {
            numbers = Arrays.copyOf(numbers, Math.max(size, 2 * numbers.length));
        }
        return start;
    }

    void addNumber(long value) {
        int at = extendNumbers(1);
        numbers[at] = value;
    }

    /** Makes room for {@code count} more byte strings of so many bytes in all. Told beforehand, it allocates only once. */
    void reserveBytes(int count, long bytes) {
        long end = offsets[size] + bytes;
        if (bytes < 0 || end > Limits.MAX_FILE_BATCH_BYTES) {
            throw new TidewaterException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "a column decodes to over " + (Limits.MAX_FILE_BATCH_BYTES >> 20) + " MiB in one batch");
        }
        if (size + count >= offsets.length) {
            offsets = Arrays.copyOf(offsets, Math.max(size + count + 1, 2 * offsets.length));
        }
        if (end > data.length) {
            data = Arrays.copyOf(data, (int) Math.max(end, 2L * data.length));
        }
    }

    /** Adds the entries of a dictionary that these indexes name. */
    void addEntries(DenseValues dictionary, int[] indexes, boolean areBytes) {
        if (areBytes) {
            reserveBytes(indexes.length, dictionary.bytesOf(indexes));
            copyBytes(dictionary.data, dictionary.offsets, indexes);
        } else {
            int at = extendNumbers(indexes.length);
            dictionary.copyNumbers(indexes, numbers, at);
        }
    }

    private void copyNumbers(int[] indexes, long[] into, int at) {
        for (int i = 0; i < indexes.length; i++) {
            into[at + i] = numbers[Objects.checkIndex(indexes[i], size)];
        }
    }

    private long bytesOf(int[] indexes) {
        long bytes = 0;
        for (int index : indexes) {
            bytes += offsets[Objects.checkIndex(index, size) + 1] - offsets[index];
        }
        return bytes;
    }

    /** A short entry is moved as one word, whose surplus the next entry overwrites. */
    private void copyBytes(byte[] entries, int[] starts, int[] indexes) {
        int at = offsets[size];
        for (int i = 0; i < indexes.length; i++) {
            int from = starts[indexes[i]];
            int length = starts[indexes[i] + 1] - from;
            if (length <= Long.BYTES && from <= entries.length - Long.BYTES && at <= data.length - Long.BYTES) {
                LittleEndian.putLong(data, at, LittleEndian.getLong(entries, from));
            } else {
                System.arraycopy(entries, from, data, at, length);
            }
            at += length;
            offsets[size + i + 1] = at;
        }
        size += indexes.length;
    }

    void addBytes(byte[] source, int offset, int length) {
        int at = offsets[size];
        if (length > data.length - at || size + 1 == offsets.length) {
            reserveBytes(1, length);
        }
        System.arraycopy(source, offset, data, at, length);
        offsets[++size] = at + length;
    }
}
