package io.tidewater.core.log;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.api.time.Scheduler;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.memory.MemoryPool;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;

/**
 * Paces the replays of one node's takeovers, also those that begin ahead of a hand-over. Each dead node left up to its whole memory in its logs, so the last survivor of
 * many must pack the rows of some shards before it reads the next. Thread-safe.
 */
public final class ReplayMemory implements Replay.Pacer {
    private static final Duration LOOK_AGAIN = Duration.ofMillis(50);

    private final Scheduler loop;
    private final MemoryPool memory;
    private final SequencedMap<ShardId, Long> oldestFirst = new LinkedHashMap<>();
    private long servedBytes;

    public ReplayMemory(Scheduler loop, MemoryPool memory) {
        this.loop = loop;
        this.memory = memory;
    }

    /** Any other shard's replay is a standby's, which has a bound of its own. */
    public synchronized void begin(ShardId shard) {
        oldestFirst.putIfAbsent(shard, 0L);
    }

    public synchronized void end(ShardId shard) {
        holds(shard, 0);
        oldestFirst.remove(shard);
    }

    /** Notes the rows of the node's own shards that packing can free. */
    public synchronized void served(long bytes) {
        servedBytes = bytes;
    }

    /** Fails as {@link ErrorCode#UNAVAILABLE} before the rows would end the node, which leaves the shard to a larger one. */
    @Override
    public synchronized void holds(ShardId shard, long bytes) {
        Long before = oldestFirst.replace(shard, bytes);
        memory.add(before == null ? 0 : bytes - before);
        if (bytes > memory.ceilingBytes()) {
            throw new TidewaterException(
                    ErrorCode.UNAVAILABLE,
                    "the log of shard " + shard + " holds over " + (memory.ceilingBytes() >> 20)
                            + " MiB of rows, for which this node has no room: give it the heap of the shard's last owner,"
                            + " with -Xmx in TIDEWATER_JAVA_OPTS");
        }
    }

    @Override
    public CompletableFuture<Void> turnOf(ShardId shard) {
        return mayRead(shard) ? Futures.done() : loop.sleep(LOOK_AGAIN).thenCompose(_ -> turnOf(shard));
    }

    /**
     * Appends alone fill one budget, so the served rows must pass that by far to hold a takeover up. One replay goes on
     * whatever the others hold, since none frees anything before it ends.
     */
    private synchronized boolean mayRead(ShardId shard) {
        if (oldestFirst.getOrDefault(shard, 0L) == 0) {
            return true;
        }
        return servedBytes <= memory.mostBytes() + memory.mostBytes() / 2
                && (memory.freeBytes() >= 0 || isFirstWithRows(shard));
    }

    private boolean isFirstWithRows(ShardId shard) {
        return oldestFirst.entrySet().stream()
                .filter(replay -> replay.getValue() > 0)
                .limit(1)
                .anyMatch(replay -> replay.getKey().equals(shard));
    }
}
