package io.tidewater.core.shard.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.table.Generation.LoggedRows;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LoggedBatchesTest {
    private static final long BUSY = Long.MAX_VALUE;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Slabs slabs = new Slabs(new SlabPool(0));
    private long position;

    private record Reader(RowLoan loan, List<LoggedRows> view, List<LoggedRows> expected) {}

    @Test
    void everyViewKeepsWhatWasThereWhileItsSlabsNeighboursAreUsedAgain() {
        var generations = List.of(new LoggedBatches(), new LoggedBatches(), new LoggedBatches());
        List<List<LoggedRows>> plain = List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        var readers = new ArrayList<Reader>();
        var copies = new ArrayList<Reader>();
        Set<byte[]> arrays = Collections.newSetFromMap(new IdentityHashMap<>());
        long added = 0;
        for (int step = 0; step < 20_000; step++) {
            int which = random.nextInt(generations.size());
            LoggedBatches batches = generations.get(which);
            List<LoggedRows> expected = plain.get(which);
            expected.add(addTo(batches));
            added += expected.getLast().sizeBytes();
            if (random.nextInt(10) == 0) {
                long through = position - random.nextInt(15);
                expected.removeIf(rows -> rows.position() <= through);
                batches.removeThrough(through);
            }
            assertThat(batches.sizeBytes())
                    .isEqualTo(
                            expected.stream().mapToLong(LoggedRows::sizeBytes).sum());
            assertThat(batches.leftOut().stream()
                            .mapToLong(LoggedRows::rowCount)
                            .sum())
                    .isEqualTo(expected.stream().mapToLong(LoggedRows::rowCount).sum());
            if (random.nextInt(20) == 0) {
                var loan = new RowLoan();
                readers.add(new Reader(loan, batches.view(loan), List.copyOf(expected)));
                readers.getLast().view().forEach(rows -> arrays.add(rows.batch().array()));
                copies.add(new Reader(loan, batches.copy(), List.copyOf(expected)));
            }
            if (readers.size() > 5) {
                Reader done = readers.remove(random.nextInt(readers.size()));
                assertThat(done.view()).isEqualTo(done.expected());
                done.loan().end();
            }
        }
        copies.forEach(copy -> assertThat(copy.view()).isEqualTo(copy.expected()));
        assertThat(arrays.stream().mapToLong(array -> array.length).sum()).isLessThan(added / 5);
    }

    @Test
    void aLoanThatNeverEndsKeepsItsRows() {
        var batches = new LoggedBatches();
        List<LoggedRows> expected = List.of(addTo(batches), addTo(batches));
        List<LoggedRows> view = batches.view(new RowLoan());
        for (int i = 0; i < 1000; i++) {
            batches.clear();
            addTo(batches);
        }
        assertThat(view).isEqualTo(expected);
    }

    @Test
    void rowsCannotBeReadOnceTheirLoanHasEnded() {
        var batches = new LoggedBatches();
        addTo(batches);
        var loan = new RowLoan();
        List<LoggedRows> view = batches.view(loan);
        loan.end();
        assertThatThrownBy(view::getFirst).hasMessageContaining("after their loan had ended");
    }

    @Test
    void aLoanCannotEndIfItsSlabWasGivenBackMeanwhile() {
        var slab = new Slab(new SlabPool(0));
        var loan = new RowLoan();
        loan.add(slab);
        slab.letGo();
        slab.letGo();
        assertThatThrownBy(loan::end).hasMessageContaining("given back while they were in use");
    }

    private LoggedRows addTo(LoggedBatches batches) {
        var object = new byte[200];
        random.nextBytes(object);
        ByteBuffer batch =
                ByteBuffer.wrap(object).slice(random.nextInt(100), 100).position(random.nextInt(99));
        batch.put(batch.position(), (byte) random.nextInt(1, 100));
        int schemaId = random.nextInt(-1, 3);
        slabs.keep(batch, BUSY, batches, ++position, schemaId, batch.get(batch.position()));
        return new LoggedRows(position, schemaId, batch);
    }
}
