package io.tidewater.client.routing;

import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A routed call that has no final answer yet. */
final class Pending {
    final Call.Routed<?> call;
    final long position;
    final Consumer<TidewaterException> onRetry;
    final CompletableFuture<Reply> result = new CompletableFuture<>();

    /** Calls that are sent together go in the order in which they were made, retries included. */
    long order;

    int refusals;
    int timeouts;

    @Nullable
    Group group;

    Pending(Call.Routed<?> call, Consumer<TidewaterException> onRetry) {
        this.onRetry = onRetry;
        this.call = call;
        this.position = call.position();
    }
}
