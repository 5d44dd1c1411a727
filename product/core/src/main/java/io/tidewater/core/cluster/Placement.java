package io.tidewater.core.cluster;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.cluster.NodeStatus.ShardStatus;
import io.tidewater.core.layout.ShardId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Which shards should move or split, as pure functions of the live nodes' statuses. Every node works out the same answers
 * and acts on those that name it, so there is no leader; when views differ, the logs settle it.
 *
 * <p>There is one rule. A node's <em>level</em> is its share of the hash space for its size, plus the load that it is
 * offered beyond half its capacity. A shard moves between nodes whose levels are more than a band apart, if the taker
 * stays below the giver's old level even with a price added to the shard. Each move so lowers the higher of two levels,
 * and while the nodes state the same loads they come to an end. A node that is left well above the mean splits a shard,
 * so that it has a lighter one to give.
 */
public final class Placement {
    /** The level of a node that has just its share of the hash space, and so of the tables and of the next burst. */
    private static final double FAIR_SHARE = 0.5;

    /** Load below this share of a node's capacity delays nobody, so it moves nothing. */
    static final double FREE_LOAD = 0.5;

    private static final double BAND = 0.1;

    /** A shard counts as this much heavier at its new node, which it reaches with a pause and a cold cache. */
    private static final double PRICE = 1.25;

    /** A new process runs slow code and has every writer to greet, so its capacity comes gradually, over this long. */
    private static final double WARMING_MILLIS = 60_000;

    /** Splits for load stop at this many times the usual number of shards, since each has its own bill. */
    private static final int MOST_SHARDS_FACTOR = 2;

    public record Move(String shard, String from, NodeStatus to) {}

    /** A split that is {@code forLoad} is worthwhile only if the load would divide. */
    public record Split(String shard, String owner, boolean forLoad) {}

    /** What a node carries, or a shard adds: a share of the hash space, and a load. */
    private record Burden(double space, double load) {
        Burden plus(Burden other, double times) {
            return new Burden(space + times * other.space, load + times * other.load);
        }
    }

    private record Seat(NodeStatus node, Burden burden, double level) {}

    private final List<NodeStatus> able;
    private final int roots;
    private final Map<String, String> givers;
    private final double allCapacity;

    /**
     * Places shards among these live nodes, which are in order of address.
     *
     * @param givers for a shard, the node that gave it away, and to which it does not go back
     */
    public Placement(List<NodeStatus> live, int roots, Map<String, String> givers) {
        this.givers = givers;
        this.able = live.stream().filter(Placement::isAble).toList();
        this.roots = roots;
        this.allCapacity = able.stream().mapToDouble(Placement::capacityOf).sum();
    }

    static boolean isAble(NodeStatus node) {
        return node.storeReachable() && !node.draining();
    }

    /** Where shards that must go somewhere may go: to no full node, unless most are, when sparing them would sink the rest. */
    static List<NodeStatus> targetsAmong(List<NodeStatus> nodes) {
        List<NodeStatus> steady = nodes.stream().filter(NodeStatus::steady).toList();
        return 2 * steady.size() >= nodes.size() ? steady : nodes;
    }

    /** Whether the node has been up for long enough to carry what it has, and so may be given one more shard. */
    public static boolean isWarmedTo(NodeStatus node, long nowMillis) {
        return isWarmedTo(
                node, node.shards().stream().mapToDouble(ShardStatus::load).sum(), nowMillis);
    }

    private static boolean isWarmedTo(NodeStatus node, double load, long nowMillis) {
        return load <= capacityOf(node) * Math.max(0, nowMillis - node.startedAtMillis()) / WARMING_MILLIS;
    }

    /** The nodes that can take shards, in order of address. */
    public List<NodeStatus> able() {
        return able;
    }

    /**
     * At most one move for each node: the highest gives to the lowest, the next to the next, and so on. A node that is
     * full keeps its turn and the move waits, or each burst would make new pairs, and some of those would find a move.
     */
    public List<Move> moves() {
        List<Seat> seats = lowestFirst(able);
        Deque<Seat> takers = new ArrayDeque<>(trusted(seats));
        double band = bandAt(meanOf(trusted(seats)));
        var moves = new ArrayList<Move>();
        for (Seat giver : seats.reversed()) {
            Seat taker = takers.peekFirst();
            if (taker == null || giver.level() - taker.level() <= band) {
                break;
            }
            bestShard(giver, taker)
                    .ifPresent(shard -> moves.add(new Move(
                            shard.id(),
                            giver.node().address(),
                            takers.removeFirst().node())));
        }
        return moves.stream().filter(move -> move.to().steady()).toList();
    }

    private Optional<ShardStatus> bestShard(Seat giver, Seat taker) {
        return giver.node().shards().stream()
                .filter(shard -> shard.serving() && levelWith(taker, shard, PRICE) < giver.level())
                .filter(shard -> !taker.node().address().equals(givers.get(shard.id())))
                .min(Comparator.comparingDouble(
                        shard -> Math.max(levelWith(giver, shard, -1), levelWith(taker, shard, 1))));
    }

