package io.tidewater.core.shard;

import io.tidewater.api.wire.Reply;
import java.util.concurrent.CompletableFuture;

/** Whoever waits for a call's reply. Any thread may use it. */
public interface Sender {
    void answer(Reply reply);

    /** Whether it has stopped waiting. */
    boolean hasLeft();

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
