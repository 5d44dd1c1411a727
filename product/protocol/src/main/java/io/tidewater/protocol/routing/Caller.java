package io.tidewater.protocol.routing;

import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Takes a call to whichever node owns its position, and retries until the answer is final. Thread-safe. */
public interface Caller {
    /**
     * The future fails with a {@link TidewaterException} that no retry would cure. Cancelling it stops the retries, and
     * leaves the outcome unknown.
     */
    <R extends Reply> CompletableFuture<R> call(Call.Routed<R> call);

    /** The same, and tells {@code onRetry} why whenever the call has to be sent again. */
    default <R extends Reply> CompletableFuture<R> call(Call.Routed<R> call, Consumer<TidewaterException> onRetry) {
        return call(call);
    }
}
