package io.tidewater.repair.copy;

import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.DataFile;
import io.tidewater.api.table.Generation;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.core.format.record.StagedBatch;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.shard.state.RestoringTransaction;
import io.tidewater.core.shard.state.TornRestore;
import java.util.List;
import java.util.function.UnaryOperator;

/** All of one table, such that each stream's offset and cursor match its rows. */
public record TableImage(TableDefinition definition, BaseTable base, List<TabletImage> tablets) {
    public TableName name() {
        return definition.name();
    }

    /** A base table without rows says nothing that the definition does not, and is not copied. */
    public boolean hasBase() {
        return base.snapshotId() != null;
    }

    /** The files of merges that the base table does not hold. */
    public List<DataFile> mergedFiles() {
        return tablets.stream()
                .flatMap(tablet -> tablet.merges().stream())
                .flatMap(merge -> merge.files().stream())
                .toList();
    }

    public List<Generation.PackRange> ranges() {
        return tablets.stream()
                .flatMap(tablet -> tablet.generations().stream())
                .flatMap(generation -> generation.packed().stream())
                .toList();
    }

    public long rowsOutsideBase() {
        return mergedFiles().stream().mapToLong(DataFile::rows).sum()
                + tablets.stream()
                        .flatMap(tablet -> tablet.generations().stream())
                        .mapToLong(Generation::rows)
                        .sum();
    }

    /** What it has lost. Empty if it is whole. */
    public List<String> flaws() {
        return tablets.stream()
                .flatMap(tablet -> tablet.flaws().stream())
                .distinct()
                .toList();
    }

    public TableImage withTablets(UnaryOperator<TabletImage> change) {
        return new TableImage(definition, base, tablets.stream().map(change).toList());
    }

    public boolean isHalfRestored() {
        return RestoringTransaction.isUnfinished(definition, tablets.getFirst().transactions());
    }

    /** Stops the writers whose offsets count rows of a restore that never committed them, or whose objects are lost. */
    public TableImage withoutTrustInMissingRows() {
        return stoppedIfItLacksRows(new TornRestore(
                definition,
                hasBase(),
                tablets.getFirst().transactions(),
                tablets.stream()
                        .map(tablet -> tablet.asRemnant(definition, false))
                        .toList()));
    }

    TableImage despite(TornRestore restore) {
        return stoppedIfItLacksRows(restore)
                .withTablets(tablet -> restore.mayLackOffsets(tablet.index())
                        ? tablet.withStreams(all -> all.stopAll(tablet.index(), tablets.size()))
                                .withFlaw("tablet " + tablet.index()
                                        + " may have lost the offsets that the table's restore gave it")
                        : tablet);
    }

    private TableImage stoppedIfItLacksRows(TornRestore restore) {
        return restore.mayLackRows()
                ? withTablets(tablet -> tablet.withTransactions(RestoringTransaction::givenUp)
                        .lacking("it is half restored, and may lack the rows that `restore --table` was to bring"))
                : this;
    }

    TabletRef refOf(TabletImage tablet) {
        return new TabletRef(definition.name(), definition.id(), tablet.index());
    }

    public List<StagedBatch> staged() {
        return tablets.getFirst().staged();
    }
}
