package io.tidewater.core.shard.state;

import io.tidewater.api.table.Generation.LoggedRows;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Where one generation's logged batches lie, oldest first. They live for seconds, and the collector would copy an object for
 * each several times, so there is none until a batch is read. The arrays are only ever added to or replaced, which lets a
 * {@link #view} share them.
 */
final class LoggedBatches {
    // A batch's numbers.
    private static final int POSITION = 0;
    private static final int ARRAY_AND_SCHEMA_ID = 1;
    private static final int OFFSET_AND_LENGTH = 2;
    private static final int NUMBERS = 3;

    private static final int LEAST_ROOM = 4;

    /** Neighbours that lie in one array share its place here, since the collector pays for each reference that is stored. */
    private byte[][] arrays = {};

    private int arrayCount;
    private byte @Nullable [] lastArray;
    private long[] numbers = {};
    private int count;
    private long bytes;

    /** The batch must lie in an array. */
    @SuppressWarnings("ReferenceEquality") // It must be the very same array.
    void add(long position, int schemaId, ByteBuffer batch) {
        if (NUMBERS * count == numbers.length) {
            numbers = Arrays.copyOf(numbers, NUMBERS * Math.max(LEAST_ROOM, 2 * count));
        }
        if (batch.array() != lastArray) {
            if (arrayCount == arrays.length) {
                arrays = Arrays.copyOf(arrays, Math.max(LEAST_ROOM, 2 * arrayCount));
            }
            lastArray = batch.array();
            arrays[arrayCount++] = lastArray;
        }
        long offset = (long) batch.arrayOffset() + batch.position();
        numbers[NUMBERS * count + POSITION] = position;
        numbers[NUMBERS * count + ARRAY_AND_SCHEMA_ID] =
                (arrayCount - 1L) << Integer.SIZE | Integer.toUnsignedLong(schemaId);
        numbers[NUMBERS * count + OFFSET_AND_LENGTH] = offset << Integer.SIZE | batch.remaining();
        count++;
        bytes += batch.remaining();
    }

    long sizeBytes() {
        return bytes;
    }

    /** Removes the oldest batches, up to the first that fails the test. Gives their size. */
    long removeWhile(Predicate<LoggedRows> test) {
        List<LoggedRows> all = view();
        int removed = 0;
        while (removed < all.size() && test.test(all.get(removed))) {
            removed++;
        }
        if (removed == 0) {
            return 0;
        }
        long before = bytes;
        arrays = new byte[0][];
        arrayCount = 0;
        lastArray = null;
        numbers = new long[0];
        count = 0;
        bytes = 0;
        all.subList(removed, all.size()).forEach(kept -> add(kept.position(), kept.schemaId(), kept.batch()));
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
            long arrayAndSchema = numbers[at + ARRAY_AND_SCHEMA_ID];
            long range = numbers[at + OFFSET_AND_LENGTH];
            return new LoggedRows(
                    numbers[at + POSITION],
                    (int) arrayAndSchema,
                    ByteBuffer.wrap(
                                    arrays[(int) (arrayAndSchema >>> Integer.SIZE)],
                                    (int) (range >>> Integer.SIZE),
                                    (int) range)
                            .slice());
        }

        @Override
        public int size() {
            return count;
        }
    }
}
