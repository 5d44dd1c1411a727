package io.tidewater.protocol.routing;

import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A call that has no final answer yet. It is under way, or pausing, or else waits for an owner or for its node. */
final class Pending {
    /** The position of a call that any node can answer. */
    static final long ANYWHERE = -1;

    final Call<?> call;
    final long position;
    final Consumer<TidewaterException> onRetry;
    final CompletableFuture<Reply> result = Futures.pending();

    /** Who was believed to own its position when it was last placed. */
    @Nullable
    String owner;

    /** The node that it went to or waits for. */
    @Nullable
    String target;

    @Nullable
    Future<?> attempt;

    Scheduler.@Nullable Timer pause;
    long sentNanos;
    int refusals;

    /** Its rows have been sent a second time because a relay was late, which happens only once. */
    boolean copied;

    /** It has been refused in a way that suggests that another node knows better. */
    boolean misdirected;

    Pending(Call<?> call, Consumer<TidewaterException> onRetry) {
        this.onRetry = onRetry;
        this.call = call;
        this.position = call instanceof Call.Routed<?> routed ? routed.position() : ANYWHERE;
    }

    boolean isAppend() {
        return call instanceof Call.Append;
    }

    /** Ends its attempt or its pause. */
    void stop() {
        if (attempt != null) {
            attempt.cancel(false);
        }
        if (pause != null) {
            pause.cancel();
        }
        attempt = null;
        pause = null;
    }
}
