package io.tidewater.core.shard.calls;

import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Lets the next copy of a call join the first, for work that may take longer than a call is held. Runs on the loop. */
final class CallsUnderWay {
    private final Map<Call<?>, CompletableFuture<Reply>> replies = new HashMap<>();

    CompletableFuture<Reply> joinOrStart(Call<?> call, Supplier<CompletableFuture<Reply>> start) {
        CompletableFuture<Reply> reply = replies.get(call);
        if (reply == null) {
            reply = start.get();
            replies.put(call, reply);
            reply.whenComplete((_, _) -> replies.remove(call));
        }
        return reply;
    }
}
