package io.tidewater.repair.restore;

import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.DataFile;
import io.tidewater.api.table.Generation;
import io.tidewater.api.table.Merge;
import io.tidewater.api.table.Partitioning;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.table.Timeline;
import io.tidewater.api.text.Words;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.Levels;
import io.tidewater.core.format.TableFolders;
import io.tidewater.core.format.UploadKey;
import io.tidewater.core.format.record.FileList;
import io.tidewater.core.format.record.StagedBatch;
import io.tidewater.core.format.snapshot.SavedTransaction;
import io.tidewater.core.pack.CheckedRange;
import io.tidewater.core.pack.UnmergedRows;
import io.tidewater.core.port.BaseCopier;
import io.tidewater.lake.object.LakeStore;
import io.tidewater.repair.copy.Source;
import io.tidewater.repair.copy.TableImage;
import io.tidewater.repair.copy.TabletImage;
import io.tidewater.repair.copy.Unreadable;
import io.tidewater.repair.copy.Workshop;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/**
 * Copies one table into the new cluster, and keeps all that it can of one that has lost objects. It fails as {@link
 * Unreadable} if an object has only been replaced. Used once.
 */
final class TableMove implements BaseCopier.Target {
    /**
     * @param image with its new id and keys
     * @param keys of every object that it uses
     * @param packs their sizes
     */
    record Moved(TableImage image, long rows, Set<String> keys, Map<String, Integer> packs) {}

    private final Source.Batch batch;
    private final Repacker repacker;
    private final NewCluster cluster;
    private final Workshop shop;
    private final TableName name;
    private final String uploads;
    private final Set<String> keys = ConcurrentHashMap.newKeySet();
    private final Map<String, Integer> packs = new ConcurrentHashMap<>();
    private final LongAdder baseRows = new LongAdder();
    private final Set<String> lostFromBase = new ConcurrentSkipListSet<>();

    private TableMove(TableImage table, Source.Batch batch, Repacker repacker, NewCluster cluster, Workshop shop) {
        this.batch = batch;
        this.repacker = repacker;
        this.cluster = cluster;
        this.shop = shop;
        this.name = table.name();
        this.uploads = cluster.uploadsOf(cluster.renew(table.definition()));
    }

    static CompletableFuture<Moved> of(
            TableImage table, Source.Batch batch, Repacker repacker, NewCluster cluster, Workshop shop) {
        return new TableMove(table, batch, repacker, cluster, shop).move(table);
    }

    private CompletableFuture<Moved> move(TableImage source) {
        Timeline branched = source.base().timeline().restoredFrom(source.definition());
        var old = new TableImage(source.definition(), source.base().on(branched), source.tablets());
        return moveBase(old)
                .exceptionallyCompose(failure -> fallBack(old, lost(failure)).thenCompose(this::moveBase))
                .thenCompose(table -> Futures.all(table.tablets().stream()
                                .map(tablet -> moveTablet(table.definition(), tablet))
                                .toList())
                        .thenApply(tablets -> new TableImage(table.definition(), table.base(), tablets)))
                .thenApply(table -> new Moved(table, baseRows.sum() + table.rowsOutsideBase(), keys, packs));
    }

    private CompletableFuture<TableImage> moveBase(TableImage old) {
        TableDefinition table = cluster.renew(old.definition());
        CompletableFuture<BaseTable> base = old.hasBase()
                ? shop.bases().relocate(old.base(), this::fetch, table, this)
                : shop.lake()
                        .create(
                                table,
                                NewCluster.prefixFor(uploads, old.base().metadataKey()),
                                cluster.createdAtMillis())
                        .thenCompose(version -> Futures.all(version.uploads().stream()
                                        .map(upload -> store(upload.key(), upload.bytes()))
                                        .toList())
                                .thenApply(_ -> version.base().on(old.base().timeline())));
        return base.thenApply(moved -> {
            var image = new TableImage(table, moved, old.tablets());
            for (String flaw : lostFromBase) {
                image = image.withTablets(tablet -> tablet.lacking(flaw));
            }
            return image;
        });
    }

