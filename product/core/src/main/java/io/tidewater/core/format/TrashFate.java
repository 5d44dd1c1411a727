package io.tidewater.core.format;

import io.tidewater.store.ObjectStore;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Whether a trash list deletes what it names. A deletion that has been sent cannot be called back, and may land at any time.
 * So a node that is about to empty a list, and {@code accept-loss} that needs its objects again, race to store this.
 *
 * @param spared true if {@code accept-loss} won. The object then stays for ever, since the list may land again
 */
public record TrashFate(boolean spared) {
    public static final TrashFate EMPTIED = new TrashFate(false);
    public static final TrashFate SPARED = new TrashFate(true);

    /** Gives whether this is the list's fate, which it becomes unless the list has one. */
    public CompletableFuture<Boolean> settle(ObjectStore store, String list) {
        String key = TrashKey.fateOf(list);
        return store.create(key, Envelope.TRASH_FATE.write(this))
                .thenApply(rival -> rival.map(bytes -> equals(read(key, bytes))).orElse(true));
    }

    public static CompletableFuture<Optional<TrashFate>> find(ObjectStore store, String list) {
        String key = TrashKey.fateOf(list);
        return store.find(key).thenApply(found -> found.map(bytes -> read(key, bytes)));
    }

    public static TrashFate read(String key, byte[] bytes) {
        return Envelope.TRASH_FATE.read(key, bytes, TrashFate.class);
    }
}
