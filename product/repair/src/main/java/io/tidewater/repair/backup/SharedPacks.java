package io.tidewater.repair.backup;

import io.tidewater.api.table.Generation;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.backup.Copy;
import io.tidewater.core.format.backup.IndexPart;
import io.tidewater.core.pack.CheckedRange;
import io.tidewater.repair.copy.LoggedPacks;
import io.tidewater.repair.copy.TableImage;
import io.tidewater.repair.copy.Unreadable;
import io.tidewater.repair.copy.Workshop;
import io.tidewater.store.ObjectStore;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** A pack is shared, so one that stayed whole for some tables' sake would keep rows that others have erased. */
final class SharedPacks {
    private final ObjectStore backup;
    private final Stock stock;
    private final Workshop shop;
    private final Map<Generation.PackRange, Generation.PackRange> moves = new ConcurrentHashMap<>();

    private SharedPacks(ObjectStore backup, Stock stock, Workshop shop) {
        this.backup = backup;
        this.stock = stock;
        this.shop = shop;
    }

    /** The same tables, in packs that hold nothing else. Fails as {@link Unreadable}, with the key of a copy. */
    static CompletableFuture<IndexPart> withoutOthersRows(
            IndexPart part, ObjectStore backup, Stock stock, Workshop shop) {
        var packs = new SharedPacks(backup, stock, shop);
        Map<String, List<Generation.PackRange>> ranges = part.tables().stream()
                .flatMap(table -> Index.imageOf(table).ranges().stream())
                .collect(Collectors.groupingBy(Generation.PackRange::key));
        return Futures.all(part.packs().stream()
                        .map(pack -> packs.cut(pack, ranges.getOrDefault(pack.original(), List.of())))
                        .toList())
                .thenApply(copies ->
                        new IndexPart(part.tables().stream().map(packs::moved).toList(), copies, List.of()));
    }

    private CompletableFuture<Copy> cut(Copy pack, List<Generation.PackRange> ranges) {
        int size = ranges.stream().mapToInt(Generation.PackRange::length).sum();
        if (size == pack.packBytes()) {
            return Futures.completed(pack);
        }
        return shop.transfer(
                pack.packBytes() + size,
                () -> Unreadable.ifDamaged(
                                pack.key(),
                                backup.get(pack.key())
                                        .thenApplyAsync(bytes -> join(pack, bytes, ranges), shop.background()))
                        .thenCompose(bytes -> {
                            String key = keyOf(pack, bytes);
                            long offset = 0;
                            for (Generation.PackRange range : ranges) {
                                moves.put(range, new Generation.PackRange(key, offset, range.length()));
                                offset += range.length();
                            }
                            return stock.add(key, size, bytes);
                        }));
    }

    /** Equal rows from two packs must not share a range, which a restore gives to only one shard. */
    private static String keyOf(Copy pack, byte[] cut) {
        return LoggedPacks.keyOf((pack.original() + LoggedPacks.keyOf(cut)).getBytes(StandardCharsets.UTF_8));
    }

    private static byte[] join(Copy pack, byte[] bytes, List<Generation.PackRange> ranges) {
        if (bytes.length != pack.packBytes()) {
            throw new Unreadable(pack.key(), "object " + pack.key() + " has " + bytes.length + " bytes");
        }
        var joined = new ByteArrayOutputStream();
        ranges.forEach(range -> joined.write(bytes, (int) range.offset(), range.length()));
        byte[] own = joined.toByteArray();
        var _ = new CheckedRange(pack.key(), own);
        return own;
    }

    private IndexPart.IndexedTable moved(IndexPart.IndexedTable table) {
        TableImage image = Index.imageOf(table)
                .withTablets(tablet -> tablet.withGenerations(
                        tablet.generations().stream().map(this::moved).toList()));
        return Index.entryOf(image, new Shelf.Base(table.baseRows(), table.baseObjects()), table.mergedFiles());
    }

    private Generation moved(Generation old) {
        List<Generation.PackRange> ranges = old.packed().stream()
                .map(range -> moves.getOrDefault(range, range))
                .toList();
        return new Generation(old.number(), old.rows(), old.bytes(), old.openedAtMillis(), ranges, List.of());
    }
}
