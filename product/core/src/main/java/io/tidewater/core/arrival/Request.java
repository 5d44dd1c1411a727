package io.tidewater.core.arrival;

import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.runtime.Sender;
import java.util.concurrent.CompletableFuture;

/**
 * Any routed call but an append, on its way to a shard.
 *
 * @param reply cancelled if the caller goes away
 */
public record Request(Call.Routed<?> call, CompletableFuture<Reply> reply) implements Arrival {
    @Override
    public long position() {
        return call.position();
    }

    @Override
    public Sender sender() {
        return Sender.of(reply);
    }
}
