package io.tidewater.core.runtime;

import io.tidewater.api.time.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Requests for one thing that is kept in several buckets, of which any one may be down. */
public final class Copies {
    private Copies() {}

    /**
     * Ends when every request has, or when the others have had their {@code grace} after the first success. Fails only if
     * all do.
     */
    public static CompletableFuture<Void> settle(
            List<? extends CompletableFuture<?>> requests, Supplier<CompletableFuture<?>> grace) {
        CompletableFuture<Void> settled = Futures.pending();
        any(requests).whenComplete((_, failure) -> {
            CompletableFuture<Void> all = Futures.allOf(requests.toArray(CompletableFuture<?>[]::new));
            if (failure != null) {
                settled.completeExceptionally(failure);
            } else {
                (all.isDone() ? Futures.done() : Futures.anyOf(all, grace.get()))
                        .whenComplete((_, _) -> settled.complete(null));
            }
        });
        return settled;
    }

    /** Ends at the first success, and leaves the other requests to go on. Fails only if all do. */
    public static CompletableFuture<Void> any(List<? extends CompletableFuture<?>> requests) {
        CompletableFuture<Void> first = Futures.pending();
        Futures.allOf(requests.stream()
                        .map(request -> request.thenRun(() -> first.complete(null)))
                        .toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        first.completeExceptionally(failure);
                    }
                });
        return first;
    }

    /** What the requests that succeeded gave, in their order. */
    public static <T> List<T> answers(List<CompletableFuture<T>> requests) {
        return requests.stream()
                .filter(request -> request.state() == CompletableFuture.State.SUCCESS)
                .map(CompletableFuture::resultNow)
                .toList();
    }
}
