package io.tidewater.server.calls;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.client.routing.Caller;
import io.tidewater.client.routing.Operation;
import io.tidewater.client.routing.SecondCopy;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Retries a call on its sender's behalf, and never claims to know more of the outcome than it does. */
final class Forwarding {
    /** Outlasts any takeover, and ends before the 60 s after which proxies commonly give up. */
    private static final long LIMIT_MILLIS = 45_000;

    private Forwarding() {}

    static <R extends Reply> CompletableFuture<R> send(Caller owners, Call.Routed<R> call) {
        long limit = LIMIT_MILLIS + (call instanceof Call.Watch watch ? watch.waitMillis() : 0);
        var lastRetry = new AtomicReference<@Nullable TidewaterException>();
        return Operation.run(
                owners,
                operation -> operation
                        .call(call, lastRetry::set)
                        .copy()
                        .orTimeout(limit, TimeUnit.MILLISECONDS)
                        .exceptionallyCompose(thrown -> CompletableFuture.failedFuture(
                                thrown instanceof TimeoutException
                                        ? gaveUp(lastRetry.get(), limit)
                                        : lastRetry.get() == null ? thrown : SecondCopy.refusal(call, thrown))));
    }

    private static TidewaterException gaveUp(@Nullable TidewaterException lastRetry, long afterMillis) {
        return new TidewaterException(
                lastRetry != null && lastRetry.code() == ErrorCode.BUSY ? ErrorCode.BUSY : ErrorCode.UNAVAILABLE,
                "the outcome is unknown after " + afterMillis / 1000 + " s: "
                        + (lastRetry == null ? "the shard's owner did not answer" : lastRetry.getMessage()));
    }
}