    /** Where a draining node's shards go: the heaviest first, each to the target that it leaves lowest. */
    public List<Move> evacuate(NodeStatus leaver, List<NodeStatus> takers, long nowMillis) {
        var seats = new ArrayList<>(lowestFirst(targetsAmong(takers)));
        var moves = new ArrayList<Move>();
        for (ShardStatus shard : leaver.shards().stream()
                .sorted(Comparator.comparingLong(ShardStatus::load).reversed())
                .toList()) {
            Seat lowest = Collections.min(
                    seats,
                    Comparator.<Seat, Boolean>comparing(seat ->
                                    !isWarmedTo(seat.node(), seat.burden().load(), nowMillis))
                            .thenComparingDouble(seat -> levelWith(seat, shard, 1)));
            seats.set(seats.indexOf(lowest), seat(lowest.node(), lowest.burden().plus(burdenOf(shard), 1)));
            moves.add(new Move(shard.id(), leaver.address(), lowest.node()));
        }
        return moves;
    }

    /**
     * The widest shards while there are too few for the nodes. After that, those of a node that can give none away,
     * lightest first. A node splits only the first of its own that would divide.
     */
    public List<Split> splits(int shardsPerNode) {
        int shards = able.stream().mapToInt(node -> node.shards().size()).sum();
        long missing = able.stream().filter(NodeStatus::steady).count() * shardsPerNode - shards;
        if (missing > 0) {
            return able.stream()
                    .flatMap(node -> node.shards().stream().map(shard -> new Split(shard.id(), node.address(), false)))
                    .sorted(Comparator.<Split>comparingInt(
                                    split -> split.shard().length())
                            .thenComparing(Split::shard))
                    .limit(Math.min(missing, 1 + shards / 4))
                    .toList();
        }
        List<Seat> seats = trusted(lowestFirst(able));
        if (shards >= MOST_SHARDS_FACTOR * shardsPerNode * able.size()
                || seats.isEmpty()
                || !seats.getFirst().node().steady()) {
            return List.of();
        }
        double mean = meanOf(seats);
        double band = bandAt(mean);
        var splits = new ArrayList<Split>();
        for (Seat seat : seats) {
            if (seat.level() > mean + band - BAND / 2
                    && seat.level() - seats.getFirst().level() > band
                    && bestShard(seat, seats.getFirst()).isEmpty()) {
                seat.node().shards().stream()
                        .sorted(Comparator.comparingDouble(shard -> -levelWith(seat, shard, -1)))
                        .forEach(shard -> splits.add(
                                new Split(shard.id(), seat.node().address(), excess(seat.node(), seat.burden()) > 0)));
            }
        }
        return splits;
    }

    /** Load is lumpier than the hash space, and evening it out as finely would take many moves and many logs. */
    private static double bandAt(double meanLevel) {
        return BAND + Math.max(0, meanLevel - FAIR_SHARE);
    }

    private static double meanOf(List<Seat> seats) {
        return seats.stream().mapToDouble(Seat::level).average().orElse(FAIR_SHARE);
    }

    private static List<Seat> trusted(List<Seat> seats) {
        return seats.stream().filter(seat -> !seat.node().failedLately()).toList();
    }

    private List<Seat> lowestFirst(List<NodeStatus> nodes) {
        return nodes.stream()
                .map(node -> seat(
                        node,
                        node.shards().stream().map(this::burdenOf).reduce(new Burden(0, 0), (a, b) -> a.plus(b, 1))))
                // Of two that differ only by rounding, the one with fewer logs to write takes first.
                .sorted(Comparator.<Seat>comparingLong(seat -> Math.round(seat.level() * 1e6))
                        .thenComparingInt(seat -> seat.node().shards().size()))
                .toList();
    }

    private Seat seat(NodeStatus node, Burden burden) {
        return new Seat(
                node, burden, FAIR_SHARE * burden.space() * allCapacity / capacityOf(node) + excess(node, burden));
    }

    private double levelWith(Seat seat, ShardStatus shard, double times) {
        return seat(seat.node(), seat.burden().plus(burdenOf(shard), times)).level();
    }

    /** 0 up to the free load, and 1 at capacity. It rises ever more steeply, as queueing does. */
    private static double excess(NodeStatus node, Burden burden) {
        double over = Math.max(0, burden.load() / capacityOf(node) - FREE_LOAD) / (1 - FREE_LOAD);
        return over * over;
    }

    private Burden burdenOf(ShardStatus shard) {
        return new Burden(ShardId.shareOf(shard.id(), roots), (double) shard.load());
    }

    static double capacityOf(NodeStatus node) {
        return (double) Math.max(1, Objects.requireNonNullElse(node.capacity(), Standing.LOAD_PER_CORE));
    }
}
