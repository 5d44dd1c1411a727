package io.tidewater.core.shard.definition;

import io.tidewater.api.time.Futures;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.log.ShardLog.Pace;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.state.ShardState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Logs removals and creations so that no dropped table is made again, however late a copy of its creation comes. It would
 * get the folder that is waiting to be deleted. A shard's state holds only the newest tombstones, so each is stored as an object
 * before a removal can push it out. Runs on the loop.
 */
public final class Tombstones {
    private final ShardContext context;
    private final ShardState state;
    private final Map<String, CompletableFuture<Void>> stored = new HashMap<>();
    private int removing;

    public Tombstones(ShardContext context) {
        this.context = context;
        this.state = context.state();
    }

    /** Each removal that is under way may push out one, in any order. */
    public CompletableFuture<Void> commit(LogRecord.Remove remove) {
        removing++;
        stored.entrySet()
                .removeIf(entry ->
                        !state.hasTombstone(entry.getKey()) || entry.getValue().isCompletedExceptionally());
        List<CompletableFuture<Void>> oldest = state.tombstones().stream()
                .limit(Math.max(0, state.tombstones().size() + removing - ShardState.MOST_TOMBSTONES))
                .map(id -> stored.computeIfAbsent(id, this::store))
                .toList();
        return Futures.all(oldest)
                .thenCompose(_ -> context.log().commit(remove, Pace.NOW))
                .whenComplete((_, _) -> removing--);
    }

    /** The record itself is refused by a tombstone that the shard's state holds when it is applied. */
    public CompletableFuture<Void> commit(LogRecord.Create create) {
        String id = create.definition().id();
        if (state.hasTombstone(id)) {
            return Futures.failed(
                    ShardState.wasDropped(create.definition().restore()).toException());
        }
        if (state.tombstones().size() < ShardState.MOST_TOMBSTONES) {
            return context.log().commit(create, Pace.NOW);
        }
        String newest = state.tombstones().getLast();
        return context.resume(context.env().store().find(Keys.tombstone(state.shard(), id)))
                .thenCompose(found -> {
                    if (found.isPresent()) {
                        throw ShardState.wasDropped(create.definition().restore())
                                .toException();
                    }
                    // Otherwise its tombstone may have come and gone during the read.
                    return state.hasTombstone(newest) ? context.log().commit(create, Pace.NOW) : commit(create);
                });
    }

    private CompletableFuture<Void> store(String id) {
        return context.resume(context.env().store().upload(Keys.tombstone(state.shard(), id), new byte[0]))
                .thenRun(() -> {});
    }
}
