package io.tidewater.core.log;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.LogFolder;
import io.tidewater.store.ObjectStore;
import java.util.concurrent.CompletableFuture;

/** Finds the snapshots of a later owner. An owner stores none beyond its own log's end, so any that lies there is another's. */
public final class LaterOwner {
    private LaterOwner() {}

    /** Fails as {@link BrokenLog} if the folder has a snapshot or a marker beyond {@code end}. */
    public static CompletableFuture<Void> requireNone(ObjectStore store, LogFolder folder, long end) {
        return store.peekAfter(folder.snapshots(), folder.snapshotsAfter(end))
                .thenAccept(later -> later.ifPresent(key -> requireOwn(key, end)));
    }

    /** Throws {@link BrokenLog} if the snapshot with this key lies beyond {@code end}. */
    public static void requireOwn(String snapshot, long end) {
        if (Keys.numberIn(snapshot) > end) {
            throw new BrokenLog(ErrorCode.MOVED, "a later owner has stored " + snapshot);
        }
    }
}
