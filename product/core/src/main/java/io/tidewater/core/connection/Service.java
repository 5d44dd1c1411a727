package io.tidewater.core.connection;

import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** What answers one connection's calls, with its sender's rights. Thread-safe. */
public interface Service {
    /** Throws if the sender may not make this call, or if it is wrong in itself. */
    void check(Call<?> call);

    /**
     * Does the work that needs no order, such as checking an append's rows, and gives what starts the call. Either may
     * throw. Cancelling the future abandons the call.
     */
    Supplier<CompletableFuture<? extends Reply>> prepare(Call<?> call);

    /**
     * An append of this many bytes, to a stream that has passed {@link #check}, has found no room. {@code letIn} completes when it stops waiting: with true if it is let
     * in, and with false if it is refused or given up.
     */
    void waits(Call.Append stream, int bytes, CompletableFuture<Boolean> letIn);
}
