package io.tidewater.core.shard;

import io.tidewater.api.time.Futures;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.log.ShardLog;
import io.tidewater.core.runtime.Settings;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.state.Manifest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Bounds the memory of a node's tables, schemas, streams and tombstones, which no flow of rows ever frees. Past half the
 * budget each tablet gets a ration that shrinks with the room that is left, so the large are refused long before the
 * small. The ration goes through the log, because a replay must refuse the same records (rule R1).
 */
public final class StateBudget {
    /** The heir of a dead node holds two budgets, and each snapshot is a copy. */
    private static final int SHARE_OF_ROW_MEMORY = 4;

    private static final long LEAST_BYTES = 16 << 20;
    private static final int RATIONS_IN_WHAT_IS_LEFT = 256;
    private static final Duration INTERVAL = Duration.ofMillis(100);

    private final long budgetBytes;
    private final List<Manifest> manifests = new ArrayList<>();

    public StateBudget(Settings settings) {
        budgetBytes = Math.max(LEAST_BYTES, settings.memoryBytes() / SHARE_OF_ROW_MEMORY);
    }

    void include(ShardContext context) {
        manifests.add(context.manifest());
        context.log().onClose(() -> manifests.remove(context.manifest()));
        context.chores().repeat(INTERVAL, () -> ration(context));
    }

    private CompletableFuture<Void> ration(ShardContext context) {
        long left =
                budgetBytes - manifests.stream().mapToLong(Manifest::stateBytes).sum();
        boolean ample = left > budgetBytes / 2;
        long bytes = ample ? Long.MAX_VALUE : Long.highestOneBit(Math.max(0, left) / RATIONS_IN_WHAT_IS_LEFT);
        return bytes == context.manifest().rationBytes()
                ? Futures.done()
                : context.log().commit(new LogRecord.Ration(ample ? null : bytes), ShardLog.Pace.NOW);
    }
}
