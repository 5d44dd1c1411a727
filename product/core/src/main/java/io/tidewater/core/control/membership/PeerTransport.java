package io.tidewater.core.control.membership;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.runtime.Environment;
import io.tidewater.protocol.routing.Transport;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** How a node's own calls travel: to itself without the network, and round a cut through a node that it can reach. */
public final class PeerTransport implements Transport {
    private static final Duration LOOK_AT_RELAY = Duration.ofMillis(200);

    private final String address;
    private final Environment env;
    private final Peers peers;
    private final Function<Call<?>, CompletableFuture<Reply>> local;

    /** It must be used on the loop, as a router that runs there does. */
    public PeerTransport(
            String address, Environment env, Peers peers, Function<Call<?>, CompletableFuture<Reply>> local) {
        this.address = address;
        this.env = env;
        this.peers = peers;
        this.local = local;
    }

    @Override
    public CompletableFuture<List<Reply>> send(String to, List<Call<?>> calls) {
        if (to.equals(address)) {
            List<CompletableFuture<Reply>> replies = calls.stream().map(local).toList();
            CompletableFuture<List<Reply>> all = Futures.all(replies);
            all.whenComplete((_, _) -> replies.forEach(reply -> reply.cancel(false)));
            return all;
        }
        List<String> live = peers.reaches(to)
                ? List.of()
                : peers.live().stream().map(NodeStatus::address).toList();
        List<String> relays = live.stream().filter(peers::reaches).toList();
        if (!live.contains(to) || relays.isEmpty()) {
            return env.transport().send(to, calls);
        }
        String relay = relays.get(env.loop().random().nextInt(relays.size()));
        CompletableFuture<List<Reply>> sent = env.transport()
                .send(
                        relay,
                        calls.stream()
                                .<Call<?>>map(call -> new Call.Relay(to, call))
                                .toList());
        watch(sent, relay, to);
        return sent;
    }

    /** The caller hears when its target is replaced, but knows nothing of the relay, which may freeze too. */
    private void watch(CompletableFuture<List<Reply>> sent, String relay, String to) {
        env.loop().schedule(LOOK_AT_RELAY, () -> {
            if (!peers.reaches(relay) && (peers.reaches(to) || peers.isDead(relay))) {
                sent.completeExceptionally(
                        new TidewaterException(ErrorCode.UNAVAILABLE, relay + " fell silent on the way to " + to));
            } else if (!sent.isDone()) {
                watch(sent, relay, to);
            }
        });
    }

    /** Carries another node's call, to a member only. */
    public void relay(Call.Relay relay, CompletableFuture<Reply> reply) {
        if (!peers.reaches(relay.address()) || relay.call() instanceof Call.Relay) {
            reply.complete(
                    Reply.Failure.of(ErrorCode.UNAVAILABLE, "this node cannot reach " + relay.address() + " either"));
            return;
        }
        CompletableFuture<List<Reply>> sent = env.transport().send(relay.address(), List.of(relay.call()));
        sent.whenComplete(
                (replies, failure) -> reply.complete(failure == null ? replies.getFirst() : Reply.Failure.of(failure)));
        reply.whenComplete((_, _) -> sent.cancel(false));
    }
}
