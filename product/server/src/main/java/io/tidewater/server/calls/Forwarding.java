package io.tidewater.server.calls;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.wire.AppendKind;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Deadlines;
import io.tidewater.api.wire.Reply;
import io.tidewater.protocol.routing.Caller;
import io.tidewater.protocol.routing.Operation;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Retries a call on its sender's behalf, and never claims to know more of the outcome than it does. */
final class Forwarding {
    /** Outlasts any takeover, and ends before the 60 s after which proxies commonly give up. */
    static final long LIMIT_MILLIS = 45_000;

    /** These say that one copy of a batch stored nothing, and nothing about an earlier copy. */
    private static final Set<ErrorCode> ABOUT_ONE_COPY = EnumSet.of(
            ErrorCode.STREAM_FENCED,
            ErrorCode.NO_SUCH_STREAM,
            ErrorCode.NO_SUCH_TABLE,
            ErrorCode.OFFSET_GAP,
            ErrorCode.OFFSET_OVERLAP);

    private Forwarding() {}

    static <R extends Reply> CompletableFuture<R> send(Caller owners, Call.Routed<R> call) {
        long limit = LIMIT_MILLIS + Deadlines.waitMillis(call);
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
                                        : refused(call, thrown, lastRetry.get() != null))));
    }

    /** Fails a reply that is not there in time. A call that waits its turn needs this, since its own time starts late. */
    static <T> CompletableFuture<T> within(long limitMillis, CompletableFuture<T> reply) {
        var timer = new CompletableFuture<Boolean>();
        timer.completeOnTimeout(true, limitMillis, TimeUnit.MILLISECONDS)
                .thenRun(() -> reply.completeExceptionally(gaveUp(null, limitMillis)));
        reply.whenComplete((_, _) -> timer.cancel(false));
        return reply;
    }

    /** Sends a batch once the one before is answered. If that must be sent again, so must this. Any other failure is not this one's. */
    static CompletableFuture<Reply> after(
            CompletableFuture<? extends Reply> before,
            Supplier<CompletableFuture<? extends Reply>> send,
            Executor executor,
            long limitMillis) {
        return within(
                limitMillis,
                before.handle((_, thrown) -> thrown != null
                                && TidewaterException.from(thrown).code().retryable())
                        .thenComposeAsync(
                                stuck -> (stuck ? before : send.get()).thenApply(Reply.class::cast), executor));
    }

    private static TidewaterException gaveUp(@Nullable TidewaterException lastRetry, long afterMillis) {
        return new TidewaterException(
                lastRetry != null && lastRetry.code() == ErrorCode.BUSY ? ErrorCode.BUSY : ErrorCode.UNAVAILABLE,
                "the outcome is unknown after " + afterMillis / 1000 + " s: "
                        + (lastRetry == null ? "the shard's owner did not answer" : lastRetry.getMessage()));
    }

    /** The sender knows of one copy only, and would take a refusal to mean that the batch is not stored. A stored post's copy is never refused while its table lasts. */
    private static Throwable refused(Call<?> call, Throwable thrown, boolean retried) {
        var refusal = TidewaterException.from(thrown);
        return retried
                        && call instanceof Call.Append append
                        && !(append.kind() instanceof AppendKind.Post)
                        && ABOUT_ONE_COPY.contains(refusal.code())
                ? new TidewaterException(
                        ErrorCode.UNAVAILABLE,
                        "the batch may be stored, though a second copy of it was refused: " + refusal.getMessage())
                : thrown;
    }
}
