package io.tidewater.core.shard.state;

import io.tidewater.api.table.TableDefinition;
import io.tidewater.core.format.record.SavedKey;
import io.tidewater.core.format.snapshot.SavedTransaction;
import io.tidewater.core.format.snapshot.StreamEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A restore of one table logs its rows at the home and its offsets at each tablet, so a loss can part them. A tablet's offsets
 * are trusted only if the home shows that it has the rows, and the tablet's log is whole or shows that it outlasted the restore.
 *
 * @param table the home's own definition
 * @param hasBase whether the base table has had rows, as it has once a restore has ended
 */
public record TornRestore(
        TableDefinition table, boolean hasBase, List<SavedTransaction> transactions, List<Remnant> tablets) {
    /**
     * What is left of one tablet.
     *
     * @param definition absent if even the tablet's creation is lost
     * @param harmed whether it may have lost anything
     * @param hasRows whether any have gone through its log
     */
    public record Remnant(
            @Nullable TableDefinition definition,
            boolean harmed,
            List<StreamEntry> streams,
            List<SavedKey> keys,
            boolean hasRows) {
        /** A restore below level 4 gave each tablet the key 0, which belongs to no post, to show that its keys came from elsewhere. */
        private boolean countsRowsFromElsewhere() {
            return keys.stream().anyMatch(key -> !hasRows || (key.high() == 0 && key.low() == 0))
                    || streams.stream().anyMatch(stream -> stream.nextOffset() > 0 && stream.firstRow() == null);
        }

        private boolean hasHadAWriter() {
            return hasRows || streams.stream().anyMatch(Streams::hasBeenOpened);
        }
    }

    /** Whether the offsets, cursors and keys of any tablet may count rows that the table lacks. */
    public boolean mayLackRows() {
        List<SavedTransaction> runs = runs();
        return RestoringTransaction.awaitsRows(table, transactions)
                || (tablets.stream().anyMatch(Remnant::harmed)
                        && (runs.stream().anyMatch(run -> run.commits() == 0) || (!hasBase && hasNoSoundCommit(runs))));
    }

    /** A restore below level 4 did not mark its table, so a home that has lost the opening of its transaction shows nothing of it. */
    private boolean hasNoSoundCommit(List<SavedTransaction> runs) {
        return runs.isEmpty()
                ? tablets.stream().skip(1).anyMatch(Remnant::countsRowsFromElsewhere)
                        && !tablets.getFirst().hasHadAWriter()
                : runs.stream().anyMatch(SavedTransaction::stopped);
    }

    /** Whether the table may hold rows that this tablet's offsets and keys do not count. The home's come before its rows. */
    public boolean mayLackOffsets(int index) {
        Remnant tablet = tablets.get(index);
        List<SavedTransaction> runs = runs();
        if (index == 0
                || !tablet.harmed
                || RestoringTransaction.awaitsRows(table, transactions)
                || (!runs.isEmpty() && runs.stream().allMatch(run -> run.commits() == 0))) {
            return false;
        }
        if (tablet.definition == null) {
            return !runs.isEmpty();
        }
        return tablet.definition.rules().restoring() != null
                || !(tablet.hasHadAWriter() || runs.stream().allMatch(RestoringTransaction::markedItsTable));
    }

    private List<SavedTransaction> runs() {
        return transactions.stream()
                .filter(each -> RestoringTransaction.isNamed(each.name()))
                .toList();
    }
}
