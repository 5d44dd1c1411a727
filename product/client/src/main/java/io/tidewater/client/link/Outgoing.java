package io.tidewater.client.link;

import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A call on one connection that has no reply yet. */
final class Outgoing {
    final int id;
    final CompletableFuture<Reply> reply;
    final long madeNanos;
    Call<?> call;

    /** Set while the rows are elsewhere: what is run when there is room for them. */
    @Nullable
    Runnable onRoom;

    int awaitedBytes;

    /** What it uses of the connection's allowance. */
    int unaskedBytes;

    /** Where it waits, if it had to ask for credit. */
    Credits.@Nullable Stream queue;

    /** What an append's stream shares, in whichever format. */
    Credits.@Nullable Line line;

    boolean granted;

    /** For how long the node has answered pings, and not this. */
    int owedSeconds;

    Outgoing(int id, Call<?> call, CompletableFuture<Reply> reply, long madeNanos) {
        this.id = id;
        this.call = call;
        this.reply = reply;
        this.madeNanos = madeNanos;
    }

    /** The node has no deadline for an ask while it grants others of its stream, nor for rows that are still on their way here. */
    boolean mayWait(long sinceNanos) {
        boolean creditFlows = line != null && line.grantedNanos - sinceNanos >= 0;
        return onRoom != null ? granted || creditFlows : queue != null && creditFlows;
    }

    int rowBytes() {
        return call instanceof Call.Append append ? append.rows().length : 0;
    }
}
