package io.tidewater.repair.verify;

import static io.tidewater.api.time.Futures.await;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.table.DataFile;
import io.tidewater.api.table.Generation;
import io.tidewater.api.table.Merge;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.core.format.TableFolders;
import io.tidewater.core.format.record.FileList;
import io.tidewater.core.format.record.StagedBatch;
import io.tidewater.core.shard.state.Generations;
import io.tidewater.core.shard.state.Home;
import io.tidewater.core.shard.state.RestoringTransaction;
import io.tidewater.core.shard.state.ShardState;
import io.tidewater.core.shard.state.Tablet;
import io.tidewater.lake.IcebergLake;
import io.tidewater.lake.audit.Audit;
import io.tidewater.lake.object.LakeStore;
import io.tidewater.parquet.ParquetReader;
import io.tidewater.store.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;

/** Checks each table's base table against its home, and its home against its tablets. */
final class TableCheck {
    /** A small table is four reads in a row, so 30,000 of them take about a minute on S3. */
    private static final int TABLES_AT_ONCE = 64;

    private static final int FILES_AT_ONCE = 4;

    final LongAdder tables = new LongAdder();
    final LongAdder baseRows = new LongAdder();
    final LongAdder unpublishedRows = new LongAdder();

    private final ObjectStore objects;
    private final LakeStore store;
    private final IcebergLake lake;
    private final List<ShardState> manifests;
    private final Inventory inventory;
    private final Faults faults;

    TableCheck(ObjectStore store, List<ShardState> manifests, Inventory inventory, Faults faults) {
        this.objects = store;
        this.store = new LakeStore(store);
        this.lake = IcebergLake.forOneReading(store);
        this.manifests = manifests;
        this.inventory = inventory;
        this.faults = faults;
    }

    void run() {
        List<Tablet> tablets =
                manifests.stream().flatMap(state -> state.tablets().stream()).toList();
        faults.checkEach(tablets, TABLES_AT_ONCE, tablet -> {
            if (!tablet.isHome()) {
                sibling(tablet.definition(), 0, true);
            } else if (tablet.isDropped()) {
                noteDropped(tablet);
            } else {
                checkTable(tablet);
            }
        });
    }

    private void checkTable(Tablet first) {
        tables.increment();
        TableDefinition table = first.definition();
        Home home = first.home();
        Audit base = lake.audit(home.base().metadataKey());
        for (String problem : base.problems()) {
            faults.note("the base table of " + table.name() + ": " + problem, !base.readWhole());
        }
        if (base.readWhole()) {
            await(lake.keysOf(home.base())).forEach(inventory::use);
            checkGenerations(table, home, base);
        }
        if (RestoringTransaction.isUnfinished(table, first.transactions().entries())) {
            faults.add(
                    "the restore of %s has not finished, so its rows are missing. Run it again, or drop the table",
                    table.name());
        }
        long unpublished = 0;
        long acknowledged = first.transactions().entries().stream()
                .mapToLong(entry ->
                        (entry.stopped() ? 0 : entry.rows()) - RestoringTransaction.rowsCountedAgain(entry.state()))
                .sum();
        faults.checkEach(first.staged().batches(), FILES_AT_ONCE, this::checkStaged);
        for (Tablet tablet : tabletsOf(first)) {
            unpublished += checkTablet(tablet, home.published().get(tablet.index()));
            acknowledged += tablet.streams().acknowledgedRows();
        }
        // A deleted stream's rows stay, so a table may hold more.
        if (base.problems().isEmpty() && base.rows() + base.removedRows() + unpublished < acknowledged) {
            faults.add(
                    "%s holds %d rows, but its streams have acknowledged %d%s",
                    table.name(),
                    base.rows() + unpublished,
                    acknowledged,
                    base.removedRows() == 0 ? "" : ", of which only " + base.removedRows() + " were removed");
        }
        baseRows.add(base.rows());
        unpublishedRows.add(unpublished);
    }

    private void checkGenerations(TableDefinition table, Home home, Audit base) {
        for (int index = 0; index < table.tablets(); index++) {
            long held = base.generationsByTablet().getOrDefault(index, 0L);
            if (held != home.published().get(index)) {
                faults.add(
                        "the base table of %s holds tablet %d through generation %d, but its home says %d",
                        table.name(), index, held, home.published().get(index));
            }
        }
    }

    /** Gives how many of the tablet's rows the base table does not hold. */
    private long checkTablet(Tablet tablet, long published) {
        Generations generations = tablet.generations();
        long through = generations.retiredThrough();
        boolean agrees = through == published;
        for (Merge merge : generations.merges()) {
            if (merge.from() != through + 1) {
                faults.add(
                        "%s merges generations %d to %d after merging through %d",
                        tablet, merge.from(), merge.to(), through);
            }
            through = merge.to();
            agrees |= through == published;
        }
        if (!agrees) {
            faults.add(
                    "%s is published through generation %d at its home, but has itself retired %d and merged %d",
                    tablet, published, generations.retiredThrough(), through);
        }
        List<DataFile> files = filesAfter(published, tablet);
        faults.checkEach(files, FILES_AT_ONCE, this::checkFile);
        return files.stream().mapToLong(DataFile::rows).sum()
                + generations.unmerged().stream().mapToLong(Generation::rows).sum();
    }

    /** A published merge's files belong to the base table, which may have compacted them away. */
    private static List<DataFile> filesAfter(long published, Tablet tablet) {
        return tablet.generations().merges().stream()
                .filter(merge -> merge.to() > published)
                .flatMap(merge -> merge.files().stream())
                .toList();
    }

    private void checkStaged(StagedBatch batch) {
        inventory.use(batch.listKey());
        List<DataFile> files = await(FileList.fetch(objects, batch.listKey(), Runnable::run));
        if (files.stream().mapToLong(DataFile::rows).sum() != batch.rows()) {
            faults.add("%s does not list the %d rows that were staged in it", batch.listKey(), batch.rows());
        }
        files.forEach(this::checkFile);
    }

    private void checkFile(DataFile file) {
        inventory.use(file.key());
        ParquetReader.ofDataFile(file.key(), file.rows(), await(store.fetch(file.key())));
    }

    /** The next owner of the home will finish the drop, for which it must be able to list the base table. */
    private void noteDropped(Tablet first) {
        await(lake.keysOf(first.home().base())).forEach(inventory::linger);
        inventory.under(TableFolders.of(first.definition()).stem()).forEach(inventory::linger);
        for (Tablet tablet : tabletsOf(first)) {
            filesAfter(0, tablet).forEach(file -> inventory.linger(file.key()));
        }
    }

    /** Tablets may be absent while the table is being created or dropped. */
    private List<Tablet> tabletsOf(Tablet first) {
        boolean required = first.home().installedSchemas() > 0 && !first.isDropped();
        var tablets = new ArrayList<Tablet>();
        for (int index = 0; index < first.definition().tablets(); index++) {
            sibling(first.definition(), index, required).ifPresent(tablets::add);
        }
        return tablets;
    }

    /** Nothing, and no further fault, if its shard did not replay. */
    private Optional<Tablet> sibling(TableDefinition table, int index, boolean required) {
        long position = HashSpace.positionOf(table.name(), index);
        for (ShardState state : manifests) {
            if (state.shard().contains(position)) {
                Tablet tablet = state.named(table.name(), index);
                if (tablet != null && tablet.definition().id().equals(table.id())) {
                    return Optional.of(tablet);
                }
                if (required) {
                    faults.add("tablet %d of %s is missing from shard %s", index, table.name(), state.shard());
                }
            }
        }
        return Optional.empty();
    }
}
