package io.tidewater.client.table;

import io.tidewater.api.table.Deletion;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.client.stream.OpenWriters;
import io.tidewater.protocol.routing.Caller;
import io.tidewater.protocol.routing.Ids;
import io.tidewater.protocol.routing.Operation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Deletes rows. Cancelling a delete stops it, with some of its rows gone. Thread-safe. */
public final class Deletes {
    private static final Duration POLL = Duration.ofSeconds(10);

    private final Caller caller;
    private final Scheduler scheduler;
    private final OpenWriters writers;

    public Deletes(Caller caller, Scheduler scheduler) {
        this(caller, scheduler, OpenWriters.abandonedAtEnd());
    }

    /** A delete first waits for the batches that these writers have queued for its table. */
    public Deletes(Caller caller, Scheduler scheduler, OpenWriters writers) {
        this.caller = caller;
        this.scheduler = scheduler;
        this.writers = writers;
    }

    /** Removes the matching rows that were acknowledged before this call. There is no time bound. */
    public CompletableFuture<Deletion> delete(TableName table, String where) {
        return Operation.run(
                caller,
                operation -> operation
                        .adopt(begin(table, where))
                        .thenCompose(begun -> operation.adopt(finish(begun, progress -> {}))));
    }

    /** The first step alone, which fixes the rows that are at risk and removes none. Any process can {@link #finish} what it gives. */
    public CompletableFuture<Call.DeleteRows> begin(TableName table, String where) {
        String id = Ids.draw(scheduler);
        return writers.afterQueued(
                List.of(table),
                () -> Operation.run(
                        caller,
                        operation -> operation
                                .call(new Call.BeginDelete(table, id, where))
                                .thenApply(begun -> new Call.DeleteRows(
                                        table,
                                        begun.tableId(),
                                        id,
                                        begun.begunAtMillis(),
                                        begun.schemaId(),
                                        where,
                                        POLL.toMillis(),
                                        null))));
    }

    /** Waits until none of the delete's rows is left. {@code progress} hears every ten seconds. */
    public CompletableFuture<Deletion> finish(Call.DeleteRows begun, Consumer<Reply.Deleted> progress) {
        return Operation.run(caller, operation -> {
            CompletableFuture<Deletion> done = Futures.pending();
            poll(operation, begun, progress, done);
            return done;
        });
    }

    private static void poll(
            Operation operation,
            Call.DeleteRows call,
            Consumer<Reply.Deleted> progress,
            CompletableFuture<Deletion> done) {
        operation.require(operation.call(call).thenAccept(reply -> {
            if (reply.goneByMillis() != null) {
                done.complete(new Deletion(reply.rows(), reply.goneByMillis()));
            } else {
                poll(operation, call, progress, done);
                progress.accept(reply);
            }
        }));
    }
}
