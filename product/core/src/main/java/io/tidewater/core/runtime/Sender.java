package io.tidewater.core.runtime;

import io.tidewater.api.wire.Reply;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/** Whoever waits for a call's reply. Appends are too many to have a future each. Any thread may use it. */
public interface Sender {
    /** A refusal is a {@link Reply.Failure}. */
    void answer(Reply reply);

    /** Whether it has stopped waiting. */
    boolean hasLeft();

    /** Names who is told how many nanoseconds an append has waited, if it is acknowledged. Only a connection's sender keeps time. */
    default void timeWith(LongConsumer waits) {}

    static Sender of(CompletableFuture<Reply> future) {
        return new Sender() {
            @Override
            public void answer(Reply reply) {
                future.complete(reply);
            }

            @Override
            public boolean hasLeft() {
                return future.isDone();
            }
        };
    }
}
