package io.tidewater.repair.backup;

import io.tidewater.core.format.backup.Copy;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The copies in a backup that may be used again, and the place for new ones. Thread-safe. */
interface Shelf {
    /** A version of a base table, all of whose objects are in the backup. */
    record Base(long rows, List<Copy> objects) {}

    /** The copy of this object, if the backup has one. */
    Optional<Copy> find(String original, int packBytes);

    Optional<Base> findBase(String metadataKey);

    CompletableFuture<byte[]> read(Copy copy);

    CompletableFuture<Copy> add(String original, int packBytes, byte[] bytes);

    /**
     * Puts sound bytes in the place of an object's damaged or missing copy, if there was one, since earlier runs still name it. Nothing
     * later relies on that key, whose deletion may be on its way. To be called before the object is {@linkplain #add added}.
     */
    CompletableFuture<Void> repairEarlierCopy(String original, int packBytes, byte[] bytes);

    /** Told of each small object that lists others, since it is read again whenever its table changes. */
    default void remember(Copy listing, byte[] bytes) {}
}
