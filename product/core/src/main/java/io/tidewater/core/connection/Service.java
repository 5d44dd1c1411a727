package io.tidewater.core.connection;

import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.runtime.Binding;
import io.tidewater.core.runtime.Sender;
import io.tidewater.protocol.frame.Frame;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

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
     * Passes an append on if another node owns its shard, and returns whether it has. May throw. Its stream has passed {@link #check}.
     *
     * @param head the append, whose own rows are to be ignored
     * @param rows lent until this returns
     */
    default boolean passOn(Binding binding, Call.Append head, ByteBuffer rows, Sender sender) {
        return false;
    }

    /**
     * Starts an append that was not passed on, behind its stream's earlier ones. May throw. Its stream has passed {@link #check}. Unless overridden, the append is
     * answered like any other call.
     *
     * @param bulk checks the rows if they are too many for the calling thread
     */
    default void append(Binding binding, Call.Append append, Sender sender, Executor bulk) {
        answer(append)
                .whenComplete((reply, thrown) -> sender.answer(thrown == null ? reply : Reply.Failure.of(thrown)));
    }

    /**
     * Asks a stream's owner to set memory aside for an append of this many bytes. The stream has passed {@link #check},
     * and the same {@code sender} later comes to {@link #passOn} or {@link #append}. The result completes when the append may be sent, or
     * with a {@link Reply.Failure} or an exception that refuses it. Unless overridden, there is always room.
     *
     * @param over completes once the append has been started, or never will be
     */
    default CompletableFuture<?> credit(Call.Append stream, int bytes, Sender sender, CompletableFuture<?> over) {
        return Futures.done();
    }

    /** A stream with what {@link #append} would add to each of its appends, which then need not be copied for that. */
    default Call.Append marked(Call.Append stream) {
        return stream;
    }

    /** Whether the appends for this place in the hash space go on to another node. If not, {@link #passOn} need not be tried. */
    default boolean passesOn(long position) {
        return false;
    }
}
