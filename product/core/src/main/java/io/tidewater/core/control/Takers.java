package io.tidewater.core.control;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.cluster.NodeStatus.ShardStatus;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** Which nodes get shards that must go somewhere: none that is in trouble, unless sparing it would sink the rest. */
final class Takers {
    private Takers() {}

    /**
     * Where just half are steady, as one of two survivors, they would carry twice their part. They do so only if they
     * have the room, and not for a node that has merely failed before and serves its shards now.
     */
    static List<NodeStatus> among(List<NodeStatus> nodes, Collection<ShardStatus> shards) {
        List<NodeStatus> steady = nodes.stream().filter(NodeStatus::steady).toList();
        if (2 * steady.size() > nodes.size()) {
            return steady;
        }
        if (2 * steady.size() < nodes.size() || steady.stream().anyMatch(Takers::isHurried) || !fit(shards, steady)) {
            return nodes;
        }
        return nodes.stream()
                .filter(node -> node.steady()
                        || (node.failedLately() && node.shards().stream().anyMatch(ShardStatus::serving)))
                .toList();
    }

    /** In a burst every node is full by turns, so one that is not has only been lucky just now. */
    private static boolean isHurried(NodeStatus node) {
        return node.lagging() || node.pool().triggered() > 0;
    }

    /** Whether the nodes can carry these shards beside their own. One that they have begun to take counts once. */
    static boolean fit(Collection<ShardStatus> shards, List<NodeStatus> nodes) {
        List<String> added = shards.stream().map(ShardStatus::id).toList();
        Stream<ShardStatus> own =
                nodes.stream().flatMap(node -> node.shards().stream()).filter(shard -> !added.contains(shard.id()));
        return Stream.concat(own, shards.stream()).mapToLong(ShardStatus::load).sum()
                <= nodes.stream().mapToDouble(Placement::capacityOf).sum();
    }
}
