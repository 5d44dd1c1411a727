package io.tidewater.core.cluster;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.cluster.NodeStatus.ShardStatus;
import io.tidewater.core.layout.ShardId;
import io.tidewater.core.layout.ShardMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Who should own what, as pure functions of the live nodes' statuses. Every node works out the same answers and acts on
 * those that name it, so there is no leader; when views differ, the logs settle it.
 */
public final class Placement {
    /** What an idle shard weighs, in bytes a second, so that an idle cluster balances by count. */
    private static final long IDLE_LOAD = 200_000;

    /** A shard below this load is never split for being hot. */
    private static final long HOT_LOAD = 40_000_000;

    /** Nodes within this factor of the mean are left alone. */
    private static final double TOLERANCE = 1.12;

    /** A move must narrow the gap between two nodes by a margin, or noise would send the shard back. */
    private static final double MARGIN = 1.3;

    /** A node this far above the mean, with no shard small enough to move, splits one. */
    private static final double LOPSIDED = 1.15;

    /** About a tenth of what a node of four cores carries. */
    static final long BUSY_NODE = 12_000_000;

    /**
     * Differences in capacity count to this power. Part of a node's CPU does not grow with its load, so one that is given
     * more measures as faster still.
     */
    private static final double TRUST = 0.8;

    /** Equal machines measure this far apart, as their neighbours on the host come and go. */
    private static final double NOISE = 1.12;

    /** A node counts as at most this many times faster or slower than the median node, in case its measure is wrong. */
    private static final double MOST_UNEQUAL = 3;

    /** A move that is {@code forLoad} rests on a measure, which may be noise. */
    public record Move(String shard, String from, NodeStatus to, boolean forLoad) {}

    /** A split that is {@code forLoad} is worthwhile only if the load would divide. */
    public record Split(String shard, String owner, boolean forLoad) {}

    private final List<NodeStatus> able;
    private final Map<String, Double> slowness;
    private final boolean busy;

    /** @param live every live node, in order of address */
    public Placement(List<NodeStatus> live) {
        this.able = live.stream()
                .filter(node -> node.storeReachable() && !node.draining())
                .toList();
        this.busy = able.stream().anyMatch(node -> loadOf(node) >= BUSY_NODE);
        this.slowness = slownessOf(able);
    }

    /** The nodes that can take shards, in order of address. */
    public List<NodeStatus> able() {
        return able;
    }

    /** Whether there is enough load that a needless move or split would be felt. */
    public boolean isBusy() {
        return busy;
    }

    /**
     * Deals shards that have no owner, one to a node before any gets a second. Each shard has its own order of preference
     * among the nodes, so that its heir is known beforehand, and every node is heir to about as many.
     */
    public Map<ShardId, String> deal(List<ShardId> orphans) {
        return deal(orphans, able);
    }

    /** The shards that a node would be dealt if one other died, each with its present owner. */
    public Map<ShardId, String> inheritance(String heir, ShardMap map) {
        var owners = new LinkedHashMap<ShardId, String>();
        for (NodeStatus owner : able) {
            List<ShardId> shards = owner.shards().stream()
                    .filter(ShardStatus::serving)
                    .map(shard -> ShardId.parse(shard.id(), map.roots()))
                    .sorted(Comparator.comparingLong(ShardId::start))
                    .toList();
            List<NodeStatus> others = able.stream()
                    .filter(node -> !node.address().equals(owner.address()))
                    .toList();
            deal(shards, others).forEach((shard, taker) -> {
                if (taker.equals(heir)) {
                    owners.put(shard, owner.address());
                }
            });
        }
        return owners;
    }

    private static Map<ShardId, String> deal(List<ShardId> orphans, List<NodeStatus> takers) {
        if (orphans.isEmpty() || takers.isEmpty()) {
            return Map.of();
        }
        long[] taking = takers.stream()
                .mapToLong(node ->
                        node.shards().stream().filter(shard -> !shard.serving()).count())
                .toArray();
        var dealt = new LinkedHashMap<ShardId, String>();
        for (ShardId orphan : orphans) {
            int next = IntStream.range(0, takers.size())
                    .boxed()
                    .min(Comparator.<Integer>comparingLong(i -> taking[i])
                            .thenComparingInt(i -> preference(orphan, takers.get(i))))
                    .orElseThrow();
            taking[next]++;
            dealt.put(orphan, takers.get(next).address());
        }
        return dealt;
    }

    /** Rendezvous hashing. */
    private static int preference(ShardId shard, NodeStatus node) {
        return HashSpace.mix(
                HashSpace.mix(shard.name().hashCode()) + node.address().hashCode());
    }

    public List<Move> moves() {
        return moves(_ -> false);
    }

    /**
     * At most one move for each node: the heaviest gives to the lightest, the next to the next, and so on.
     *
     * @param ready the shards that could move at once, which are preferred to slightly better ones
     */
    public List<Move> moves(Predicate<String> ready) {
        List<NodeStatus> byWeight =
                able.stream().sorted(Comparator.comparingLong(this::weightOf)).toList();
        long mean = meanWeight();
        Deque<NodeStatus> takers =
                new ArrayDeque<>(byWeight.stream().filter(NodeStatus::steady).toList());
        var moves = new ArrayList<Move>();
        for (NodeStatus giver : byWeight.reversed()) {
            NodeStatus taker = takers.peekFirst();
            if (taker == null || (weightOf(giver) <= mean * TOLERANCE && weightOf(taker) >= mean / TOLERANCE)) {
                break;
            }
            long gap = weightOf(giver) - weightOf(taker);
            boolean byCount = !busy && giver.shards().size() > taker.shards().size() + 1;
            ToLongFunction<ShardStatus> gapLeft =
                    shard -> Math.abs(gap - weightOn(giver, shard) - weightOn(taker, shard))
                            - (ready.test(shard.id()) ? gap / 8 : 0);
            giver.shards().stream()
                    .filter(shard -> fits(shard, giver, taker))
                    .min(Comparator.comparingLong(gapLeft))
                    .ifPresent(
                            shard -> moves.add(new Move(shard.id(), giver.address(), takers.removeFirst(), !byCount)));
        }
        return moves;
    }

