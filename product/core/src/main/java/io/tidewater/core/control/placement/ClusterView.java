package io.tidewater.core.control.placement;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.cluster.NodeStatus.ShardStatus;
import io.tidewater.api.cluster.Zones;
import io.tidewater.core.control.membership.Peers;
import io.tidewater.core.control.membership.Ring;
import io.tidewater.core.format.ClusterMap;
import io.tidewater.core.format.ShardId;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The cluster as one node sees it at one instant, and who follows whom in it. It is a value, with no clock and no I/O. */
public final class ClusterView {

    /** A node that serves a shard or is taking it over. */
    public record Holder(NodeStatus node, ShardStatus shard) {}

    private static final Comparator<Holder> CREDIBILITY = Comparator.<Holder, Boolean>comparing(
                    holder -> holder.node().storeReachable())
            .thenComparing(holder -> holder.shard().serving())
            .thenComparingLong(holder -> holder.shard().epoch());

    private final ClusterMap map;
    private final List<NodeStatus> live;
    private final List<String> silent;
    private final Map<String, ClusterMap.Assignment> places;
    private final Map<String, Holder> holders = new HashMap<>();
    private final Map<String, NodeStatus> takers = new LinkedHashMap<>();
    private final Map<String, String> zones = new TreeMap<>();
    private final Ring everyone;
    private final Ring takersRing;

    /**
     * Surveys these nodes.
     *
     * @param live in order of address
     * @param silent those that show no sign of life. They keep their places on the ring, so one death changes no other standby
     */
    public ClusterView(ClusterMap map, List<NodeStatus> live, List<String> silent) {
        this.map = map;
        this.live = live;
        this.silent = silent;
        this.places = map.placesByShard();
        for (NodeStatus node : live) {
            zones.compute(node.address(), (_, _) -> node.zone());
            for (ShardStatus shard : node.shards()) {
                holders.merge(shard.id(), new Holder(node, shard), (a, b) -> CREDIBILITY.compare(a, b) >= 0 ? a : b);
            }
        }
        List<NodeStatus> able = live.stream().filter(Peers::isAble).toList();
        List<NodeStatus> sound = able.stream()
                .filter(node -> !map.drains(node)
                        && !(node.failedLately() && node.shards().isEmpty()))
                .toList();
        // A shard whose node has just died is in no status, and is taken to have the mean load.
        double load = holders.values().stream()
                        .mapToLong(holder -> holder.shard().load())
                        .average()
                        .orElse(0)
                * Math.max(places.size(), holders.size());
        (suffice(sound, able.size(), load) ? sound : able).forEach(node -> takers.put(node.address(), node));
        everyone = new Ring(Stream.concat(live.stream().map(NodeStatus::address), silent.stream()), zones);
        takersRing = new Ring(takers.keySet().stream(), zones);
    }

    /** Whether some of so many nodes can do without the rest. */
    static boolean suffice(List<NodeStatus> some, int all, double load) {
        return 2 * some.size() >= all
                && load <= some.stream().mapToDouble(Placement::capacityOf).sum();
    }

    public ClusterMap map() {
        return map;
    }

    public List<NodeStatus> live() {
        return live;
    }

    public List<String> silent() {
        return silent;
    }

    /** Those of the live nodes that have one, by address. */
    public Map<String, String> zones() {
        return Collections.unmodifiableMap(zones);
    }

    public ClusterMap.@Nullable Assignment placeOf(String shard) {
        return places.get(shard);
    }

    public @Nullable Holder holderOf(String shard) {
        return holders.get(shard);
    }

    /** The nodes that get shards which must go somewhere: none that is in trouble, unless the rest are too few to carry them. */
    public List<NodeStatus> takers() {
        return List.copyOf(takers.values());
    }

    /**
     * The takers that may stand by for a node. They watch it and each other, so they agree on who is dead. Those of its own zone
     * would be lost with it, and are left out if there are others.
     */
    List<String> neighboursOf(String address, @Nullable String zone) {
        List<String> ring = everyone.after(address, zone, Ring.REACH).stream()
                .filter(takers::containsKey)
                .toList();
        List<String> near = ring.isEmpty() ? takersRing.after(address, zone, Ring.REACH / 2) : ring;
        List<String> apart = near.stream()
                .filter(other -> Zones.areApart(zone, zones.get(other)))
                .toList();
        return apart.isEmpty() ? near : apart;
    }

    /** Who takes over from this holder: the map's standby, or without one a neighbour. */
    Optional<String> standbyOf(Holder holder) {
        List<String> near = neighboursOf(holder.node().address(), holder.node().zone());
        return Optional.ofNullable(placeOf(holder.shard().id()))
                .map(ClusterMap.Assignment::standby)
                .filter(near::contains)
                .or(() -> inTurn(near, holder.node().shards().indexOf(holder.shard())));
    }

    /** Who takes a shard whose last owner is unknown, as in a new cluster. Each gets one arc, which spreads buckets and tablets. */
    Optional<String> takerOfStray(ShardId shard) {
        long middle = (shard.start() + shard.end()) / 2;
        return inTurn(List.copyOf(takers.keySet()), (int) (middle * takers.size() / HashSpace.SIZE));
    }

    private static Optional<String> inTurn(List<String> nodes, int turn) {
        return nodes.isEmpty() ? Optional.empty() : Optional.of(nodes.get(turn % nodes.size()));
    }

    /** The shards that a node stands by for. */
    public List<Holder> followedBy(String standby) {
        List<String> owners = everyone.before(standby, Ring.REACH);
        return live.stream()
                .filter(node -> owners.contains(node.address()))
                .flatMap(node -> node.shards().stream().map(shard -> new Holder(node, shard)))
                .filter(holder -> standbyOf(holder).filter(standby::equals).isPresent())
                .toList();
    }

    /** The node to which the map tells this holder to hand its shard. */
    public Optional<NodeStatus> destinationOf(Holder holder) {
        return Optional.ofNullable(placeOf(holder.shard().id()))
                .filter(place -> holder.shard().serving()
                        && place.movesFrom() == holder.shard().epoch())
                .filter(place -> !place.owner().equals(holder.node().address()))
                .map(place -> takers.get(place.owner()));
    }

    /** The node that wrote the map, if it still runs. */
    public Optional<NodeStatus> placer() {
        return live.stream()
                .filter(node -> ClusterMap.Member.of(node).equals(map.placer()))
                .findFirst();
    }
}
