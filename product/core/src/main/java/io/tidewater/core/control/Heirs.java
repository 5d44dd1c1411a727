package io.tidewater.core.control;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.cluster.NodeStatus.ShardStatus;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.ShardMap;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Who takes a shard that has no owner, as pure functions of the nodes' statuses. A node's heirs are among those that
 * watch it and each other, so they agree on who is dead, and a takeover needs no word from the rest of the cluster.
 */
public final class Heirs {
    private final Map<String, NodeStatus> able = new LinkedHashMap<>();
    private final Ring everyone;
    private final Ring ableRing;

    /** The {@code silent} nodes keep their places, so that one death does not change the heirs of the next. */
    public Heirs(List<NodeStatus> live, List<String> silent) {
        live.stream().filter(Placement::isAble).forEach(node -> able.put(node.address(), node));
        everyone = new Ring(Stream.concat(live.stream().map(NodeStatus::address), silent.stream()));
        ableRing = new Ring(able.keySet().stream());
    }

    /** The shards that a node would be dealt if one other died, each with its present owner. */
    public Map<ShardId, String> inheritance(String heir, ShardMap map) {
        var owners = new LinkedHashMap<ShardId, String>();
        for (String address : ableRing.before(heir, Ring.REACH)) {
            deal(shardsOf(Objects.requireNonNull(able.get(address))), heirsOf(address), _ -> 0)
                    .forEach((shard, taker) -> {
                        if (taker.address().equals(heir)) {
                            owners.put(ShardId.parse(shard, map.roots()), address);
                        }
                    });
        }
        return owners;
    }

    /** The taker of each shard of a node that has failed. An heir that takes its turn keeps what it has followed. */
    Map<String, String> of(NodeStatus failed) {
        List<NodeStatus> heirs = heirsOf(failed.address());
        List<NodeStatus> fit = Takers.among(heirs, failed.shards());
        Map<String, NodeStatus> dealt = deal(shardsOf(failed), heirs, _ -> 0);
        dealt.putAll(deal(
                dealt.keySet().stream()
                        .filter(shard -> !fit.contains(dealt.get(shard)))
                        .toList(),
                fit,
                _ -> 0));
        return addresses(dealt);
    }

    /** The taker of each shard whose last owner is unknown, as in a new cluster. */
    Map<String, String> ofStrays(List<String> shards) {
        return addresses(deal(
                shards,
                Takers.among(List.copyOf(able.values()), List.of()),
                node -> node.shards().stream().filter(shard -> !shard.serving()).count()));
    }

    private List<NodeStatus> heirsOf(String address) {
        List<NodeStatus> neighbours = ableAmong(everyone.after(address, Ring.REACH));
        return neighbours.isEmpty() ? ableAmong(ableRing.after(address, Ring.REACH / 2)) : neighbours;
    }

    private List<NodeStatus> ableAmong(List<String> addresses) {
        return addresses.stream().map(able::get).filter(Objects::nonNull).toList();
    }

    private static List<String> shardsOf(NodeStatus node) {
        return node.shards().stream().map(ShardStatus::id).toList();
    }

    /** One to a node before any gets a second, each shard by its own order of preference (rendezvous hashing). */
    private static Map<String, NodeStatus> deal(
            List<String> shards, List<NodeStatus> takers, ToLongFunction<NodeStatus> begun) {
        long[] taking = takers.stream().mapToLong(begun).toArray();
        var dealt = new LinkedHashMap<String, NodeStatus>();
        for (String shard : shards) {
            IntStream.range(0, takers.size())
                    .boxed()
                    .min(Comparator.<Integer>comparingLong(i -> taking[i])
                            .thenComparingInt(i -> HashSpace.mix(HashSpace.mix(shard.hashCode())
                                    + takers.get(i).address().hashCode())))
                    .ifPresent(next -> {
                        taking[next]++;
                        dealt.put(shard, takers.get(next));
                    });
        }
        return dealt;
    }

    private static Map<String, String> addresses(Map<String, NodeStatus> dealt) {
        var addresses = new LinkedHashMap<String, String>();
        dealt.forEach((shard, taker) -> addresses.put(shard, taker.address()));
        return addresses;
    }
}
