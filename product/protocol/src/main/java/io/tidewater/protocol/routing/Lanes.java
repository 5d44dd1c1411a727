package io.tidewater.protocol.routing;

import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The connections over which one thread of a node passes appends on. Both methods are called on that thread. Each append
 * is sent once, and failing or cancelling its {@code reply} gives it up.
 */
public interface Lanes extends Transport {
    void send(String address, Call.Append append, CompletableFuture<Reply> reply);

    /**
     * Asks for room for rows that are not here yet.
     *
     * @param stream an append of that stream, without rows
     * @param granted is run when there is room. A refusal completes {@code reply} instead
     * @return takes the append after that, as long as {@code reply} has not ended
     */
    Consumer<Call.Append> ask(
            String address, Call.Append stream, int bytes, Runnable granted, CompletableFuture<Reply> reply);
}
