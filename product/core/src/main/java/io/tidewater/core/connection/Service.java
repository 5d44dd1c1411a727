package io.tidewater.core.connection;

import io.tidewater.api.frame.Frame;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.shard.Binding;
import io.tidewater.core.shard.Sender;
import java.util.concurrent.CompletableFuture;

/** What answers one connection's calls, with its sender's rights. Thread-safe. */
public interface Service {
    /** May throw. Cancelling the future abandons the call. */
    CompletableFuture<? extends Reply> answer(Call<?> call);

    /** Whether the node is short of connections, and so passes even writers' calls on to their owners. */
    default boolean isCrowded() {
        return false;
    }

    /** Throws if the sender may not append to this stream, or if its fields are wrong. */
    default void check(Call.Append stream) {}

    /**
     * Checks a batch of a stream that has passed {@link #check}, which needs no order and may throw, and gives what
     * starts the append.
     */
    default Runnable prepare(Binding stream, Frame.Append batch, Sender sender) {
        return () -> answer(stream.complete(batch)).thenAccept(sender::answer);
    }

    /** An append is being acknowledged, this long after it came. */
    default void acknowledged(Binding stream, long nanos) {}

    /**
     * An append of this many bytes has found no room. {@code letIn} completes when it stops waiting: with true if it is
     * let in, and with false if it is refused or given up.
     */
    default void waits(Binding stream, int bytes, CompletableFuture<Boolean> letIn) {}
}
