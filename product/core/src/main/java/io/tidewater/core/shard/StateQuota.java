package io.tidewater.core.shard;

import io.tidewater.api.time.Futures;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.lease.StateMemory;
import io.tidewater.core.log.ShardLog;
import io.tidewater.core.shard.context.ShardContext;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Passes the node's quota for a tablet's state through the log, because a replay must refuse the same records (rule R1). */
final class StateQuota {
    private static final Duration INTERVAL = Duration.ofMillis(100);

    private final ShardContext context;
    private final StateMemory memory;

    StateQuota(ShardContext context, StateMemory memory) {
        this.context = context;
        this.memory = memory;
    }

    void start() {
        report();
        context.log().onApplied(this::report);
        context.chores().repeat(INTERVAL, this::logIfChanged);
    }

    private void report() {
        memory.holds(context.state().stateBytes());
    }

    private CompletableFuture<Void> logIfChanged() {
        long bytes = memory.quotaBytes();
        return bytes == context.state().quotaBytes()
                ? Futures.done()
                : context.log().commit(new LogRecord.Quota(bytes == Long.MAX_VALUE ? null : bytes), ShardLog.Pace.NOW);
    }
}
