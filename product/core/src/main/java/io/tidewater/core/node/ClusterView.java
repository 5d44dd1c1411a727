package io.tidewater.core.node;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.core.control.Directory;
import io.tidewater.core.control.Heirs;
import io.tidewater.core.control.Membership;
import io.tidewater.core.control.Placement;
import io.tidewater.core.format.ShardMap;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The cluster as this node saw it at one instant.
 *
 * @param live the live nodes in order of address, {@code self} among them
 * @param silent the addresses of those that show no sign of life
 */
record ClusterView(NodeStatus self, List<NodeStatus> live, List<String> silent, Placement placement, Heirs heirs) {
    static ClusterView of(NodeStatus self, Membership membership, ShardMap map, Directory directory) {
        List<NodeStatus> live = Stream.concat(membership.livePeers().stream(), Stream.of(self))
                .sorted(Comparator.comparing(NodeStatus::address))
                .toList();
        List<String> silent = membership.deadPeers();
        return new ClusterView(
                self, live, silent, new Placement(live, map.roots(), directory.isAtRest()), new Heirs(live, silent));
    }

    /**
     * Whether nine in ten of the other sound nodes are at ease. A majority is not enough: where all are short of cores
     * each is full by turns, and relieving those that are full just now sinks the rest.
     */
    boolean othersCope() {
        List<NodeStatus> others = soundOthers();
        long atEase = others.stream()
                .filter(node -> node.steady() && !node.lagging() && node.pool().triggered() == 0)
                .count();
        // Without the last test, relieving one node after another could leave a few with everything.
        return 10 * atEase >= 9L * others.size()
                && 2 * atEase >= placement.able().size();
    }

    /** Whether at least half of all the other nodes may be given shards. */
    boolean mostOthersAreSteady() {
        long steady = soundOthers().stream().filter(NodeStatus::steady).count();
        return steady > 0 && 2 * steady >= live.size() - 1;
    }

    private List<NodeStatus> soundOthers() {
        return placement.able().stream()
                .filter(node -> !node.address().equals(self.address()) && !node.failedLately())
                .toList();
    }

    /** Whether no shard is about to move, or to split for lack of shards. */
    boolean isSettled(int shardsPerNode) {
        return live.stream().allMatch(node -> node.steady() && !node.draining())
                && placement.moves().isEmpty()
                && placement.splits(shardsPerNode).stream().allMatch(Placement.Split::forLoad);
    }
}
