package io.tidewater.core.shard.calls;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.log.ShardLog.Pace;
import io.tidewater.core.shard.context.Replies;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.ingest.SchemaFeed;
import io.tidewater.core.shard.state.Tablet;
import io.tidewater.core.shard.state.WriterTokens;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** Opens, lists and deletes a tablet's streams. Their rows go through {@link AppendCalls}. Runs on the loop. */
public final class StreamCalls {
    private final ShardContext context;
    private final Lookup lookup;
    private final SchemaFeed schemas;
    private final Opens opens;

    public StreamCalls(ShardContext context, Lookup lookup, SchemaFeed schemas) {
        this.context = context;
        this.lookup = lookup;
        this.schemas = schemas;
        this.opens = new Opens(context, lookup);
    }

    /**
     * Gives the stream to a new writer, which fences the one before.
     *
     * @param abandoned completes, on any thread, if the caller goes away
     */
    public CompletableFuture<Reply> open(Call.OpenStream call, Future<?> abandoned) {
        var ref = new TabletRef(call.table(), call.tableId(), call.tablet());
        Optional<Tablet> known = Optional.ofNullable(context.state().find(ref));
        known.ifPresent(schemas::remember);
        if (known.flatMap(tablet -> whyStopped(tablet, call)).isEmpty()) {
            return logOpen(ref, call, abandoned);
        }
        return lookup.confirmed(ref)
                .thenCompose(tablet -> whyStopped(tablet, call)
                        .map(why -> Futures.<Reply>completed(Reply.Failure.of(ErrorCode.STREAM_FENCED, why)))
                        .orElseGet(() -> logOpen(ref, call, abandoned)));
    }

    private static Optional<String> whyStopped(Tablet tablet, Call.OpenStream call) {
        return tablet.streams().whyStopped(call.table(), call.stream());
    }

    private CompletableFuture<Reply> logOpen(TabletRef ref, Call.OpenStream call, Future<?> abandoned) {
        return opens.submit(ref, call, abandoned)
                .thenApply(outcome -> outcome instanceof Reply.Opened opened && opened.held() == null
                        ? new Reply.Opened(WriterTokens.shown(opened.stream(), call.writer()))
                        : outcome);
    }

    public CompletableFuture<Reply> list(Call.ListStreams call) {
        return lookup.lookedUp(new TabletRef(call.table(), call.tableId(), call.tablet()))
                .thenApply(tablet -> new Reply.Streams(tablet.streams().shownStates()));
    }

    public CompletableFuture<Reply> delete(Call.DeleteStream call) {
        var ref = new TabletRef(call.table(), call.tableId(), call.tablet());
        Tablet tablet = context.state().find(ref);
        long token = tablet == null ? call.token() : tablet.streams().counterOf(call.stream(), call.token());
        return context.log()
                .submit(new LogRecord.Delete(ref, call.stream(), token), Pace.NOW)
                .thenApply(Replies::of);
    }
}
