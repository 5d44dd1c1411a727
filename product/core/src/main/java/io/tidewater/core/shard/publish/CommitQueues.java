package io.tidewater.core.shard.publish;

import io.tidewater.api.time.Futures;
import io.tidewater.api.time.Scheduler;
import io.tidewater.core.shard.state.ShardState;
import io.tidewater.core.shard.state.Tablet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Gives the changes to each base table turns, so that every version is built on the one before it (rule R9). Runs on the loop. */
final class CommitQueues {
    private static final class CommitQueue {
        CompletableFuture<?> last = Futures.done();
        int commits;
    }

    private final Scheduler loop;
    private final Map<Tablet, CommitQueue> queues = new HashMap<>();

    CommitQueues(Scheduler loop) {
        this.loop = loop;
    }

    /** Whether a change has the table's turn, or waits for it. */
    boolean isBusy(Tablet home) {
        return queues.containsKey(home);
    }

    /** Runs the commit once the table's earlier ones have ended, unless the table has been dropped by then. */
    <T> CompletableFuture<T> inTurn(Tablet home, Supplier<CompletableFuture<T>> commit) {
        CommitQueue queue = queues.computeIfAbsent(home, _ -> new CommitQueue());
        CompletableFuture<?> previous = queue.last;
        CompletableFuture<Void> ended = Futures.pending();
        queue.last = ended;
        queue.commits++;
        return previous.thenCompose(_ -> home.isDropped()
                        ? Futures.<T>failed(ShardState.noSuchTable(home.ref()).toException())
                        : commit.get())
                .whenComplete((_, _) -> {
                    if (--queue.commits == 0) {
                        queues.remove(home);
                    } else {
                        // Not at once, or turns that have nothing to do would nest as deep as the queue is long.
                        loop.execute(() -> ended.complete(null));
                    }
                });
    }
}
