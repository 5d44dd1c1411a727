package io.tidewater.core.connection;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.frame.Frame;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.client.routing.Transport;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Passes a client's call on to its owner over a standing connection, which saves the client a handshake. It is sent
 * once and nothing is kept: whatever goes wrong, the client hears of it and decides. Thread-safe.
 */
public record Relaying(String address, RouteFeed routes, Transport peers) {
    public boolean isForAnother(Call<?> call) {
        return Frame.isRelayed(call) && !ownerOf(call).equals(address);
    }

    /** The reply of whichever node owns the call's shard now. */
    public CompletableFuture<Reply> passOn(Call<?> call) {
        CompletableFuture<List<Reply>> sent = peers.send(ownerOf(call), List.of(call));
        CompletableFuture<Reply> reply = sent.handle((replies, thrown) -> thrown == null
                ? replies.getFirst()
                : Reply.Failure.of(
                        ErrorCode.UNAVAILABLE,
                        address + " could not pass the call on: "
                                + TidewaterException.from(thrown).getMessage()));
        reply.whenComplete((_, _) -> sent.cancel(false));
        return reply;
    }

    private String ownerOf(Call<?> call) {
        return Objects.requireNonNullElse(routes.ownerOf(((Call.Routed<?>) call).position()), address);
    }
}
