package io.tidewater.repair.backup;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.backup.Copy;
import io.tidewater.core.format.backup.IndexPart;
import io.tidewater.core.format.record.FileList;
import io.tidewater.core.format.record.StagedBatch;
import io.tidewater.core.pack.CheckedRange;
import io.tidewater.core.port.BaseCopier;
import io.tidewater.lake.object.LakeStore;
import io.tidewater.repair.copy.Source;
import io.tidewater.repair.copy.TableImage;
import io.tidewater.repair.copy.Unreadable;
import io.tidewater.repair.copy.Workshop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * Sees to it that a backup has a sound copy of each object that it needs. An earlier run's copy is read and checked, and the
 * cluster is asked only if there is none or it is damaged. What neither has fails as {@link Unreadable}. Thread-safe.
 */
final class Copier {
    /** @param sizeBytes 0 for a small object whose size is not known */
    private record Wanted(String key, int packBytes, long sizeBytes, BiConsumer<String, byte[]> check) {}

    private record Held(Copy copy, byte[] bytes) {}

    private final Workshop shop;
    private final Shelf shelf;
    private final Trust trust;
    private final Set<Copy> sound = ConcurrentHashMap.newKeySet();

    /** Which copies are used again without being read. */
    enum Trust {
        NONE,
        /** A pack that is not all one table's may have to be cut, and by then a damaged copy can no longer be replaced. */
        ALL_BUT_SHARED_PACKS,
        ALL
    }

    Copier(Workshop shop, Shelf shelf, Trust trust) {
        this.shop = shop;
        this.shelf = shelf;
        this.trust = trust;
    }

    /** Gives the batch's tables, but for those that will come again. Packs are asked for first, since a merged one is kept for only a minute. */
    CompletableFuture<IndexPart> copyAll(Source.Batch batch) {
        for (TableImage table : batch.tables()) {
            if (!table.flaws().isEmpty()) {
                throw damage("in " + table.name() + ", " + table.flaws().getFirst());
            }
        }
        Map<String, CompletableFuture<Copy>> packs = copyPacks(batch);
        return shop.tables()
                .each(batch.tables(), table -> copyUnlessReplaced(table, batch, packs))
                // None may still be on its way when the run takes stock of what to delete.
                .thenCompose(copied -> Futures.allOf(packs.values().toArray(CompletableFuture[]::new))
                        .handle((_, _) ->
                                partOf(copied.stream().flatMap(Optional::stream).toList(), packs)));
    }

    static IndexPart partOf(List<IndexPart.IndexedTable> tables, Map<String, CompletableFuture<Copy>> packs) {
        return Index.partOf(
                tables, key -> Objects.requireNonNull(packs.get(key)).join());
    }

    Map<String, CompletableFuture<Copy>> copyPacks(Source.Batch batch) {
        var largestShares = new LinkedHashMap<String, Long>();
        for (TableImage table : batch.tables()) {
            var shares = new LinkedHashMap<String, Long>();
            table.ranges().forEach(range -> shares.merge(range.key(), (long) range.length(), Long::sum));
            shares.forEach((key, bytes) -> largestShares.merge(key, bytes, Math::max));
        }
        var packs = new LinkedHashMap<String, CompletableFuture<Copy>>();
        largestShares.forEach((key, bytes) -> packs.put(key, copyPack(key, bytes, batch)));
        return packs;
    }

    private CompletableFuture<Optional<IndexPart.IndexedTable>> copyUnlessReplaced(
            TableImage table, Source.Batch batch, Map<String, CompletableFuture<Copy>> packs) {
        return copyTable(table, batch, packs)
                .thenApply(entry -> {
                    shop.countTable();
                    return Optional.of(entry);
                })
                .exceptionally(failure -> {
                    Unreadable object = Unreadable.from(failure);
                    if (batch.isLost(table.name(), object.key())) {
                        throw damage("in " + table.name() + ", " + object.getMessage());
                    }
                    return Optional.empty();
                });
    }

    CompletableFuture<IndexPart.IndexedTable> copyTable(
            TableImage table, Source.Batch batch, Map<String, CompletableFuture<Copy>> packs) {
        CompletableFuture<Shelf.Base> base = copyBase(table, batch);
        CompletableFuture<List<Copy>> merged =
                LakeStore.inTurns(table.mergedFiles(), file -> copyFile(file.key(), file.sizeBytes(), batch));
        CompletableFuture<?> packed = Futures.all(table.ranges().stream()
                .map(range -> Objects.requireNonNull(packs.get(range.key())))
                .toList());
        CompletableFuture<List<List<Copy>>> staged = LakeStore.inTurns(table.staged(), each -> copyStaged(each, batch));
        return Futures.allOf(base, merged, packed, staged).thenApply(_ -> {
            var files = new ArrayList<>(merged.join());
            staged.join().forEach(files::addAll);
            return Index.entryOf(table, base.join(), files);
        });
    }

