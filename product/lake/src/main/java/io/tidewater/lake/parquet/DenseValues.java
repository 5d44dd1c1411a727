package io.tidewater.lake.parquet;

import io.tidewater.api.Limits;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.util.Arrays;

/** Decoded values without nulls: either all numbers (floats as their bits) or all byte strings. */
final class DenseValues {
    private long[] numbers = {};
    private int[] offsets = {0};
    private final ByteSink data = new ByteSink(0);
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
        return data.array();
    }

    void clear() {
        size = 0;
        data.truncate(0);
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

    void addBytes(byte[] source, int offset, int length) {
        if (length > Limits.MAX_FILE_BATCH_BYTES - data.size()) {
            throw new TidewaterException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "a column decodes to over " + (Limits.MAX_FILE_BATCH_BYTES >> 20) + " MiB in one batch");
        }
        if (size + 1 == offsets.length) {
            offsets = Arrays.copyOf(offsets, Math.max(256, 2 * offsets.length));
        }
        data.write(source, offset, length);
        offsets[++size] = data.size();
    }
}
