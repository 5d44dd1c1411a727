package io.tidewater.repair.restore;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.Projections;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.table.Generation;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.backup.Loss;
import io.tidewater.core.format.backup.Provenance;
import io.tidewater.core.format.record.SavedNamespace;
import io.tidewater.core.pack.CheckedRange;
import io.tidewater.core.pack.UnmergedRows;
import io.tidewater.core.port.BaseCopier;
import io.tidewater.lake.maintenance.ChosenRows;
import io.tidewater.lake.object.LakeStore;
import io.tidewater.parquet.ParquetReader;
import io.tidewater.repair.copy.Source;
import io.tidewater.repair.copy.TableImage;
import io.tidewater.repair.copy.TabletImage;
import io.tidewater.repair.copy.Unreadable;
import io.tidewater.repair.copy.Workshop;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One table of a source, as rows, for bringing it into a cluster that runs. Its methods block. */
public final class OneTable {
    private static final long HANDFUL_BYTES = 32 << 20;

    private final Provenance source;
    private final TableImage image;
    private final Source.Batch batch;
    private final Workshop shop;

    private OneTable(Provenance source, TableImage image, Source.Batch batch, Workshop shop) {
        this.source = source;
        this.image = image;
        this.batch = batch;
        this.shop = shop;
    }

    /**
     * Gives the table to {@code reader}, on a thread that may block, and again if a running cluster or a later backup replaces one of its
     * objects before that is read. Without a table of that name it takes the last that was dropped. It fails if the source lacks any part of it.
     * Once it has begun with a table, it takes no other of that name.
     */
    public static <T> CompletableFuture<T> read(
            Source source, TableName name, Workshop shop, Function<OneTable, T> reader) {
        return read(source, new Wanted(name), shop, reader);
    }

    private static <T> CompletableFuture<T> read(
            Source source, Wanted wanted, Workshop shop, Function<OneTable, T> reader) {
        return search(source, source, 1, wanted, shop, reader)
                .exceptionallyCompose(failure ->
                        TidewaterException.from(failure).code() != ErrorCode.CORRUPT
                                ? Futures.failed(failure)
                                : source.successor()
                                        .thenCompose(
                                                later -> later.map(successor -> read(successor, wanted, shop, reader))
                                                        .orElseGet(() -> Futures.failed(failure))));
    }

    /** Looks in one part of the source, and then among its dropped tables, from the {@code nth} last on. */
    private static <T> CompletableFuture<T> search(
            Source source, Source part, int nth, Wanted wanted, Workshop shop, Function<OneTable, T> reader) {
        var search = new Search<>(part.provenance(), wanted, shop, reader);
        return part.copyTo(search)
                .thenCompose(_ -> search.foundNothing()
                        ? source.dropped(wanted.name, nth)
                        : Futures.completed(Optional.<Source>empty()))
                .thenCompose(dropped -> dropped.map(former -> search(source, former, nth + 1, wanted, shop, reader))
                        .orElseGet(() -> Futures.completed(search.outcome())));
    }

    public Provenance source() {
        return source;
    }

    public TableImage image() {
        return image;
    }

    /**
     * Every row, in the current schema. The unmerged are fetched first, since a running cluster soon deletes their packs. A table with a
     * primary key gives its base table's standing rows and markers, and then all later rows in the order of its log (rule K2).
     */
    public void forEachBatch(Consumer<RowBatch> take) {
        TableDefinition table = image.definition();
        var last = new ArrayList<Runnable>();
        for (TabletImage tablet : image.tablets()) {
            for (Generation generation : tablet.generations()) {
                List<CheckedRange> ranges = Futures.await(LakeStore.inTurns(generation.packed(), this::fetch));
                Runnable give = () -> UnmergedRows.batches(
                                table, generation, ranges, shop.lake().blocks())
                        .forEachRemaining(take);
                if (table.primaryKey() == null) {
                    give.run();
                } else {
                    last.add(give);
                }
            }
        }
        for (List<BaseCopier.File> files : inHandfuls(dataFiles())) {
            CompletableFuture<List<Optional<BitSet>>> standing = LakeStore.inTurns(files, this::fetchStanding);
            List<byte[]> contents =
                    Futures.await(LakeStore.inTurns(files, file -> batch.fetchChecked(file.key(), shop)));
            for (int i = 0; i < files.size(); i++) {
                var chosen = new ChosenRows(Futures.await(standing).get(i).orElse(null));
                ParquetReader.ofDataFile(files.get(i).key(), files.get(i).rows(), contents.get(i))
                        .batches(table.schema(), contents.get(i))
                        .forEachRemaining(stored -> Projections.inSlices(chosen.among(stored), table.schema())
                                .forEachRemaining(take));
            }
        }
        last.forEach(Runnable::run);
    }

