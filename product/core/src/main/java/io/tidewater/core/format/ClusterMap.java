package io.tidewater.core.format;

import io.tidewater.api.cluster.NodeStatus;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Where the placer wants the shards. Maps are numbered, each is whole, and whoever wrote the newest is the placer. A map says
 * only who should try to claim a shard, so one that is old, lost or wrong costs moves and never a row.
 *
 * @param placer absent only from a map that stands for one which could not be read
 * @param aside the nodes that are to have no shards, since they were much slower than their peers
 */
public record ClusterMap(long number, @Nullable Member placer, List<Assignment> shards, List<Member> aside) {

    /** One run of a node's process. */
    public record Member(String address, String run) {

        public static Member of(NodeStatus node) {
            return new Member(node.address(), node.run());
        }
    }

    /**
     * One shard's intended owner, and the node that takes over if its present one fails.
     *
     * @param movesFrom the epoch whose owner is to hand the shard over, or 0. So no order outlives the claim that it was meant for
     * @param splits whether the owner is to split it
     */
    public record Assignment(
            String shard, String owner, @Nullable String standby, long movesFrom, boolean splits) {}

    public static ClusterMap empty(long number) {
        return new ClusterMap(number, null, List.of(), List.of());
    }

    public boolean drains(NodeStatus node) {
        return aside.contains(Member.of(node));
    }

    public Map<String, Assignment> placesByShard() {
        return shards.stream().collect(Collectors.toMap(Assignment::shard, place -> place, (first, _) -> first));
    }

    public boolean saysTheSameAs(ClusterMap other) {
        return equals(new ClusterMap(number, other.placer, other.shards, other.aside));
    }
}
