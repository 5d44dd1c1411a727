package io.tidewater.repair.backup;

import io.tidewater.api.time.Futures;
import io.tidewater.core.format.backup.Copy;
import io.tidewater.core.format.record.FileList;
import io.tidewater.core.format.record.StagedBatch;
import io.tidewater.core.pack.CheckedRange;
import io.tidewater.core.port.BaseCopier;
import io.tidewater.lake.object.LakeStore;
import io.tidewater.repair.copy.Source;
import io.tidewater.repair.copy.TableImage;
import io.tidewater.repair.copy.Unreadable;
import io.tidewater.repair.copy.Workshop;
import io.tidewater.store.ObjectStore;
import java.util.List;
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

    private final ObjectStore backup;
    private final Workshop shop;
    private final Stock stock;
    private final boolean trustsCopies;
    private final Set<Copy> sound = ConcurrentHashMap.newKeySet();

    Copier(ObjectStore backup, Workshop shop, Stock stock, boolean trustsCopies) {
        this.backup = backup;
        this.shop = shop;
        this.stock = stock;
        this.trustsCopies = trustsCopies;
    }

    /** A pack that is only partly in use will be read to be cut, so its copy is never trusted. */
    CompletableFuture<Copy> copyPack(String key, long bytesInUse, Source.Batch batch) {
        int size = batch.sizeOfPack(key);
        return copy(
                new Wanted(key, size, size, (_, bytes) -> checkPack(key, bytes, size)),
                trustsCopies && bytesInUse == size,
                batch);
    }

    private static void checkPack(String key, byte[] bytes, int size) {
        if (bytes.length != size) {
            throw new Unreadable(key, "object " + key + " has " + bytes.length + " bytes, but is listed with " + size);
        }
        var _ = new CheckedRange(key, bytes);
    }

    CompletableFuture<Copy> copyFile(String key, long sizeBytes, Source.Batch batch) {
        return copy(new Wanted(key, 0, sizeBytes, shop.bases()::check), trustsCopies, batch);
    }

    /** Gives the batch's files and their list. */
    CompletableFuture<List<Copy>> copyStaged(StagedBatch staged, Source.Batch batch) {
        return read(new Wanted(staged.listKey(), 0, 0, FileList::decode), batch)
                .thenCompose(list -> LakeStore.inTurns(
                                FileList.decode(staged.listKey(), list.bytes),
                                file -> copyFile(file.key(), file.sizeBytes(), batch))
                        .thenApply(files -> Stream.concat(files.stream(), Stream.of(list.copy))
                                .toList()));
    }

    CompletableFuture<Stock.Base> copyBase(TableImage table, Source.Batch batch) {
        if (!table.hasBase()) {
            return Futures.completed(new Stock.Base(0, List.of()));
        }
        String metadataKey = table.base().metadataKey();
        Optional<Stock.Base> unchanged = stock.findBase(metadataKey);
        if (trustsCopies && unchanged.isPresent()) {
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
                        .thenApply(files -> new Stock.Base(
                                outline.files().stream()
                                        .mapToLong(BaseCopier.File::visibleRows)
                                        .sum(),
                                Stream.concat(listings.stream(), files.stream()).toList())));
    }

    private CompletableFuture<Copy> copy(Wanted object, boolean trusted, Source.Batch batch) {
        return stock.find(object.key, object.packBytes)
                .filter(copy -> trusted || sound.contains(copy))
                .map(Futures::completed)
                .orElseGet(() -> read(object, batch).thenApply(Held::copy));
    }

    private CompletableFuture<Held> read(Wanted object, Source.Batch batch) {
        return shop.transfer(
                        object.sizeBytes,
                        () -> stock.find(object.key, object.packBytes)
                                .map(copy -> readOrReplace(copy, object, batch))
                                .orElseGet(() -> add(object, batch)))
                .thenApply(held -> {
                    sound.add(held.copy);
                    return held;
                });
    }

    private CompletableFuture<Held> readOrReplace(Copy copy, Wanted object, Source.Batch batch) {
        return checked(object, backup.get(copy.key()))
                .thenApply(bytes -> new Held(copy, bytes))
                .exceptionallyCompose(failure -> {
                    var _ = Unreadable.from(failure);
                    shop.countReplaced();
                    return add(object, batch);
                });
    }

    private CompletableFuture<Held> add(Wanted object, Source.Batch batch) {
        return checked(object, batch.fetch(object.key))
                .thenCompose(bytes -> stock.repairEarlierCopy(object.key, object.packBytes, bytes)
                        .thenCompose(_ -> stock.add(object.key, object.packBytes, bytes))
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
