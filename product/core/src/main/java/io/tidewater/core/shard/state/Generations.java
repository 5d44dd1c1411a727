package io.tidewater.core.shard.state;

import io.tidewater.api.table.DataFile;
import io.tidewater.api.table.Generation;
import io.tidewater.api.table.Generation.LoggedRows;
import io.tidewater.api.table.Generation.PackRange;
import io.tidewater.api.table.Merge;
import io.tidewater.core.format.record.LogRecord;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One tablet's rows on their way to the base table. In order of age, generations are retired (published and forgotten),
 * merged, sealed, and then one is open.
 *
 * <p>They keep the rows in the order of the log. A generation has its packs first and its logged rows after them, so a large batch, which
 * comes as a pack, closes a generation that has logged rows. That seal only keeps the order. Until another follows, it is no reason for a
 * merge, and its rows count as open.
 */
public final class Generations {
    /** The loop copies this much in about a millisecond. */
    private static final int MOST_COPIED_BYTES = 4 << 20;

    private static final class Unmerged {
        final long openedAtMillis;
        final List<PackRange> packed = new ArrayList<>();
        final LoggedBatches logged = new LoggedBatches();
        long rows;
        long bytes;

        Unmerged(long openedAtMillis) {
            this.openedAtMillis = openedAtMillis;
        }
    }

    private final PackReferences packReferences;
    private final List<Merge> merges;

    /** The generations after the merged ones. The open one is here only once it has rows. */
    private final List<Unmerged> unmerged = new ArrayList<>();

    /** What {@link #findOpen} last found. Whatever closes or releases a generation clears it. */
    private @Nullable Unmerged filling;

    private long retiredThrough;
    private long open;

    /** The last generation that was sealed in order to be merged. It is a hint: a state that is loaded takes all its sealed ones to be. */
    private long dueThrough;

    /** The size of the sealed generations after {@link #dueThrough}. */
    private long undueBytes;

    private long bytes;
    private long loggedBytes;

    Generations(
            PackReferences packReferences, long retiredThrough, List<Merge> merges, List<Generation> saved, long open) {
        this.packReferences = packReferences;
        this.retiredThrough = retiredThrough;
        this.merges = new ArrayList<>(merges);
        this.open = open;
        this.dueThrough = open - 1;
        for (Generation generation : saved) {
            var restored = new Unmerged(generation.openedAtMillis());
            restored.rows = generation.rows();
            restored.bytes = generation.bytes();
            generation.logged().forEach(restored.logged::add);
            generation.packed().forEach(range -> restored.packed.add(packReferences.use(range)));
            unmerged.add(restored);
            account(restored.bytes, restored.logged.sizeBytes());
        }
    }

    public long retiredThrough() {
        return retiredThrough;
    }

    public long mergedThrough() {
        return merges.isEmpty() ? retiredThrough : merges.getLast().to();
    }

    public long sealedThrough() {
        return open - 1;
    }

    public long open() {
        return open;
    }

    /** Whether sealed rows are waiting for a merge. */
    public boolean hasSealed() {
        return mergedThrough() < dueThrough;
    }

    /** Committed merges that are not known to be published. */
    public List<Merge> merges() {
        return Collections.unmodifiableList(merges);
    }

    public long unmergedBytes() {
        return bytes;
    }

    /** The part of the unmerged rows that is held in memory. */
    public long loggedBytes() {
        return loggedBytes;
    }

    /** The size of the rows that nobody has sealed for a merge. */
    public long openBytes() {
        Unmerged generation = findOpen();
        return generation == null ? 0 : undueBytes + generation.bytes;
    }

    /** The size of the unmerged generations through this one. */
    public long bytesThrough(long number) {
        long sum = 0;
        for (int i = 0; i < Math.min(unmerged.size(), number - mergedThrough()); i++) {
            sum += unmerged.get(i).bytes;
        }
        return sum;
    }

    /** When the oldest unmerged row was logged, or {@link Long#MAX_VALUE} if there is none. */
    public long oldestMillis() {
        return unmerged.isEmpty() ? Long.MAX_VALUE : unmerged.getFirst().openedAtMillis;
    }

    /** Whether a snapshot has left out rows that no record since has packed or merged. */
    boolean lacksRows() {
        return unmerged.stream().anyMatch(generation -> generation.logged.lacksRows());
    }

    /** See {@link Reconciler}. */
    void forgetMissingRows() {
        for (Unmerged generation : unmerged) {
            long rowsBefore = generation.logged.rows();
            long bytesBefore = generation.logged.sizeBytes();
            generation.logged.removeLeftOut();
            generation.rows += generation.logged.rows() - rowsBefore;
            account(0, generation.logged.sizeBytes() - bytesBefore);
        }
    }

    /** Copies of the unmerged generations, which other threads may read until the loan ends. */
    public List<Generation> unmerged(RowLoan loan) {
        return unmergedWith(batches -> batches.view(loan));
    }

    /** The same for ever. The slabs of their rows are then never used again, so a node should seldom ask. */
    public List<Generation> unmerged() {
        return unmerged(new RowLoan());
    }

    /** The same for a reader that cannot say when it has ended. Copying a few rows costs less than giving up their slabs. */
    List<Generation> unmergedForAScan() {
        return loggedBytes <= MOST_COPIED_BYTES ? unmergedWith(LoggedBatches::copy) : unmerged();
    }

