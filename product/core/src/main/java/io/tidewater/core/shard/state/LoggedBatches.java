package io.tidewater.core.shard.state;

import io.tidewater.api.table.Generation.LoggedRows;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Where one generation's logged batches lie, oldest first. They live for seconds, and the collector would copy an object for
 * each several times, so there is none until a batch is read. The arrays are only ever added to or replaced, which lets a
 * {@link #view} share them.
 */
final class LoggedBatches {
    // A batch's numbers.
    private static final int POSITION_HIGH = 0;
    private static final int POSITION_LOW = 1;
    private static final int SCHEMA_ID = 2;
    private static final int ROWS = 3;
    private static final int SLAB = 4;
    private static final int OFFSET = 5;
    private static final int LENGTH = 6;
    private static final int NUMBERS = 7;

    private static final int LEAST_ROOM = 4;
    private static final Slab[] NO_SLABS = {};
    private static final int[] NO_NUMBERS = {};

    /** Neighbours that lie in one slab share its place here, and each place holds the slab once. */
    private Slab[] slabs = NO_SLABS;

    private int slabCount;
    private @Nullable Slab lastSlab;
    private int[] numbers = NO_NUMBERS;
    private int count;
    private long bytes;
    private long rows;

    /** Adds a batch where it lies, which must be in an array that never changes. */
    @SuppressWarnings("ByteBufferBackingArray") // It uses the offset.
    void add(LoggedRows batch) {
        ByteBuffer buffer = batch.batch();
        int offset = buffer.arrayOffset() + buffer.position();
        add(batch.position(), batch.schemaId(), batch.rowCount(), new Slab(buffer.array()), offset, buffer.remaining());
    }

    @SuppressWarnings("ReferenceEquality") // It must be the very same slab.
    void add(long position, int schemaId, int rowCount, Slab slab, int offset, int length) {
        if (NUMBERS * count == numbers.length) {
            numbers = Arrays.copyOf(numbers, NUMBERS * Math.max(LEAST_ROOM, 2 * count));
        }
        if (slab != lastSlab) {
            if (slabCount == slabs.length) {
                slabs = Arrays.copyOf(slabs, Math.max(LEAST_ROOM, 2 * slabCount));
            }
            slab.hold();
            lastSlab = slab;
            slabs[slabCount++] = slab;
        }
        int at = NUMBERS * count++;
        numbers[at + POSITION_HIGH] = (int) (position >>> Integer.SIZE);
        numbers[at + POSITION_LOW] = (int) position;
        numbers[at + SCHEMA_ID] = schemaId;
        numbers[at + ROWS] = rowCount;
        numbers[at + SLAB] = slabCount - 1;
        numbers[at + OFFSET] = offset;
        numbers[at + LENGTH] = length;
        bytes += length;
        rows += rowCount;
    }

    boolean isEmpty() {
        return count == 0;
    }

    long sizeBytes() {
        return bytes;
    }

    long rows() {
        return rows;
    }

    /** Whether the oldest batch is one that a snapshot has left out. */
    boolean lacksRows() {
        return count > 0 && isLeftOut(0);
    }

    void removeLeftOut() {
        removeWhile(this::isLeftOut);
    }

    /** Removes the batches of the log objects through this one. */
    void removeThrough(long position) {
        removeWhile(index -> positionAt(numbers, NUMBERS * index) <= position);
    }

    void clear() {
        keepFrom(count);
    }

    private boolean isLeftOut(int index) {
        return numbers[NUMBERS * index + SCHEMA_ID] == LoggedRows.LEFT_OUT;
    }

    private void removeWhile(IntPredicate test) {
        int removed = 0;
        while (removed < count && test.test(removed)) {
            removed++;
        }
        if (removed > 0) {
            keepFrom(removed);
        }
    }

    private void keepFrom(int first) {
        Slab[] formerSlabs = slabs;
        int formerSlabCount = slabCount;
        int[] former = numbers;
        int end = NUMBERS * count;
        slabs = NO_SLABS;
        slabCount = 0;
        lastSlab = null;
        numbers = NO_NUMBERS;
        count = 0;
        bytes = 0;
        rows = 0;
        for (int at = NUMBERS * first; at < end; at += NUMBERS) {
            add(
                    positionAt(former, at),
                    former[at + SCHEMA_ID],
                    former[at + ROWS],
                    formerSlabs[former[at + SLAB]],
                    former[at + OFFSET],
                    former[at + LENGTH]);
        }
        for (int i = 0; i < formerSlabCount; i++) {
            formerSlabs[i].letGo();
        }
    }

    private static long positionAt(int[] numbers, int at) {
        return (long) numbers[at + POSITION_HIGH] << Integer.SIZE | Integer.toUnsignedLong(numbers[at + POSITION_LOW]);
    }

    /** The present batches, which any thread may read until the loan ends. The list never changes. */
    List<LoggedRows> view(RowLoan loan) {
        for (int i = 0; i < slabCount; i++) {
            loan.add(slabs[i]);
        }
        return count == 0 ? List.of() : new View(slabs, numbers, count, loan);
    }

    /** The present batches, each in an array of its own. */
    List<LoggedRows> copy() {
        var loan = new RowLoan();
        var copies = new ArrayList<LoggedRows>(count);
        for (LoggedRows batch : view(loan)) {
            ByteBuffer own = ByteBuffer.allocate(batch.sizeBytes()).put(batch.batch());
            copies.add(new LoggedRows(batch.position(), batch.schemaId(), own.flip()));
        }
        loan.end();
        return copies;
    }

    /** Only the count of the present batches' rows. */
    List<LoggedRows> leftOut() {
        return count == 0 ? List.of() : LoggedRows.standIns(positionAt(numbers, NUMBERS * (count - 1)), rows);
    }

    private static final class View extends AbstractList<LoggedRows> implements RandomAccess {
        private final Slab[] slabs;
        private final int[] numbers;
        private final int count;
        private final RowLoan loan;

        View(Slab[] slabs, int[] numbers, int count, RowLoan loan) {
            this.slabs = slabs;
            this.numbers = numbers;
            this.count = count;
            this.loan = loan;
        }

        @Override
        public LoggedRows get(int index) {
            loan.requireOpen();
            int at = NUMBERS * Objects.checkIndex(index, count);
            ByteBuffer slab = ByteBuffer.wrap(slabs[numbers[at + SLAB]].array);
            return new LoggedRows(
                    positionAt(numbers, at),
                    numbers[at + SCHEMA_ID],
                    slab.slice(numbers[at + OFFSET], numbers[at + LENGTH]));
        }

        @Override
        public int size() {
            return count;
        }
    }
}
