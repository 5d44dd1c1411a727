package io.tidewater.core.shard.state;

import io.tidewater.api.table.Generation.LoggedRows;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.function.Predicate;

/**
 * Where one generation's logged batches lie, oldest first. They live for seconds, and the collector would copy an object for
 * each several times, so there is none until a batch is read. The arrays are only ever added to or replaced, which lets a
 * {@link #view} share them.
 */
final class LoggedBatches {
    // A batch's numbers.
    private static final int POSITION = 0;
    private static final int SCHEMA_ID = 1;
    private static final int OFFSET_AND_LENGTH = 2;
    private static final int NUMBERS = 3;

    private static final int LEAST_ROOM = 4;

    private byte[][] arrays = {};
    private long[] numbers = {};
    private int count;
    private long bytes;

    /** The batch must lie in an array. */
    void add(long position, int schemaId, ByteBuffer batch) {
        if (count == arrays.length) {
            arrays = Arrays.copyOf(arrays, Math.max(LEAST_ROOM, 2 * count));
            numbers = Arrays.copyOf(numbers, NUMBERS * arrays.length);
        }
        long offset = (long) batch.arrayOffset() + batch.position();
        arrays[count] = batch.array();
        numbers[NUMBERS * count + POSITION] = position;
        numbers[NUMBERS * count + SCHEMA_ID] = schemaId;
        numbers[NUMBERS * count + OFFSET_AND_LENGTH] = offset << Integer.SIZE | batch.remaining();
        count++;
        bytes += batch.remaining();
    }

    long sizeBytes() {
        return bytes;
    }

    /** Removes the oldest batches, up to the first that fails the test. Gives their size. */
    long removeWhile(Predicate<LoggedRows> test) {
        long before = bytes;
        int removed = 0;
        for (LoggedRows batch : view()) {
            if (!test.test(batch)) {
                break;
            }
            bytes -= batch.sizeBytes();
            removed++;
        }
        arrays = Arrays.copyOfRange(arrays, removed, count);
        numbers = Arrays.copyOfRange(numbers, NUMBERS * removed, NUMBERS * count);
        count -= removed;
        return before - bytes;
    }

    /** The present batches. The list never changes, and other threads may read it. */
    List<LoggedRows> view() {
        return count == 0 ? List.of() : new View(arrays, numbers, count);
    }

    private static final class View extends AbstractList<LoggedRows> implements RandomAccess {
        private final byte[][] arrays;
        private final long[] numbers;
        private final int count;

        View(byte[][] arrays, long[] numbers, int count) {
            this.arrays = arrays;
            this.numbers = numbers;
            this.count = count;
        }

        @Override
        public LoggedRows get(int index) {
            int at = NUMBERS * Objects.checkIndex(index, count);
            long range = numbers[at + OFFSET_AND_LENGTH];
            return new LoggedRows(
                    numbers[at + POSITION],
                    (int) numbers[at + SCHEMA_ID],
                    ByteBuffer.wrap(arrays[index], (int) (range >>> Integer.SIZE), (int) range)
                            .slice());
        }

        @Override
        public int size() {
            return count;
        }
    }
}
