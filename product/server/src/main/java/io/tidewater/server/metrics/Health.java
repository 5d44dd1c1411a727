package io.tidewater.server.metrics;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.cluster.NodeStatus.ShardStatus;
import io.tidewater.api.wire.Reply;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * Decides whether this node is ready: a load balancer may send it requests, and a rolling restart may stop the next node.
 * Thread-safe.
 */
public final class Health {
    /** A cluster that is in trouble may never settle, and must not hold up a rolling restart that is meant to cure it. */
    static final Duration LONGEST_WAIT_FOR_SHARE = Duration.ofSeconds(30);

    private final String address;
    private final BooleanSupplier hasMetPeers;
    private final BooleanSupplier hadItsShare;
    private final BooleanSupplier catchingUp;
    private final LongSupplier nanoTime;
    private final long shareDueNanos;

    // Each stays set through later takeovers, or one dead node would take every other out of the load balancer.
    private volatile boolean sawAllServed;
    private volatile boolean carriesItsShare;

    /** @param newcomer whether the node joins a busy cluster, and so is ready only once it carries its share of the shards */
    public Health(
            String address,
            BooleanSupplier hasMetPeers,
            BooleanSupplier hadItsShare,
            BooleanSupplier catchingUp,
            boolean newcomer,
            LongSupplier nanoTime) {
        this.address = address;
        this.hasMetPeers = hasMetPeers;
        this.hadItsShare = hadItsShare;
        this.catchingUp = catchingUp;
        this.nanoTime = nanoTime;
        this.shareDueNanos = nanoTime.getAsLong() + LONGEST_WAIT_FOR_SHARE.toNanos();
        this.carriesItsShare = !newcomer;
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
        if (!sawAllServed) {
            return Optional.of("some shards are not served yet");
        }
        if ((hadItsShare.getAsBoolean() && !catchingUp.getAsBoolean()) || nanoTime.getAsLong() - shareDueNanos >= 0) {
            carriesItsShare = true;
        }
        return carriesItsShare ? Optional.empty() : Optional.of("the node is still taking its share of the shards");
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
