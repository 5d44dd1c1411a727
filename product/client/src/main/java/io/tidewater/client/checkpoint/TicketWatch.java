package io.tidewater.client.checkpoint;

import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.checkpoint.Ticket;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.protocol.routing.Backoff;
import io.tidewater.protocol.routing.Operation;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Waits for one ticket. Only the home's receipt ends the wait. The other tablets are watched because a watch is also a
 * trigger, which their owners forget when they change, and because only they know why they are slow.
 */
final class TicketWatch {
    private static final Duration QUIET_POLL = Duration.ofSeconds(10);
    private static final Duration NEWSY_POLL = Duration.ofSeconds(1);

    /** Keeps a node that answers at once, without an answer, from being asked in a tight loop. */
    private static final Backoff AFTER_EARLY_REPLY = new Backoff(20, 1_000);

    private final Operation operation;
    private final Scheduler scheduler;
    private final Ticket ticket;
    private final CheckpointListener listener;
    private final Duration poll;
    private final CompletableFuture<Receipt> proof = new CompletableFuture<>();

    private TicketWatch(Operation operation, Scheduler scheduler, Ticket ticket, CheckpointListener listener) {
        this.operation = operation;
        this.scheduler = scheduler;
        this.ticket = ticket;
        this.listener = listener;
        this.poll = listener.equals(CheckpointListener.NONE) ? QUIET_POLL : NEWSY_POLL;
    }

    static CompletableFuture<Receipt> start(
            Operation operation, Scheduler scheduler, Ticket ticket, CheckpointListener listener) {
        var watch = new TicketWatch(operation, scheduler, ticket, listener);
        for (int tablet = 0; tablet < ticket.generations().size(); tablet++) {
            if (tablet == 0 || ticket.generations().get(tablet) > 0) {
                watch.watch(tablet, 0);
            }
        }
        return watch.proof;
    }

    private void watch(int tablet, int earlyReplies) {
        long began = scheduler.nanoTime();
        var call = new Call.Watch(
                ticket.table(), ticket.tableId(), tablet, ticket.generations(), poll.toMillis(), ticket.origin());
        operation.require(operation
                .call(call, cause -> listener.retrying(ticket.table(), tablet, cause))
                .thenAccept(progress -> {
                    if (settles(tablet, progress)) {
                        return;
                    }
                    if (scheduler.nanoTime() - began >= poll.toNanos() / 2) {
                        watch(tablet, 0);
                    } else {
                        Duration pause = AFTER_EARLY_REPLY.after(earlyReplies + 1, scheduler.random());
                        scheduler.schedule(pause, () -> watch(tablet, earlyReplies + 1));
                    }
                }));
    }

    /** Returns whether this tablet needs no more watching. "Done" from the home proves nothing without a receipt. */
    private boolean settles(int tablet, Reply.Progress progress) {
        Receipt receipt = progress.receipt();
        if (receipt != null && receipt.covers(ticket)) {
            proof.complete(receipt);
            return true;
        }
        listener.progressed(ticket.table(), tablet, progress);
        return tablet != 0 && progress.state() == Reply.Progress.State.DONE;
    }
}
