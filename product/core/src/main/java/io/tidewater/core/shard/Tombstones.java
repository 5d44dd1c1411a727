package io.tidewater.core.shard;

import io.tidewater.api.time.Futures;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.log.ShardLog.Pace;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.state.Manifest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Logs removals and creations so that no dropped table is made again, however late a copy of its creation comes. It would
 * get the folder that is waiting to be deleted. A manifest holds only the newest tombstones, so each is stored as an object
 * before a removal can push it out. Runs on the loop.
 */
final class Tombstones {
    private final ShardContext context;
    private final Manifest manifest;
    private final Map<String, CompletableFuture<Void>> stored = new HashMap<>();
    private int removing;

    Tombstones(ShardContext context) {
        this.context = context;
        this.manifest = context.manifest();
    }

    /** Each removal that is under way may push out one, in any order. */
    CompletableFuture<Void> commit(LogRecord.Remove remove) {
        removing++;
        stored.entrySet()
                .removeIf(entry -> !manifest.hasTombstone(entry.getKey())
                        || entry.getValue().isCompletedExceptionally());
        List<CompletableFuture<Void>> oldest = manifest.tombstones().stream()
                .limit(Math.max(0, manifest.tombstones().size() + removing - Manifest.MOST_TOMBSTONES))
                .map(id -> stored.computeIfAbsent(id, this::store))
                .toList();
        return Futures.all(oldest)
                .thenCompose(_ -> context.log().commit(remove, Pace.NOW))
                .whenComplete((_, _) -> removing--);
    }

    /** The record itself is refused by a tombstone that the manifest holds when it is applied. */
    CompletableFuture<Void> commit(LogRecord.Create create) {
        String id = create.definition().id();
        if (manifest.hasTombstone(id)) {
            return Futures.failed(
                    Manifest.wasDropped(create.definition().restore()).toException());
        }
        if (manifest.tombstones().size() < Manifest.MOST_TOMBSTONES) {
            return context.log().commit(create, Pace.NOW);
        }
        String newest = manifest.tombstones().getLast();
        return context.resume(context.env().store().find(Keys.tombstone(manifest.shard(), id)))
                .thenCompose(found -> {
                    if (found.isPresent()) {
                        throw Manifest.wasDropped(create.definition().restore()).toException();
                    }
                    // Otherwise its tombstone may have come and gone during the read.
                    return manifest.hasTombstone(newest) ? context.log().commit(create, Pace.NOW) : commit(create);
                });
    }

    private CompletableFuture<Void> store(String id) {
        return context.resume(context.env().store().upload(Keys.tombstone(manifest.shard(), id), new byte[0]))
                .thenRun(() -> {});
    }
}