    /** The same with only a count in place of the logged rows, as a stored snapshot has them. */
    public List<Generation> unmergedWithoutRows() {
        return unmergedWith(LoggedBatches::leftOut);
    }

    private List<Generation> unmergedWith(Function<LoggedBatches, List<LoggedRows>> logged) {
        var copies = new ArrayList<Generation>(unmerged.size());
        long number = mergedThrough();
        for (Unmerged generation : unmerged) {
            copies.add(new Generation(
                    ++number,
                    generation.rows,
                    generation.bytes,
                    generation.openedAtMillis,
                    List.copyOf(generation.packed),
                    logged.apply(generation.logged)));
        }
        return copies;
    }

    /** Adds the rows of an append in the log object at this position. */
    void add(LogRecord.Append append, ByteBuffer batch, long position, long atMillis) {
        int size = batch.remaining();
        packReferences.keep(
                batch, grow(append.rows(), size, atMillis).logged, position, append.schemaId(), append.rows());
        account(size, size);
    }

    void add(LogRecord.Uploaded batch, long atMillis) {
        Unmerged before = findOpen();
        if (Boolean.TRUE.equals(batch.inOrder()) && before != null && !before.logged.isEmpty()) {
            undueBytes += before.bytes;
            openNext();
        }
        grow(batch.append().rows(), batch.batchBytes(), atMillis)
                .packed
                .add(packReferences.use(new PackRange(batch.key(), 0, batch.sizeBytes())));
        account(batch.batchBytes(), 0);
    }

    private Unmerged grow(int rows, int moreBytes, long atMillis) {
        Unmerged generation = findOpen();
        if (generation == null) {
            generation = new Unmerged(atMillis);
            unmerged.add(generation);
        }
        generation.rows += rows;
        generation.bytes += moreBytes;
        return generation;
    }

    /** An empty generation stays open, so that seals that come together share one. */
    void seal() {
        if (findOpen() != null) {
            openNext();
        }
        dueThrough = sealedThrough();
        undueBytes = 0;
    }

    private void openNext() {
        open++;
        filling = null;
    }

    /** Rule R8: a merge counts only if it directly follows the last, so each generation's commits at most once. */
    boolean merge(Merge merge) {
        if (merge.from() != mergedThrough() + 1 || merge.to() < merge.from() || merge.to() > sealedThrough()) {
            return false;
        }
        List<Unmerged> merged = unmerged.subList(0, (int) (merge.to() - mergedThrough()));
        if (merged.stream().mapToLong(generation -> generation.rows).sum()
                != merge.files().stream().mapToLong(DataFile::rows).sum()) {
            return false;
        }
        release(merged);
        merges.add(merge);
        recountUndue();
        return true;
    }

    void retire(long through) {
        while (!merges.isEmpty() && merges.getFirst().to() <= through) {
            retiredThrough = merges.removeFirst().to();
        }
    }

    /** Moves rows to a new pack. A generation that was merged while the pack was being written needs none. */
    void pack(long number, PackRange range, LogRecord.Packed pack) {
        Unmerged generation = find(number);
        if (generation == null) {
            return;
        }
        int place = generation.packed.size();
        for (int i = place - 1; i >= 0; i--) {
            if (pack.replaces().contains(generation.packed.get(i).key())) {
                packReferences.release(generation.packed.remove(i));
                place = i;
            }
        }
        generation.packed.add(place, packReferences.use(range));
        long before = generation.logged.sizeBytes();
        generation.logged.removeThrough(pack.through());
        account(0, generation.logged.sizeBytes() - before);
    }

    /** Forgets generations that the base table holds although this log has lost their merges. See {@link Reconciler}. */
    void skipThrough(long published) {
        if (published > mergedThrough()) {
            release(unmerged.subList(0, (int) Math.min(unmerged.size(), published - mergedThrough())));
            merges.clear();
            retiredThrough = published;
            open = Math.max(open, published + 1);
            recountUndue();
        }
    }

    /** The base table has lost the generations after {@code published}, and takes no later one until it has those. */
    void publishAgainAsEmpty(int tablet, long published) {
        merges.addFirst(new Merge(tablet, published + 1, retiredThrough, List.of()));
        retiredThrough = published;
    }

    /** Lets go of everything, because the table was dropped. */
    void discard() {
        release(unmerged);
        merges.forEach(
                merge -> merge.files().forEach(file -> packReferences.garbage().addFile(file.key())));
        merges.clear();
        retiredThrough = sealedThrough();
        recountUndue();
    }

    private void recountUndue() {
        undueBytes = bytesThrough(sealedThrough()) - bytesThrough(dueThrough);
    }

    private void release(List<Unmerged> generations) {
        for (Unmerged generation : generations) {
            generation.packed.forEach(packReferences::release);
            account(-generation.bytes, -generation.logged.sizeBytes());
            generation.logged.clear();
        }
        generations.clear();
        filling = null;
    }

    /** Every append asks, and finding it by its number would touch four more objects. */
    private @Nullable Unmerged findOpen() {
        if (filling == null) {
            filling = find(open);
        }
        return filling;
    }

    private @Nullable Unmerged find(long number) {
        long index = number - mergedThrough() - 1;
        return index >= 0 && index < unmerged.size() ? unmerged.get((int) index) : null;
    }

    private void account(long moreBytes, long moreLoggedBytes) {
        bytes += moreBytes;
        loggedBytes += moreLoggedBytes;
        packReferences.account(moreBytes, moreLoggedBytes);
    }
}