    private boolean fits(ShardStatus shard, NodeStatus giver, NodeStatus taker) {
        return weightOn(taker, shard) * MARGIN < weightOf(giver) - weightOf(taker);
    }

    public NodeStatus lightest(List<NodeStatus> nodes) {
        return Collections.min(nodes, Comparator.comparingLong(this::weightOf));
    }

    /** Where a draining node's shards go: the heaviest first, each to the node that is then lightest. */
    public List<Move> evacuate(NodeStatus leaver, List<NodeStatus> takers) {
        var weights = new LinkedHashMap<NodeStatus, Long>();
        takers.forEach(node -> weights.put(node, weightOf(node)));
        var moves = new ArrayList<Move>();
        for (ShardStatus shard : leaver.shards().stream()
                .sorted(Comparator.<ShardStatus>comparingLong(Placement::weightOf)
                        .reversed())
                .toList()) {
            NodeStatus lightest = Collections.min(weights.entrySet(), Map.Entry.comparingByValue())
                    .getKey();
            weights.merge(lightest, weightOn(lightest, shard), Long::sum);
            moves.add(new Move(shard.id(), leaver.address(), lightest, false));
        }
        return moves;
    }

    /**
     * The widest shards while there are too few for the nodes, and otherwise those too heavy to place well. Going by
     * load alone would halve the range round one busy tablet again and again, and leave empty shards.
     */
    public List<Split> splits(int shardsPerNode) {
        record Owned(ShardStatus shard, String owner) {}
        List<Owned> widestFirst = able.stream()
                .flatMap(node -> node.shards().stream().map(shard -> new Owned(shard, node.address())))
                .sorted(Comparator.<Owned>comparingInt(
                                owned -> owned.shard().id().length())
                        .thenComparingLong(owned -> -(owned.shard().load() / IDLE_LOAD))
                        .thenComparing(owned -> owned.shard().id()))
                .toList();
        long missing = able.stream().filter(NodeStatus::steady).count() * shardsPerNode - widestFirst.size();
        if (missing > 0) {
            return widestFirst.stream()
                    .limit(Math.min(missing, 1 + widestFirst.size() / 4))
                    .map(owned -> new Split(owned.shard().id(), owned.owner(), false))
                    .toList();
        }
        long mean = meanWeight();
        long hot = Math.max(HOT_LOAD, mean * 2 / 3);
        Set<String> lopsided = widestFirst.size() < 2 * shardsPerNode * able.size() ? lopsided() : Set.of();
        return widestFirst.stream()
                .filter(owned ->
                        shardsPerNode > 0 && owned.shard().load() > (lopsided.contains(owned.owner()) ? mean / 8 : hot))
                .map(owned -> new Split(owned.shard().id(), owned.owner(), true))
                .toList();
    }

    /** A tablet never divides, so a shard that is nearly all one tablet gains nothing from a split. */
    public static boolean isDivisible(long load, long heaviestTablet) {
        return heaviestTablet < load - load / 8;
    }

    Set<String> underMean() {
        long mean = meanWeight();
        return able.stream()
                .filter(node -> weightOf(node) < mean)
                .map(NodeStatus::address)
                .collect(Collectors.toSet());
    }

    private Set<String> lopsided() {
        long mean = meanWeight();
        if (!isBusy() || !able.stream().allMatch(NodeStatus::steady)) {
            return Set.of();
        }
        NodeStatus lightest = lightest(able);
        return able.stream()
                .filter(node -> weightOf(node) > mean * LOPSIDED)
                .filter(node -> node.shards().stream().noneMatch(shard -> fits(shard, node, lightest)))
                .map(NodeStatus::address)
                .collect(Collectors.toSet());
    }

    private long meanWeight() {
        return able.stream().mapToLong(this::weightOf).sum() / Math.max(1, able.size());
    }

    /** Its load as a median node would feel it, so that equal weights mean equal room to spare. */
    private long weightOf(NodeStatus node) {
        return node.shards().stream().mapToLong(shard -> weightOn(node, shard)).sum();
    }

    private long weightOn(NodeStatus node, ShardStatus shard) {
        return IDLE_LOAD + (long) (shard.load() * slowness.getOrDefault(node.address(), 1.0));
    }

    private static Map<String, Double> slownessOf(List<NodeStatus> nodes) {
        var capacities = new HashMap<String, Long>();
        for (NodeStatus node : nodes) {
            if (node.capacity() != null && node.capacity() > 0) {
                capacities.put(node.address(), node.capacity());
            }
        }
        long median = capacities.values().stream()
                .sorted()
                .skip(capacities.size() / 2)
                .findFirst()
                .orElse(0L);
        var slowness = new HashMap<String, Double>();
        capacities.forEach((address, capacity) -> slowness.put(address, believed((double) median / capacity)));
        return slowness;
    }

    private static double believed(double measuredSlowness) {
        double beyondNoise = measuredSlowness / Math.clamp(measuredSlowness, 1 / NOISE, NOISE);
        return Math.clamp(StrictMath.pow(beyondNoise, TRUST), 1 / MOST_UNEQUAL, MOST_UNEQUAL);
    }

    private static long loadOf(NodeStatus node) {
        return node.shards().stream().mapToLong(Placement::weightOf).sum();
    }

    private static long weightOf(ShardStatus shard) {
        return IDLE_LOAD + shard.load();
    }
}
