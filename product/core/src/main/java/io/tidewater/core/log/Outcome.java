package io.tidewater.core.log;

import io.tidewater.api.wire.Reply;
import java.util.concurrent.CompletableFuture;

/** Is told once, on the loop, how a call or a record ended. For appends, which are too many to have futures. */
public interface Outcome {
    /** The reply may be a refusal. */
    void ended(Reply reply);

    void failed(Throwable why);

    /** For work that tells the outcome itself, unless it fails. */
    default void failsWith(CompletableFuture<?> work) {
        work.whenComplete((_, why) -> {
            if (why != null) {
                failed(why);
            }
        });
    }

    default void follow(CompletableFuture<Reply> future) {
        failsWith(future.thenAccept(this::ended));
    }
}
