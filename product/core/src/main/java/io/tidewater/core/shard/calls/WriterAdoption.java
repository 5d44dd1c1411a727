package io.tidewater.core.shard.calls;

import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.SavedKey;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.log.ShardLog;
import io.tidewater.core.shard.context.Replies;
import io.tidewater.core.shard.context.ShardContext;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Gives a restored tablet the streams, transactions and keys of the table that it is a copy of, so that their writers can go on. */
public final class WriterAdoption {
    private final ShardContext context;
    private final Posts posts;

    public WriterAdoption(ShardContext context, Posts posts) {
        this.context = context;
        this.posts = posts;
    }

    public CompletableFuture<Reply> adopt(Call.AdoptWriters call) {
        Set<String> stopped = Set.copyOf(call.stoppedTransactions());
        boolean keepsSchemas = context.env().level().current() >= 5;
        var record = new LogRecord.Adopted(
                new TabletRef(call.table(), call.tableId(), call.tablet()),
                call.streams().stream()
                        .map(each -> new LogRecord.AdoptedStream(
                                each.name(), each.nextOffset(), each.cursor(), each.epoch()))
                        .toList(),
                call.transactions().stream()
                        .map(each -> new LogRecord.AdoptedTransaction(
                                each.name(), each.commits(), each.rows(), each.cursor(), stopped.contains(each.name())))
                        .toList(),
                Stream.ofNullable(call.keys())
                        .flatMap(List::stream)
                        .map(SavedKey::adopted)
                        .toList(),
                Stream.ofNullable(call.committed())
                        .flatMap(List::stream)
                        .map(each -> new LogRecord.AdoptedBatch(
                                each.place(), each.hash(), keepsSchemas ? each.schemaId() : null))
                        .toList());
        return context.log().submit(record, ShardLog.Pace.NOW).thenApply(outcome -> {
            Optional.ofNullable(context.state().find(record.tablet())).ifPresent(posts::watchKeysOf);
            return Replies.of(outcome);
        });
    }
}
