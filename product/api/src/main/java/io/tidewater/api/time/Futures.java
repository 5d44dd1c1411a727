package io.tidewater.api.time;

import io.tidewater.api.error.TidewaterException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Combinations of futures that the JDK lacks. */
public final class Futures {
    private Futures() {}

    /** The values in order, once every future has ended. */
    public static <T> CompletableFuture<List<T>> all(List<CompletableFuture<T>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new))
                .thenApply(done -> futures.stream().map(CompletableFuture::join).toList());
    }

    /** Blocks, so it is not for a loop. A failure is thrown with the code that it had. */
    public static <T> T await(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException e) {
            throw TidewaterException.from(e);
        }
    }

    public static CompletableFuture<Void> done() {
        CompletableFuture<Void> done = pending();
        done.complete(null);
        return done;
    }

    /** A new future for a loop. An {@link Error} in a step that follows from it counts as uncaught there. */
    public static <T> CompletableFuture<T> pending() {
        return new WatchedFuture<>();
    }
}
