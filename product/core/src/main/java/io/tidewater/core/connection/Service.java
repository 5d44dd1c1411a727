package io.tidewater.core.connection;

import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.runtime.Binding;
import io.tidewater.core.runtime.Sender;
import io.tidewater.protocol.frame.Frame;
import java.util.concurrent.CompletableFuture;

/** What answers one connection's calls, with its sender's rights. Thread-safe. */
public interface Service {
    /** Throws if the sender may not make this call, or if it is wrong in itself. */
    void check(Call<?> call);

    /** How many streams the sender may bind. */
    default int streamNumbers() {
        return Frame.STREAM_NUMBERS;
    }

    /** Starts a call that is no append. May throw. Cancelling the future abandons the call. */
    CompletableFuture<? extends Reply> answer(Call<?> call);

    /**
     * Checks an append's batch, which needs no order, and gives what starts the append. Either may throw. Its stream has
     * passed {@link #check}. Unless overridden, the append is answered like any other call.
     */
    default Runnable prepare(Binding binding, Call.Append append, Sender sender) {
        return () -> answer(append)
                .whenComplete((reply, thrown) -> sender.answer(thrown == null ? reply : Reply.Failure.of(thrown)));
    }

    /**
     * An append of this many bytes, to a stream that has passed {@link #check}, has found no room. {@code letIn} completes when it stops waiting: with true if it is let
     * in, and with false if it is refused or given up.
     */
    void waits(Call.Append stream, int bytes, CompletableFuture<Boolean> letIn);
}