    private CompletableFuture<byte[]> fetch(String key) {
        return shop.transfer(0, () -> batch.fetchChecked(key, shop));
    }

    /** The object that is gone for good. Throws any other failure. */
    private Unreadable lost(Throwable failure) {
        Unreadable object = Unreadable.from(failure);
        if (!batch.isLost(name, object.key())) {
            throw object;
        }
        return object;
    }

    /**
     * The table on the newest whole version in its folders, as when their bucket is from another instant than its home's.
     * Even one that was never committed holds only sealed generations and staged commits, each whole.
     */
    private CompletableFuture<TableImage> fallBack(TableImage old, Unreadable cause) {
        return batch.listFolders(old.definition())
                .thenCompose(listed -> newestWhole(
                        listed.stream()
                                .filter(shop.bases()::isVersion)
                                .flatMap(key -> UploadKey.of(key).map(upload -> Map.entry(upload, key)).stream())
                                .sorted(Map.Entry.<UploadKey, String>comparingByKey(
                                                Comparator.comparingLong(UploadKey::epoch)
                                                        .thenComparingLong(UploadKey::number))
                                        .reversed())
                                .map(Map.Entry::getValue)
                                .iterator(),
                        Set.copyOf(listed)))
                .thenApply(found -> on(old, found, cause));
    }

    private CompletableFuture<Optional<BaseCopier.Outline>> newestWhole(Iterator<String> versions, Set<String> listed) {
        if (!versions.hasNext()) {
            return Futures.completed(Optional.empty());
        }
        return shop.bases()
                .outline(versions.next(), this::fetch)
                .thenApply(outline -> Optional.of(outline)
                        .filter(_ -> outline.allFiles().stream()
                                .map(BaseCopier.File::key)
                                .allMatch(key -> listed.contains(key) || !key.startsWith(TableFolders.ALL))))
                .exceptionally(failure -> {
                    var _ = Unreadable.from(failure);
                    return Optional.empty();
                })
                .thenCompose(found -> found.isPresent() ? Futures.completed(found) : newestWhole(versions, listed));
    }

    private static TableImage on(TableImage old, Optional<BaseCopier.Outline> version, Unreadable cause) {
        TableDefinition table = old.definition();
        List<Schema> schemas = version.map(BaseCopier.Outline::schemas).orElse(List.of());
        for (Schema later :
                schemas.subList(Math.min(schemas.size(), table.schemas().size()), schemas.size())) {
            int id = table.schemaId() + 1;
            Optional<Partitioning> begun = version.orElseThrow().partitionings().stream()
                    .filter(each -> each.schemaId() == id)
                    .findAny();
            table = begun.isPresent() ? table.partitionedBy(begun.get().terms()) : table.withSchema(later);
        }
        Map<Integer, Long> held = version.map(BaseCopier.Outline::generations).orElse(Map.of());
        BaseTable base = version.map(BaseCopier.Outline::base)
                .orElseGet(() -> new BaseTable(old.base().metadataKey(), null, null, false));
        TableImage fitted = new TableImage(
                        table, base.on(timelineOf(version, old.base().timeline())), old.tablets())
                .withTablets(tablet -> withoutTrustInCommits(tablet.fittedTo(
                        held.getOrDefault(tablet.index(), 0L), old.definition().tablets())));
        // Staged rows are of no generation, so only the sequence shows that they are gone.
        if (fitted.flaws().equals(old.flaws())
                && fitted.base().timeline().sequence() < old.base().timeline().sequence()) {
            fitted = fitted.withTablets(tablet -> tablet.withFlaw("the base table lacks the rows of a staged commit"));
        }
        if (old.base().purgeAtMillis() != null) {
            fitted =
                    fitted.withTablets(tablet -> tablet.withFlaw("the base table may hold rows that had been removed"));
        }
        String cost = costOfFallingBack(old, fitted.base().timeline(), cause);
        return fitted.withTablets(tablet -> tablet.withFlaw(cost));
    }