    /** Nothing if all of the file's rows stand. */
    private CompletableFuture<Optional<BitSet>> fetchStanding(BaseCopier.File file) {
        BaseCopier.File deletes = file.deletes();
        return deletes == null
                ? Futures.completed(Optional.empty())
                : batch.fetchChecked(deletes.key(), shop)
                        .thenApply(bytes -> Optional.of(shop.bases().standingIn(file, bytes)));
    }

    private List<BaseCopier.File> dataFiles() {
        var files = new ArrayList<BaseCopier.File>();
        if (image.hasBase()) {
            files.addAll(Futures.await(
                            shop.bases().outline(image.base().metadataKey(), key -> batch.fetchChecked(key, shop)))
                    .files());
        }
        image.mergedFiles().forEach(file -> files.add(new BaseCopier.File(file.key(), file.rows(), file.sizeBytes())));
        return files;
    }

    /** Small files are fetched side by side, and a large one alone. */
    private static List<List<BaseCopier.File>> inHandfuls(List<BaseCopier.File> files) {
        var handfuls = new ArrayList<List<BaseCopier.File>>();
        long bytes = 0;
        for (BaseCopier.File file : files) {
            bytes += file.sizeBytes();
            if (handfuls.isEmpty() || bytes > HANDFUL_BYTES) {
                handfuls.add(new ArrayList<>());
                bytes = file.sizeBytes();
            }
            handfuls.getLast().add(file);
        }
        return handfuls;
    }

    private CompletableFuture<CheckedRange> fetch(Generation.PackRange range) {
        return Unreadable.ifDamaged(
                range.key(),
                batch.fetchRange(range.key(), range.offset(), range.length())
                        .thenApplyAsync(bytes -> new CheckedRange(range.key(), bytes), shop.background()));
    }

    /** Any table of a name, until the reading of one has begun. */
    private static final class Wanted {
        final TableName name;
        volatile @Nullable String id;

        Wanted(TableName name) {
            this.name = name;
        }

        boolean matches(TableImage table) {
            return table.name().equals(name)
                    && (id == null || table.definition().id().equals(id));
        }
    }

    private static final class Search<T> implements Source.Sink {
        private final Provenance source;
        private final Wanted wanted;
        private final TableName name;
        private final Workshop shop;
        private final Function<OneTable, T> reader;
        private final Set<Loss> losses = ConcurrentHashMap.newKeySet();
        private volatile @Nullable T result;
        private volatile boolean isHalfRestored;

        Search(Provenance source, Wanted wanted, Workshop shop, Function<OneTable, T> reader) {
            this.source = source;
            this.wanted = wanted;
            this.name = wanted.name;
            this.shop = shop;
            this.reader = reader;
        }

        @Override
        public CompletableFuture<Void> copy(Source.Batch batch) {
            return batch.tables().stream()
                    .filter(wanted::matches)
                    .findFirst()
                    .map(table -> CompletableFuture.runAsync(() -> read(table, batch), Thread::startVirtualThread))
                    .orElseGet(Futures::done);
        }

        private void read(TableImage table, Source.Batch batch) {
            if (!table.flaws().isEmpty()) {
                throw notWhole(table.flaws().getFirst());
            }
            if (table.isHalfRestored()) {
                isHalfRestored = true;
                return;
            }
            wanted.id = table.definition().id();
            try {
                result = reader.apply(new OneTable(source, table, batch, shop));
            } catch (RuntimeException failure) {
                Unreadable object = Unreadable.from(failure);
                if (batch.isLost(name, object.key())) {
                    throw notWhole(String.valueOf(object.getMessage()));
                }
            }
        }

        @Override
        public void keep(Collection<SavedNamespace> namespaces) {
            // The running cluster has its own.
        }

        @Override
        public void lose(Loss loss) {
            losses.add(loss);
        }

        boolean foundNothing() {
            return result == null && losses.isEmpty();
        }

        T outcome() {
            T found = result;
            for (Loss loss : losses) {
                if (loss.tables().contains(name)
                        || (found == null && loss.tables().isEmpty())) {
                    throw notWhole(loss.what());
                }
            }
            if (found == null && isHalfRestored) {
                throw new TidewaterException(
                        ErrorCode.BAD_REQUEST, "the source's " + name + " is itself a restore that had not finished");
            }
            if (found == null) {
                throw new TidewaterException(
                        ErrorCode.NO_SUCH_TABLE,
                        "the source has no table \"" + name + "\""
                                + (wanted.id == null ? "" : " any more that is the one with which this restore began"));
            }
            return found;
        }

        private TidewaterException notWhole(String why) {
            return new TidewaterException(
                    ErrorCode.CORRUPT,
                    "the source does not hold all of " + name + ": " + why
                            + ". To save what is left, restore the whole source to a new prefix with --yes, and take the table from there");
        }
    }
}
