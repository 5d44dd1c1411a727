package io.tidewater.api.time;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The futures that a loop's code starts from, in place of the JDK's own. An {@link Error} in a step that follows from one
 * counts as uncaught on the loop that runs the step.
 */
public final class Futures {
    private Futures() {}

    /** The values in order, once every future has ended. */
    public static <T> CompletableFuture<List<T>> all(List<CompletableFuture<T>> futures) {
        // A future that the caller added later would be joined before it had ended, which blocks a loop for ever.
        List<CompletableFuture<T>> given = List.copyOf(futures);
        return allOf(given.toArray(CompletableFuture[]::new))
                .thenApply(done -> given.stream().map(CompletableFuture::join).toList());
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

    public static <T> CompletableFuture<T> completed(T value) {
        CompletableFuture<T> completed = pending();
        completed.complete(value);
        return completed;
    }

    public static <T> CompletableFuture<T> failed(Throwable failure) {
        CompletableFuture<T> failed = pending();
        failed.completeExceptionally(failure);
        return failed;
    }

    /** For {@code exceptionallyCompose}: takes the other way after a failure with this code, and passes on any other failure. */
    public static <T> Function<Throwable, CompletableFuture<T>> on(
            ErrorCode code, Supplier<CompletableFuture<T>> otherWay) {
        return thrown -> TidewaterException.from(thrown).code() == code ? otherWay.get() : failed(thrown);
    }

    public static <T> CompletableFuture<T> supplyAsync(Supplier<T> step, Executor executor) {
        return done().thenApplyAsync(nothing -> step.get(), executor);
    }

    public static CompletableFuture<Void> allOf(CompletableFuture<?>... futures) {
        return watch(CompletableFuture.allOf(futures));
    }

    public static CompletableFuture<Object> anyOf(CompletableFuture<?>... futures) {
        return watch(CompletableFuture.anyOf(futures));
    }

    public static <T> CompletableFuture<T> pending() {
        return new WatchedFuture<>();
    }

    /** The outcome of a future that was made elsewhere. Cancelling it leaves that one alone. */
    public static <T> CompletableFuture<T> watch(CompletableFuture<T> foreign) {
        return done().thenCompose(nothing -> foreign);
    }
}
