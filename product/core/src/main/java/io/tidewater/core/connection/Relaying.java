package io.tidewater.core.connection;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.client.routing.Transport;
import io.tidewater.protocol.frame.Frame;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Passes a client's call on to its owner over a standing connection, which saves the client a handshake. It is sent
 * once and nothing is kept: whatever goes wrong, the client hears of it and decides. Thread-safe.
 */
@SuppressWarnings("UndefinedEquals") // Futures are keys by identity.
public final class Relaying {
    private final String address;
    private final RouteFeed routes;
    private final Transport peers;
    private final Set<String> silent = ConcurrentHashMap.newKeySet();
    private final Map<CompletableFuture<Reply>, String> underWay = Collections.synchronizedMap(new LinkedHashMap<>());

    public Relaying(String address, RouteFeed routes, Transport peers) {
        this.address = address;
        this.routes = routes;
        this.peers = peers;
        peers.watch(this::changed);
    }

    /** An owner that is silent here may only be cut from this node, so the client is left to try it itself. */
    public boolean isForAnother(Call<?> call) {
        if (!Frame.isRelayed(call)) {
            return false;
        }
        String owner = ownerOf(call);
        return !owner.equals(address) && !silent.contains(owner);
    }

    /** This node, if none is known. */
    public String ownerOf(Call<?> call) {
        return Objects.requireNonNullElse(routes.ownerOf(((Call.Routed<?>) call).position()), address);
    }

    public CompletableFuture<Reply> passOn(Call<?> call) {
        String owner = ownerOf(call);
        CompletableFuture<List<Reply>> sent = peers.send(owner, List.of(call));
        CompletableFuture<Reply> reply = sent.handle((replies, thrown) -> thrown == null
                ? replies.getFirst()
                : failure(String.valueOf(TidewaterException.from(thrown).getMessage())));
        underWay.put(reply, owner);
        reply.whenComplete((_, _) -> {
            underWay.remove(reply);
            sent.cancel(false);
        });
        return reply;
    }

    private void changed(String peer, Transport.Health health) {
        if (health != Transport.Health.SILENT) {
            silent.remove(peer);
            return;
        }
        silent.add(peer);
        Map<CompletableFuture<Reply>, String> calls;
        synchronized (underWay) {
            calls = new LinkedHashMap<>(underWay);
        }
        calls.forEach((reply, owner) -> {
            if (owner.equals(peer)) {
                reply.complete(failure(peer + " is silent"));
            }
        });
    }

    private Reply failure(String why) {
        return Reply.Failure.of(ErrorCode.UNAVAILABLE, address + " could not pass the call on: " + why);
    }
}