    private static String costOfFallingBack(TableImage old, Timeline kept, Unreadable cause) {
        long parts = old.staged().stream().map(StagedBatch::part).distinct().count();
        String positions = kept.ended().reversed().stream()
                .map(Timeline.Span::last)
                .filter(last -> last.number() > 0)
                .findFirst()
                .map(last -> "positions after " + last)
                .orElse("its positions");
        return cause.getMessage() + ", so the base table is another version, "
                + (parts == 0 ? "" : "which does without " + Words.counted(parts, "staged part") + ", ") + "and "
                + positions + " get bad_position";
    }

    /** Another version may lack a staged commit, or hold the parts of one that was refused. */
    private static TabletImage withoutTrustInCommits(TabletImage tablet) {
        TabletImage bare = tablet.withParts(List.of(), List.of());
        return tablet.transactions().stream().allMatch(SavedTransaction::stopped)
                ? bare
                : bare.withTransactions(SavedTransaction::asStopped)
                        .withFlaw(
                                "the base table is another version than its home named, so its transactions' cursors may not match its rows");
    }

    /** The version that was found may be a rival of the one that was committed, so only positions before it are kept. */
    private static Timeline timelineOf(Optional<BaseCopier.Outline> found, Timeline known) {
        long sequence = found.map(BaseCopier.Outline::sequence).orElse(0L);
        long shared = found.flatMap(BaseCopier.Outline::position).stream()
                .flatMap(position -> known.ended().stream()
                        .filter(span -> span.id() == position.timeline())
                        .map(span -> Math.min(span.through(), span.sequenceOf(position) - 1)))
                .reduce(0L, Math::max);
        return known.cutAt(shared).at(sequence);
    }

    @Override
    public String keyFor(String originalKey) {
        return NewCluster.keyFor(uploads, originalKey);
    }

    @Override
    public String locationOf(String key) {
        return cluster.store().locationOf(key);
    }

    @Override
    public CompletableFuture<Void> store(String key, byte[] bytes) {
        keys.add(key);
        return shop.transfer(bytes.length, () -> cluster.put(key, bytes));
    }

    @Override
    public CompletableFuture<Boolean> copy(BaseCopier.File file) {
        return copyFile(file.key(), file.sizeBytes()).handle((_, failure) -> {
            if (failure == null) {
                baseRows.add(file.visibleRows());
            } else {
                doWithout(file.visibleRows(), failure);
            }
            return failure == null;
        });
    }

    @Override
    public void doWithout(long rows, Throwable failure) {
        lostFromBase.add(wentWith(rows, failure));
    }

    private String wentWith(long rows, Throwable failure) {
        return lost(failure).getMessage() + ", which held " + Words.counted(rows, "row");
    }

    private CompletableFuture<Void> copyFile(String original, long sizeBytes) {
        String key = keyFor(original);
        return (cluster.has(key)
                        ? Futures.done()
                        : shop.transfer(
                                sizeBytes,
                                () -> batch.fetchChecked(original, shop).thenCompose(bytes -> cluster.put(key, bytes))))
                .thenRun(() -> keys.add(key));
    }

    private CompletableFuture<TabletImage> moveTablet(TableDefinition table, TabletImage old) {
        var flaws = new ConcurrentSkipListSet<String>();
        var partsLeftOut = new ConcurrentSkipListSet<String>();
        return LakeStore.inTurns(old.merges(), merge -> moveMerge(merge, flaws))
                .thenCombine(
                        Futures.all(old.generations().stream()
                                .map(generation -> moveGeneration(table, generation, flaws))
                                .toList()),
                        (merges, generations) -> {
                            TabletImage moved = old.withMerges(merges).withGenerations(generations);
                            for (String flaw : flaws) {
                                moved = moved.lacking(flaw);
                            }
                            return moved;
                        })
                .thenCombine(
                        LakeStore.inTurns(old.staged(), staged -> moveStaged(staged, partsLeftOut)),
                        (moved, staged) -> {
                            TabletImage kept = moved.withStaged(
                                    staged.stream().flatMap(Optional::stream).toList());
                            for (String flaw : partsLeftOut) {
                                kept = kept.withFlaw(flaw);
                            }
                            return kept;
                        });
    }

