package io.tidewater.client;

import io.tidewater.api.error.TidewaterException;
import io.tidewater.client.http.HttpTransport;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/** Turns a future into a blocking call. */
record Waiter(HttpTransport transport) {
    /** An interrupt cancels the operation, and throws {@link CancellationException} with the thread's flag still set. */
    <T> T await(CompletableFuture<T> future) {
        if (!future.isDone() && transport.onOwnThread()) {
            future.cancel(false);
            throw new IllegalStateException("a callback cannot wait for the client that runs it: use async()");
        }
        try {
            return future.get();
        } catch (ExecutionException failed) {
            // A new exception, so that the stack trace shows the caller.
            TidewaterException cause = TidewaterException.from(failed);
            throw new TidewaterException(cause.code(), String.valueOf(cause.getMessage()), failed);
        } catch (InterruptedException interrupted) {
            future.cancel(false);
            Thread.currentThread().interrupt();
            if (future.isDone() && !future.isCompletedExceptionally()) {
                // It ended first, and may hold what only the caller can close.
                return future.join();
            }
            var cancelled = new CancellationException("interrupted while waiting for Tidewater");
            cancelled.initCause(interrupted);
            throw cancelled;
        }
    }
}
