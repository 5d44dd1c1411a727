package io.tidewater.repair.backup;

import io.tidewater.api.time.Futures;
import io.tidewater.core.format.backup.Copy;
import io.tidewater.core.format.backup.IndexPart;
import io.tidewater.repair.copy.Workshop;
import io.tidewater.store.ObjectStore;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The copies that a follower may use until it begins its next run: those that the backup named when it began the last, and those that it
 * has made since. That run deletes none of them. Thread-safe.
 */
final class FollowersShelf {
    private final ObjectStore backup;
    private final long tag;
    private final long listingBytes;
    private final Map<String, Copy> usable = new ConcurrentHashMap<>();

    /** Each table's, by the key of its metadata. */
    private final Map<String, Shelf.Base> bases = new ConcurrentHashMap<>();

    /** Those that were used last, so that a table's new version costs no request for its old manifests. */
    private final LinkedHashMap<Copy, byte[]> listings = new LinkedHashMap<>(16, 0.75f, true);

    private long heldBytes;

    /**
     * @param tag the run in the keys of new copies
     * @param missing copies that the backup's store has lost
     */
    FollowersShelf(ObjectStore backup, long tag, IndexPart named, Set<Copy> missing, long listingBytes) {
        this.backup = backup;
        this.tag = tag;
        this.listingBytes = listingBytes;
        named.copies().filter(copy -> !missing.contains(copy)).forEach(copy -> usable.put(copy.original(), copy));
        named.tables().stream()
                .filter(table -> table.baseObjects().stream().noneMatch(missing::contains))
                .forEach(table -> noteBase(null, table));
    }

    long tag() {
        return tag;
    }

    int size() {
        return usable.size();
    }

    void noteBase(IndexPart.@Nullable IndexedTable last, IndexPart.IndexedTable table) {
        if (last != null) {
            bases.remove(last.base().metadataKey());
        }
        bases.put(table.base().metadataKey(), new Shelf.Base(table.baseRows(), table.baseObjects()));
    }

    private synchronized byte @Nullable [] recall(Copy listing) {
        return listings.get(listing);
    }

    private synchronized void keep(Copy listing, byte[] bytes) {
        heldBytes += listings.put(listing, bytes) == null ? bytes.length : 0;
        while (heldBytes > listingBytes) {
            heldBytes -= listings.pollFirstEntry().getValue().length;
        }
    }

    /** For one reading of the cluster. */
    Shelf in(Workshop shop) {
        return new Shelf() {
            @Override
            public Optional<Copy> find(String original, int packBytes) {
                return Optional.ofNullable(usable.get(original)).filter(copy -> copy.packBytes() == packBytes);
            }

            @Override
            public Optional<Base> findBase(String metadataKey) {
                return Optional.ofNullable(bases.get(metadataKey));
            }

            @Override
            public CompletableFuture<byte[]> read(Copy copy) {
                byte[] held = recall(copy);
                return held != null ? Futures.completed(held) : backup.get(copy.key());
            }

            @Override
            public CompletableFuture<Copy> add(String original, int packBytes, byte[] bytes) {
                var copy = new Copy(original, tag, packBytes);
                return shop.upload(backup, copy.key(), bytes).thenApply(_ -> {
                    usable.put(original, copy);
                    return copy;
                });
            }

            @Override
            public CompletableFuture<Void> repairEarlierCopy(String original, int packBytes, byte[] bytes) {
                return find(original, packBytes)
                        .map(copy -> shop.upload(backup, copy.key(), bytes))
                        .orElseGet(Futures::done);
            }

            @Override
            public void remember(Copy listing, byte[] bytes) {
                keep(listing, bytes);
            }
        };
    }
}
