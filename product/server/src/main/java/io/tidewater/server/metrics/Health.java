package io.tidewater.server.metrics;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.cluster.NodeStatus.ShardStatus;
import io.tidewater.api.wire.Reply;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/** Whether a load balancer should send requests to this node. */
final class Health {
    private final String address;
    private final BooleanSupplier hasMetPeers;

    /** Stays set through later takeovers, or one dead node would take every other out of the load balancer. */
    private volatile boolean sawAllServed;

    Health(String address, BooleanSupplier hasMetPeers) {
        this.hasMetPeers = hasMetPeers;
        this.address = address;
    }

    Optional<String> whyNotReady(Reply.Status status) {
        for (NodeStatus node : status.nodes()) {
            if (node.address().equals(address) && node.draining()) {
                return Optional.of("the node is stopping, or is cut off from the others");
            } else if (node.address().equals(address) && !node.storeReachable()) {
                return Optional.of("the node cannot reach the store");
            }
        }
        // It learns from heartbeats that the others serve every shard, even if they refuse its token.
        if (!hasMetPeers.getAsBoolean()) {
            return Optional.of("the node has not reached the other nodes yet, or they have not reached it");
        }
        if (!status.routes().isEmpty() && unservedShards(status) == 0) {
            sawAllServed = true;
        }
        return sawAllServed ? Optional.empty() : Optional.of("some shards are not served yet");
    }

    static int unservedShards(Reply.Status status) {
        Set<String> served = status.nodes().stream()
                .flatMap(node -> node.shards().stream())
                .filter(ShardStatus::serving)
                .map(ShardStatus::id)
                .collect(Collectors.toSet());
        return (int) status.routes().stream()
                .filter(route -> !served.contains(route.shard()))
                .count();
    }
}
