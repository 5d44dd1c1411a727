package io.tidewater.lake.parquet;

import io.tidewater.api.Limits;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.util.Arrays;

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

    void addBytes(byte[] source, int offset, int length) {
        int at = offsets[size];
        if (length > data.length - at || size + 1 == offsets.length) {
            reserveBytes(1, length);
        }
        System.arraycopy(source, offset, data, at, length);
        offsets[++size] = at + length;
    }
}
