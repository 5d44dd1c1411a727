package io.tidewater.client.table;

import io.tidewater.api.checkpoint.Ticket;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.filter.Filter;
import io.tidewater.api.table.Deletion;
import io.tidewater.api.table.Retention;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.client.checkpoint.Checkpoints;
import io.tidewater.client.routing.Caller;
import io.tidewater.client.routing.Ids;
import io.tidewater.client.routing.Operation;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Deletes rows, and sets how long they are kept. Cancelling a delete stops it, with some of its rows gone. Thread-safe. */
public final class Removals {
    private static final Duration POLL = Duration.ofSeconds(10);

    private final Caller caller;
    private final Scheduler scheduler;

    public Removals(Caller caller, Scheduler scheduler) {
        this.caller = caller;
        this.scheduler = scheduler;
    }

    /** Removes the matching rows that were acknowledged before this call, and gives their number. */
    public CompletableFuture<Long> delete(TableName table, String where) {
        return Operation.run(
                caller,
                operation -> operation
                        .adopt(begin(table, where))
                        .thenCompose(begun -> operation.adopt(finish(begun, progress -> {}))));
    }

    /** The first step alone, which fixes the rows that are at risk and removes none. */
    public CompletableFuture<Deletion> begin(TableName table, String where) {
        return Operation.run(
                caller,
                operation -> operation
                        .adopt(new Checkpoints(caller, scheduler).cut(table))
                        .thenCompose(ticket -> operation
                                .call(new Call.DescribeTable(table))
                                .thenApply(described -> deletionOf(ticket, described.definition(), where))));
    }

    private Deletion deletionOf(Ticket ticket, TableDefinition table, String where) {
        if (!table.id().equals(ticket.tableId())) {
            throw new TidewaterException(ErrorCode.NO_SUCH_TABLE, "table \"" + table.name() + "\" has been dropped");
        }
        Filter.parse(where, table.schema());
        return new Deletion(Ids.draw(scheduler), ticket, table.schemaId(), where);
    }

    /** Waits, without a time bound, until none of the delete's rows is left. {@code progress} hears every ten seconds. */
    public CompletableFuture<Long> finish(Deletion deletion, Consumer<Reply.Deleted> progress) {
        Ticket ticket = deletion.ticket();
        var call = new Call.DeleteRows(
                ticket.table(),
                ticket.tableId(),
                deletion.id(),
                ticket.generations(),
                deletion.schemaId(),
                deletion.where(),
                POLL.toMillis());
        return Operation.run(
                caller,
                operation -> operation
                        .adopt(new Checkpoints(caller, scheduler).finish(ticket))
                        .thenCompose(receipt -> {
                            var rows = new CompletableFuture<Long>();
                            poll(operation, call, progress, rows);
                            return rows;
                        }));
    }

    private static void poll(
            Operation operation, Call.DeleteRows call, Consumer<Reply.Deleted> progress, CompletableFuture<Long> rows) {
        operation.require(operation.call(call).thenAccept(reply -> {
            if (reply.done()) {
                rows.complete(reply.rows());
            } else {
                poll(operation, call, progress, rows);
                progress.accept(reply);
            }
        }));
    }

    /** {@code subject} is a table's name, or a namespace. */
    public CompletableFuture<Reply.Kept> retention(String subject) {
        return caller.call(new Call.ReadRetention(subject));
    }

    /** With null a table follows its namespace again, and a namespace keeps its rows. */
    public CompletableFuture<Reply.Kept> setRetention(String subject, @Nullable Retention retention) {
        return Operation.run(
                caller,
                operation -> operation
                        .call(new Call.ReadRetention(subject))
                        .thenCompose(now -> operation.call(
                                new Call.SetRetention(subject, now.tableId(), now.version(), retention))));
    }
}