    TidewaterException damage(String what) {
        var damage = new TidewaterException(
                ErrorCode.CORRUPT, "the cluster is damaged, so the last backup stays as it was: " + what);
        shop.stop(damage);
        return damage;
    }

    private CompletableFuture<Copy> copyPack(String key, long largestShareBytes, Source.Batch batch) {
        int size = batch.sizeOfPack(key);
        return copy(
                new Wanted(key, size, size, (_, bytes) -> checkPack(key, bytes, size)),
                trust == Trust.ALL || (trust != Trust.NONE && largestShareBytes == size),
                batch);
    }

    private static void checkPack(String key, byte[] bytes, int size) {
        if (bytes.length != size) {
            throw new Unreadable(key, "object " + key + " has " + bytes.length + " bytes, but is listed with " + size);
        }
        var _ = new CheckedRange(key, bytes);
    }

    private CompletableFuture<Copy> copyFile(String key, long sizeBytes, Source.Batch batch) {
        return copy(new Wanted(key, 0, sizeBytes, shop.bases()::check), trust != Trust.NONE, batch);
    }

    /** Gives the batch's files and their list. */
    private CompletableFuture<List<Copy>> copyStaged(StagedBatch staged, Source.Batch batch) {
        return read(new Wanted(staged.listKey(), 0, 0, FileList::decode), batch)
                .thenCompose(list -> LakeStore.inTurns(
                                FileList.decode(staged.listKey(), list.bytes),
                                file -> copyFile(file.key(), file.sizeBytes(), batch))
                        .thenApply(files -> Stream.concat(files.stream(), Stream.of(list.copy))
                                .toList()));
    }

    private CompletableFuture<Shelf.Base> copyBase(TableImage table, Source.Batch batch) {
        if (!table.hasBase()) {
            return Futures.completed(new Shelf.Base(0, List.of()));
        }
        String metadataKey = table.base().metadataKey();
        Optional<Shelf.Base> unchanged = shelf.findBase(metadataKey);
        if (trust != Trust.NONE && unchanged.isPresent()) {
            return Futures.completed(unchanged.get());
        }
        var listings = new ConcurrentLinkedQueue<Copy>();
        return shop.bases()
                .outline(
                        metadataKey,
                        key -> read(new Wanted(key, 0, 0, shop.bases()::check), batch)
                                .thenApply(held -> {
                                    listings.add(held.copy);
                                    return held.bytes;
                                }))
                .thenCompose(outline -> LakeStore.inTurns(
                                outline.allFiles(), file -> copyFile(file.key(), file.sizeBytes(), batch))
                        .thenApply(files -> new Shelf.Base(
                                outline.files().stream()
                                        .mapToLong(BaseCopier.File::visibleRows)
                                        .sum(),
                                Stream.concat(listings.stream(), files.stream()).toList())));
    }

    private CompletableFuture<Copy> copy(Wanted object, boolean trusted, Source.Batch batch) {
        return shelf.find(object.key, object.packBytes)
                .filter(copy -> trusted || sound.contains(copy))
                .map(Futures::completed)
                .orElseGet(() -> read(object, batch).thenApply(Held::copy));
    }

    private CompletableFuture<Held> read(Wanted object, Source.Batch batch) {
        return shop.transfer(
                        object.sizeBytes,
                        () -> shelf.find(object.key, object.packBytes)
                                .map(copy -> readOrReplace(copy, object, batch))
                                .orElseGet(() -> add(object, batch)))
                .thenApply(held -> {
                    sound.add(held.copy);
                    if (object.sizeBytes == 0) {
                        shelf.remember(held.copy, held.bytes);
                    }
                    return held;
                });
    }

    private CompletableFuture<Held> readOrReplace(Copy copy, Wanted object, Source.Batch batch) {
        return checked(object, shelf.read(copy))
                .thenApply(bytes -> new Held(copy, bytes))
                .exceptionallyCompose(failure -> {
                    var _ = Unreadable.from(failure);
                    shop.countReplaced();
                    return add(object, batch);
                });
    }

    private CompletableFuture<Held> add(Wanted object, Source.Batch batch) {
        return checked(object, batch.fetch(object.key))
                .thenCompose(bytes -> shelf.repairEarlierCopy(object.key, object.packBytes, bytes)
                        .thenCompose(_ -> shelf.add(object.key, object.packBytes, bytes))
                        .thenApply(copy -> new Held(copy, bytes)));
    }

    private CompletableFuture<byte[]> checked(Wanted object, CompletableFuture<byte[]> reading) {
        return Unreadable.ifDamaged(
                object.key,
                reading.thenApplyAsync(
                        bytes -> {
                            object.check.accept(object.key, bytes);
                            return bytes;
                        },
                        shop.background()));
    }
}
