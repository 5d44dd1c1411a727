package io.tidewater.core.claim;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.cluster.NodeStatus.ShardStatus;
import io.tidewater.api.time.Futures;
import io.tidewater.core.layout.Keys;
import io.tidewater.core.layout.ShardId;
import io.tidewater.store.ObjectStore;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * How far each shard's log is known to have reached, from sources outside it. A log that has lost its newest objects
 * still replays, so only this can show the loss. What must outlive the process is kept in the store as marks.
 * Thread-safe.
 */
public final class Witness {
    private final ObjectStore store;
    private final Map<String, Long> seen = new HashMap<>();

    public Witness(ObjectStore store) {
        this.store = store;
    }

    public void saw(NodeStatus status) {
        status.shards().forEach(shard -> saw(shard.id(), shard.position()));
    }

    public synchronized void saw(String shard, long position) {
        seen.merge(shard, position, Math::max);
    }

    /** Positions carry on through a split, so a descendant's bears witness against an ancestor that seems unsplit. */
    public synchronized long reached(ShardId shard) {
        return seen.entrySet().stream()
                .filter(entry -> entry.getKey().startsWith(shard.name()))
                .mapToLong(Map.Entry::getValue)
                .max()
                .orElse(0);
    }

    /** Takes in the marks of the shard and its relatives. */
    public CompletableFuture<Void> readMarks(ShardId shard) {
        return store.list(Keys.marksOfRoot(shard.name()))
                .thenAccept(keys -> keys.forEach(key -> saw(Keys.shardOfMark(key), Keys.numberIn(key))));
    }

    /** Stores what a heartbeat shows, before it is overwritten or deleted. */
    public CompletableFuture<?> keep(NodeStatus status) {
        saw(status);
        return Futures.all(status.shards().stream()
                .map(ShardStatus::id)
                .filter(shard -> seen(shard) > 0)
                .map(shard -> keep(shard, seen(shard)))
                .toList());
    }

    private synchronized long seen(String shard) {
        return seen.getOrDefault(shard, 0L);
    }

    /** Stores a mark, and deletes the shard's lower ones. */
    public CompletableFuture<Void> keep(String shard, long position) {
        saw(shard, position);
        return store.upload(Keys.mark(shard, position), new byte[0])
                .thenCompose(_ -> store.list(Keys.marksOf(shard)))
                .thenCompose(keys -> store.delete(keys.stream()
                        .filter(key -> Keys.numberIn(key) < position)
                        .toList()));
    }
}
