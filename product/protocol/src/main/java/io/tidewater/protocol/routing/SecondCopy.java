package io.tidewater.protocol.routing;

import io.tidewater.api.time.Futures;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Deadlines;
import io.tidewater.api.wire.Reply;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Sends a checkpoint's call once more if a node sits on it. The first stays under way, or on a shard that is only slow each
 * would start from the back and none would end. Other calls may be large or have an order, and wait for the node's deadline.
 */
final class SecondCopy {
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    private SecondCopy() {}

    /** Ends as the first does, unless the copy succeeds before that. Cancelling it cancels both. */
    static CompletableFuture<List<Reply>> ask(Transport transport, Scheduler scheduler, String address, Call<?> call) {
        CompletableFuture<List<Reply>> first = Replies.ask(transport, address, call);
        if (!(call instanceof Call.Seal || call instanceof Call.Watch)) {
            return first;
        }
        CompletableFuture<List<Reply>> either = Futures.pending();
        first.whenComplete((replies, thrown) -> {
            if (thrown == null) {
                either.complete(replies);
            } else {
                either.completeExceptionally(thrown);
            }
        });
        Scheduler.Timer timer = scheduler.schedule(PATIENCE.plusMillis(Deadlines.waitMillis(call)), () -> {
            CompletableFuture<List<Reply>> copy = Replies.ask(transport, address, call);
            either.whenComplete((replies, thrown) -> copy.cancel(false));
            copy.thenAccept(replies -> {
                if (!(Replies.checked(call, replies) instanceof Reply.Failure)) {
                    either.complete(replies);
                }
            });
        });
        either.whenComplete((replies, thrown) -> {
            timer.cancel();
            first.cancel(false);
        });
        return either;
    }
}
