package io.tidewater.core.shard;

import io.tidewater.api.table.StreamState;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.log.ShardLog;
import io.tidewater.core.shard.context.ShardContext;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps an open out of the log if its stream has another writer than the one that it replaces. A stream's opens go one
 * at a time, so the writer that an open finds here is the one that its record meets. Runs on the loop.
 */
final class Opens {
    private record StreamKey(TabletRef tablet, String stream) {}

    private final ShardContext context;
    private final Lookup lookup;

    /** For each stream that is being opened: completes once its latest open has been applied or turned away. */
    private final Map<StreamKey, CompletableFuture<Void>> turns = new HashMap<>();

    Opens(ShardContext context, Lookup lookup) {
        this.context = context;
        this.lookup = lookup;
    }

    CompletableFuture<Reply> submit(TabletRef ref, Call.OpenStream call) {
        var key = new StreamKey(ref, call.stream());
        CompletableFuture<Void> settled = Futures.pending();
        CompletableFuture<Void> before = turns.put(key, settled);
        settled.thenRun(() -> turns.remove(key, settled));
        CompletableFuture<Void> turn = before == null
                ? Futures.done()
                : before.thenRunAsync(() -> {}, context.env().loop());
        // A copy, because a caller that goes away cancels its future, and the turn must still be passed on.
        return turn.thenCompose(_ -> decide(ref, call, settled)).copy();
    }

    private CompletableFuture<Reply> decide(TabletRef ref, Call.OpenStream call, CompletableFuture<Void> settled) {
        Optional<StreamState> other = Optional.ofNullable(context.manifest().find(ref))
                .flatMap(tablet -> tablet.streams().stateOf(call.stream()))
                .filter(state -> call.replaces() != null && call.replaces() != state.token());
        if (other.isPresent()) {
            settled.complete(null);
            return lookup.confirmed(ref).thenApply(_ -> new Reply.Opened(other.get(), true));
        }
        return context.log()
                .submit(new LogRecord.Open(ref, call.stream(), call.writer(), call.epoch()), ShardLog.Pace.NOW)
                .whenComplete((_, _) -> settled.complete(null))
                .thenApply(Replies::of);
    }
}
