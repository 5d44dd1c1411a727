package io.tidewater.client.checkpoint;

import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.checkpoint.Ticket;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.client.stream.OpenWriters;
import io.tidewater.client.table.Tables;
import io.tidewater.protocol.routing.Caller;
import io.tidewater.protocol.routing.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The checkpoint loop: seal each tablet once, then trigger and watch with that ticket until a receipt covers it. There
 * is no time bound. Cancelling a future abandons the work and leaves nothing to clean up. Thread-safe.
 */
public final class Checkpoints {
    private static final long COMPACTION_POLL_MILLIS = 10_000;

    private final Caller caller;
    private final Scheduler scheduler;
    private final OpenWriters writers;

    /** A ticket, and the base table as the home held it when it sealed. */
    private record Sealing(Ticket ticket, @Nullable Receipt receipt) {}

    public Checkpoints(Caller caller, Scheduler scheduler) {
        this(caller, scheduler, OpenWriters.abandonedAtEnd());
    }

    /** A checkpoint or seal first waits for the batches that these writers have queued for its tables. */
    public Checkpoints(Caller caller, Scheduler scheduler, OpenWriters writers) {
        this.writers = writers;
        this.caller = caller;
        this.scheduler = scheduler;
    }

    /** Gives a version of the base table that holds every write acknowledged before this call. */
    public CompletableFuture<Receipt> checkpoint(TableName table) {
        return checkpoint(table, CheckpointListener.NONE);
    }

    public CompletableFuture<Receipt> checkpoint(TableName table, CheckpointListener listener) {
        return writers.afterQueued(List.of(table), () -> sealAndFinish(table, listener));
    }

    private CompletableFuture<Receipt> sealAndFinish(TableName table, CheckpointListener listener) {
        return Operation.run(
                caller,
                operation -> seal(operation, table, true, listener).thenCompose(sealing -> {
                    listener.sealed(sealing.ticket());
                    Receipt current = sealing.receipt();
                    return current != null && current.covers(sealing.ticket())
                            ? CompletableFuture.completedFuture(current)
                            : TicketWatch.start(operation, scheduler, sealing.ticket(), listener);
                }));
    }

    /** Checkpoints the tables side by side, and gives their receipts in order. One failure fails the whole. */
    public CompletableFuture<List<Receipt>> checkpoint(List<TableName> tables, CheckpointListener listener) {
        return writers.afterQueued(tables, () -> sealAndFinish(tables, listener));
    }

    private CompletableFuture<List<Receipt>> sealAndFinish(List<TableName> tables, CheckpointListener listener) {
        // Starting them all in one turn of the scheduler puts each node's seals in one request.
        return Operation.run(
                caller,
                operation -> CompletableFuture.supplyAsync(
                                () -> tables.stream()
                                        .map(table -> operation.adopt(sealAndFinish(table, listener)))
                                        .toList(),
                                scheduler)
                        .thenCompose(operation::all));
    }

    /** Checkpoints every table of the namespace, as {@link Tables#forEachIn} finds them. */
    public CompletableFuture<List<Receipt>> checkpointNamespace(String namespace, CheckpointListener listener) {
        return new Tables(caller, scheduler).forEachIn(namespace, table -> checkpoint(table, listener));
    }

    /** The first step alone. It triggers no pass. */
    public CompletableFuture<Ticket> seal(TableName table) {
        return writers.afterQueued(
                List.of(table),
                () -> Operation.run(
                        caller,
                        operation -> seal(operation, table, false, CheckpointListener.NONE)
                                .thenApply(Sealing::ticket)));
    }

    /** The second step alone: queues a pass for each tablet, and gives each one's progress. If nothing is sealed, the table's small files are joined. */
    public CompletableFuture<List<Reply.Progress>> compact(TableName table) {
        return Operation.run(
                caller,
                operation -> operation
                        .call(new Call.DescribeTable(table))
                        .thenApply(Reply.Table::definition)
                        .thenCompose(definition -> operation.all(IntStream.range(0, definition.tablets())
                                .mapToObj(tablet -> operation.call(new Call.Compact(table, definition.id(), tablet)))
                                .toList())));
    }

    /** Takes a checkpoint, and completes once the small files of each of the table's partitions have been joined. */
    public CompletableFuture<Void> compactFully(TableName table) {
        return Operation.run(
                caller,
                operation -> operation
                        .adopt(checkpoint(table))
                        .thenCompose(receipt -> untilDone(
                                operation, new Call.Compact(table, receipt.tableId(), 0, COMPACTION_POLL_MILLIS))));
    }

    private static CompletableFuture<Void> untilDone(Operation operation, Call.Compact call) {
        return operation
                .call(call)
                .thenCompose(progress ->
                        progress.state() == Reply.Progress.State.DONE ? Futures.done() : untilDone(operation, call));
    }

    /** Finishes a ticket, whoever sealed it, without sealing again. */
    public CompletableFuture<Receipt> finish(Ticket ticket) {
        return finish(ticket, CheckpointListener.NONE);
    }

    public CompletableFuture<Receipt> finish(Ticket ticket, CheckpointListener listener) {
        if (ticket.generations().isEmpty()) {
            return CompletableFuture.failedFuture(
                    new TidewaterException(ErrorCode.BAD_TICKET, "the ticket for " + ticket.table() + " is empty"));
        }
        return Operation.run(caller, operation -> TicketWatch.start(operation, scheduler, ticket, listener));
    }

    private CompletableFuture<Sealing> seal(
            Operation operation, TableName table, boolean trigger, CheckpointListener listener) {
        return operation
                .call(new Call.Seal(table, null, 0, trigger, true), cause -> listener.retrying(table, 0, cause))
                .thenCompose(home -> {
                    List<CompletableFuture<Reply.Sealed>> seals = new ArrayList<>();
                    seals.add(CompletableFuture.completedFuture(home));
                    IntStream.range(1, home.generations() == null ? home.tablets() : 1)
                            .forEach(tablet -> seals.add(operation.call(
                                    new Call.Seal(table, home.tableId(), tablet, trigger),
                                    cause -> listener.retrying(table, tablet, cause))));
                    return operation.all(seals).thenApply(all -> new Sealing(ticketOf(table, all), home.receipt()));
                });
    }

    private Ticket ticketOf(TableName table, List<Reply.Sealed> seals) {
        Reply.Sealed home = seals.get(0);
        List<Long> generations = home.generations() == null
                ? seals.stream().map(Reply.Sealed::generation).toList()
                : home.generations();
        for (Reply.Sealed seal : seals) {
            Receipt receipt = seal.receipt();
            if (seal.tablets() != generations.size()
                    || !seal.tableId().equals(home.tableId())
                    || (receipt != null && !receipt.table().equals(table))) {
                throw new TidewaterException(ErrorCode.INTERNAL, "a seal of " + table + " was answered with " + seal);
            }
        }
        return new Ticket(table, home.tableId(), generations, scheduler.wallMillis(), home.origin());
    }
}
