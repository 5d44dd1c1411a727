package io.tidewater.protocol.routing;

import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The connections over which one thread of a node passes appends on. Everything here is called on that thread, and each append is
 * sent once. Appends are too many to have a future each, or a copy of their rows.
 */
public interface Lanes extends Transport {
    /** Is told how a call has ended. */
    interface Waiter {
        void answered(Reply reply);

        /** The outcome is unknown. */
        void failed(TidewaterException why);

        /** Whether it has been told, or has stopped waiting. Nothing more of the call is sent then. */
        boolean isOver();
    }

    /** What a connection knows of a stream, which saves it a search for the stream's next append. */
    interface Hint {}

    /** A call that is under way. */
    interface Sent {
        /** Tells the other node that nobody waits for the reply any more. */
        void cancel();

        @Nullable
        Hint hint();

        /** Sends the rows for which {@link #ask} has got room. The arguments are those of {@link #send}. */
        void deliver(Call.Append head, ByteBuffer rows);
    }

    /** Names what says how long a stream's batch that is sent now may wait for others to share a busy connection's write. */
    void holdBatchesFor(Supplier<Duration> patience);

    /**
     * Gives null if the waiter has been failed at once.
     *
     * @param head the append, whose own rows are ignored
     * @param rows lent until this returns. They are copied only if they cannot be written at once
     * @param hint from an append that differed at most in its batch and its bearer
     */
    @Nullable
    Sent send(String address, Call.Append head, ByteBuffer rows, @Nullable Hint hint, Waiter waiter);

    /**
     * Asks for room for rows that are not here yet. Gives null if the waiter has been failed at once.
     *
     * @param stream an append of that stream, without rows
     * @param granted is run when there is room. A refusal goes to the waiter instead
     */
    @Nullable
    Sent ask(String address, Call.Append stream, int bytes, Runnable granted, Waiter waiter);
}
