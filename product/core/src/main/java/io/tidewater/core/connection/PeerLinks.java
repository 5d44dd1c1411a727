package io.tidewater.core.connection;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.protocol.routing.Admission;
import io.tidewater.protocol.routing.Transport;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A node's two connections to each peer, so that the calls that decide who owns what never queue behind rows. */
public record PeerLinks(Transport control, Transport data) implements Transport {
    @Override
    public CompletableFuture<List<Reply>> send(String address, List<Call<?>> calls) {
        CompletableFuture<List<Reply>> sent = (isControl(calls.getFirst()) ? control : data).send(address, calls);
        CompletableFuture<List<Reply>> replies = Futures.pending();
        sent.whenComplete((answers, failure) -> {
            if (failure == null) {
                replies.complete(answers);
            } else {
                replies.completeExceptionally(forClients(address, failure));
            }
        });
        replies.whenComplete((_, _) -> sent.cancel(false));
        return replies;
    }

    /** It is this node's token that a peer refuses, and a client whose call it passes on must not take that for its own. */
    private static Throwable forClients(String peer, Throwable failure) {
        TidewaterException cause = TidewaterException.from(failure);
        return cause.code() == ErrorCode.UNAUTHENTICATED || cause.code() == ErrorCode.FORBIDDEN
                ? new TidewaterException(
                        ErrorCode.UNAVAILABLE, peer + " refuses this node's `node` token: " + cause.getMessage(), cause)
                : failure;
    }

    @Override
    public void watch(Watcher watcher) {
        control.watch(watcher);
        data.watch(watcher);
    }

    @Override
    public void admitBy(Admission admission) {
        control.admitBy(admission);
        data.admitBy(admission);
    }

    /** The calls between nodes that are not about any one shard's tables. */
    private static boolean isControl(Call<?> call) {
        return call instanceof Call.Relay relay
                ? isControl(relay.call())
                : call instanceof Call.BetweenNodes && !(call instanceof Call.Routed);
    }
}