    /** A batch that has lost an object is left out. None of its rows was committed, and a commit that names it fails. */
    private CompletableFuture<Optional<StagedBatch>> moveStaged(StagedBatch old, Set<String> flaws) {
        String listKey = keyFor(old.listKey());
        return batch.fetchFiles(old, shop)
                .thenCompose(files -> LakeStore.inTurns(files, this::moveFile).whenComplete((_, failure) -> {
                    if (failure != null) {
                        files.forEach(file -> keys.remove(keyFor(file.key())));
                    }
                }))
                .thenCompose(files -> store(listKey, FileList.encode(files, Levels.LOWEST)))
                .handle((_, failure) -> {
                    if (failure != null) {
                        flaws.add("the staged part " + old.part() + " cannot be committed, since "
                                + lost(failure).getMessage());
                        return Optional.empty();
                    }
                    // Its wait for a commit begins again, however old the backup is.
                    return Optional.of(new StagedBatch(
                            old.part(),
                            old.index(),
                            old.token(),
                            listKey,
                            old.rows(),
                            cluster.nowMillis(),
                            old.digest(),
                            old.stamp(),
                            old.place()));
                });
    }

    private CompletableFuture<DataFile> moveFile(DataFile file) {
        return copyFile(file.key(), file.sizeBytes())
                .thenApply(_ -> new DataFile(keyFor(file.key()), file.rows(), file.sizeBytes(), file.details()));
    }

    private CompletableFuture<Merge> moveMerge(Merge merge, Set<String> flaws) {
        return LakeStore.inTurns(
                        merge.files(),
                        file -> moveFile(file).handle((moved, failure) -> {
                            if (failure != null) {
                                flaws.add(wentWith(file.rows(), failure));
                                return Stream.<DataFile>empty();
                            }
                            return Stream.of(moved);
                        }))
                .thenApply(files -> new Merge(
                        merge.tablet(),
                        merge.from(),
                        merge.to(),
                        files.stream().flatMap(kept -> kept).toList()));
    }

    private CompletableFuture<Generation> moveGeneration(TableDefinition table, Generation old, Set<String> flaws) {
        var causes = new ConcurrentSkipListSet<String>();
        return Futures.all(old.packed().stream()
                        .map(range -> repacker.moveOf(range)
                                .thenApply(moved -> {
                                    keys.add(moved.range().key());
                                    packs.put(moved.range().key(), moved.packBytes());
                                    return Optional.of(moved.range());
                                })
                                .exceptionally(failure -> {
                                    causes.add(String.valueOf(lost(failure).getMessage()));
                                    return Optional.empty();
                                }))
                        .toList())
                .thenCompose(moved -> {
                    List<Generation.PackRange> kept =
                            moved.stream().flatMap(Optional::stream).toList();
                    return (causes.isEmpty() ? Futures.completed(old.rows()) : countRows(table, kept))
                            .thenApply(rows -> {
                                if (!causes.isEmpty()) {
                                    flaws.add(String.join(" and ", causes) + ", which held "
                                            + Words.counted(old.rows() - rows, "row"));
                                }
                                return new Generation(
                                        old.number(), rows, old.bytes(), old.openedAtMillis(), kept, List.of());
                            });
                });
    }

    private CompletableFuture<Long> countRows(TableDefinition table, List<Generation.PackRange> ranges) {
        return LakeStore.inTurns(
                        ranges,
                        range -> shop.transfer(
                                range.length(),
                                () -> cluster.store()
                                        .getRange(range.key(), range.offset(), range.length())
                                        .thenApplyAsync(
                                                bytes -> UnmergedRows.count(
                                                        table,
                                                        range.key(),
                                                        new CheckedRange(range.key(), bytes),
                                                        shop.lake().blocks()),
                                                shop.background())))
                .thenApply(counts -> counts.stream().mapToLong(Long::longValue).sum());
    }
}
