package io.tidewater.core.shard.calls;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.table.StreamState;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.Outcome;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.log.ShardLog;
import io.tidewater.core.shard.context.Replies;
import io.tidewater.core.shard.context.ShardContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;

/**
 * Keeps an open out of the log if its stream has another writer than the one that it replaces. A stream's opens go one
 * at a time, so the writer that an open finds here is the one that its record meets.
 *
 * <p>An open that names no writer may have waited anywhere, so it fences one only if its caller is still there after a trip to
 * the store. That is what naming the writer proves, since it takes a second call.
 *
 * <p>Copies of an open that is waiting share its turn, or retries could come faster than turns, and none be answered in time.
 * Runs on the loop.
 */
final class Opens {
    private static final Outcome TOO_LATE = new Outcome.Refused(ErrorCode.UNAVAILABLE, "the caller has gone");

    private record StreamKey(TabletRef tablet, String stream) {}

    /** @param callers each completes if that caller goes away */
    private record Copies(List<Future<?>> callers, CompletableFuture<Reply> reply) {}

    private final ShardContext context;
    private final Lookup lookup;

    /** For each stream that is being opened: completes once its latest open has been applied or turned away. */
    private final Map<StreamKey, CompletableFuture<Void>> turns = new HashMap<>();

    private final Map<Call.OpenStream, Copies> waiting = new HashMap<>();

    Opens(ShardContext context, Lookup lookup) {
        this.context = context;
        this.lookup = lookup;
    }

    CompletableFuture<Reply> submit(TabletRef ref, Call.OpenStream call, Future<?> abandoned) {
        Copies copies = waiting.get(call);
        if (copies == null) {
            copies = takeTurn(ref, call, abandoned);
        } else {
            copies.callers().removeIf(Future::isDone);
            copies.callers().add(abandoned);
        }
        // A copy, because a caller that goes away cancels its future, and the turn must still be passed on.
        return copies.reply().copy();
    }

    private Copies takeTurn(TabletRef ref, Call.OpenStream call, Future<?> abandoned) {
        var key = new StreamKey(ref, call.stream());
        var callers = new ArrayList<Future<?>>(List.of(abandoned));
        BooleanSupplier allGone = () -> callers.stream().allMatch(Future::isDone);
        CompletableFuture<Void> settled = Futures.pending();
        CompletableFuture<Void> before = turns.put(key, settled);
        settled.thenRun(() -> turns.remove(key, settled));
        if (before == null) {
            return new Copies(callers, decide(ref, call, allGone, settled));
        }
        var copies = new Copies(
                callers,
                before.thenComposeAsync(
                        _ -> {
                            waiting.remove(call);
                            return decide(ref, call, allGone, settled);
                        },
                        context.env().loop()));
        waiting.put(call, copies);
        return copies;
    }

    private CompletableFuture<Reply> decide(
            TabletRef ref, Call.OpenStream call, BooleanSupplier allGone, CompletableFuture<Void> settled) {
        if (allGone.getAsBoolean()) {
            settled.complete(null);
            return Futures.completed(Replies.of(TOO_LATE));
        }
        Optional<StreamState> holder = Optional.ofNullable(context.state().find(ref))
                .flatMap(tablet -> tablet.streams().stateOf(call.stream()));
        Long replaces = call.replaces();
        if (holder.isPresent() && replaces != null && replaces != holder.get().token()) {
            settled.complete(null);
            return lookup.lookedUpAtLeisure(ref).thenApply(_ -> new Reply.Opened(holder.get(), true));
        }
        CompletableFuture<Outcome> outcome = holder.isPresent() && replaces == null
                ? context.log()
                        .barrier(pace())
                        .thenCompose(_ -> allGone.getAsBoolean() ? Futures.completed(TOO_LATE) : log(ref, call))
                : log(ref, call);
        return outcome.whenComplete((_, _) -> settled.complete(null)).thenApply(Replies::of);
    }

    private CompletableFuture<Outcome> log(TabletRef ref, Call.OpenStream call) {
        return context.log().submit(new LogRecord.Open(ref, call.stream(), call.writer(), call.epoch()), pace());
    }

    /** On a busy log an open shares the next write, or each restart of a job would add one for each of its streams. */
    private ShardLog.Pace pace() {
        return context.log().isIdle() ? ShardLog.Pace.NOW : ShardLog.Pace.GATHER;
    }
}
