package io.tidewater.core.control;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.cluster.NodeStatus.ShardStatus;
import io.tidewater.core.format.ShardId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * Which shards should move or split, as pure functions of the live nodes' statuses. Every node works out the same answers
 * and acts on those that name it, so there is no leader; when views differ, the logs settle it.
 *
 * <p>There is one rule. A node's <em>level</em> is its share of the hash space for its size, plus the load that it is
 * offered beyond half its capacity. A shard moves between nodes whose levels are more than a band apart, if the taker
 * stays below the giver's old level even with a price added to the shard. Each move so lowers the higher of two levels,
 * and under a steady load they come to an end.
 */
public final class Placement {
    /** The level of a node that has just its share of the hash space, and so of the tables and of the next burst. */
    private static final double FAIR_SHARE = 0.5;

    /** Load below this share of a node's capacity delays nobody, so it moves nothing. */
    static final double FREE_LOAD = 0.5;

    private static final double BAND = 0.1;

    /** A shard counts as this much heavier at its new node, which it reaches with a pause and a cold cache. */
    private static final double PRICE = 1.25;

    /**
     * A steady load measures some percent apart from time to time, so the taker's is taken to be higher. The allowance
     * grows once shards have come to rest, or noise would sooner or later set off every move that had just failed the test.
     */
    private static final double NOISE_IN_MOTION = 1.05;

    private static final double NOISE_AT_REST = 1.2;

    /** Once shards have come to rest, the slack is this many times as wide. */
    private static final double SLACK_AT_REST = 3;

    /** A node whose excess is above this is past its capacity by more than noise, and gets no slack. */
    private static final double OVERLOADED = 1.05;

    /** One log carries about this load, with one write at a time. */
    private static final long HOT_LOAD = 120_000_000;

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
    private final double noise;
    private final double allCapacity;
    private final double slack;
    private final double hotLoad;
    private final boolean atRest;

    /** A node that is steady then has probably only caught up for a moment. */
    private final boolean mostAreFull;

    /**
     * Places shards among these nodes.
     *
     * @param live every live node, in order of address
     * @param atRest lately no shard has changed hands, and the load has not risen
     */
    public Placement(List<NodeStatus> live, int roots, boolean atRest) {
        this.noise = atRest ? NOISE_AT_REST : NOISE_IN_MOTION;
        this.able = live.stream().filter(Placement::isAble).toList();
        this.roots = roots;
        this.allCapacity = able.stream().mapToDouble(Placement::capacityOf).sum();
        double allLoad = able.stream()
                .flatMap(node -> node.shards().stream())
                .mapToDouble(ShardStatus::load)
                .sum();
        this.slack = Math.min(1, excess(allLoad, Math.max(1, allCapacity))) * (atRest ? SLACK_AT_REST : 1);
        this.hotLoad = HOT_LOAD * (atRest ? PRICE : 1);
        this.atRest = atRest;
        this.mostAreFull = 2
                        * able.stream()
                                .filter(node -> !node.steady() && !node.failedLately())
                                .count()
                > able.size();
    }

    /**
     * How much wider the band is for this node. In a busy cluster half of the nodes are above the mean whatever is done,
     * and load is too lumpy to even out finely, so they would split and move shards without end.
     */
    private double slackOf(Seat giver) {
        return excess(giver.node(), giver.burden()) < OVERLOADED ? slack : 0;
    }

    static boolean isAble(NodeStatus node) {
        return node.storeReachable() && !node.draining();
    }

    /** The nodes that can take shards, in order of address. */
    public List<NodeStatus> able() {
        return able;
    }

    /** At most one move for each node: the highest gives to the lowest that is steady, the next to the next, and so on. */
    public List<Move> moves() {
        List<Seat> seats = lowestFirst(able);
        Deque<Seat> takers = new ArrayDeque<>(
                seats.stream().filter(seat -> seat.node().steady()).toList());
        var moves = new ArrayList<Move>();
        for (Seat giver : seats.reversed()) {
            Seat taker = takers.peekFirst();
            if (taker == null || giver.level() - taker.level() <= BAND) {
                break;
            }
            // One that lacks its share of the hash space, as after a long absence, is no matter of lumpy load.
            boolean lacksItsShare = taker.level() < FAIR_SHARE - BAND;
            // While the load is rising, it still measures less than it is.
            boolean hasRoom = atRest && excess(taker.node(), taker.burden()) < 1;
            if (mostAreFull && !hasRoom && !lacksItsShare) {
                break;
            }
            if (!lacksItsShare && giver.level() - taker.level() <= BAND + slackOf(giver)) {
                continue;
            }
            bestShard(giver, taker)
                    .ifPresent(shard -> moves.add(new Move(
                            shard.id(),
                            giver.node().address(),
                            takers.removeFirst().node())));
        }
        return moves;
    }

    private Optional<ShardStatus> bestShard(Seat giver, Seat taker) {
        return giver.node().shards().stream()
                .filter(shard -> shard.serving() && pricedLevel(taker, shard) < giver.level())
                .min(Comparator.comparingDouble(
                        shard -> Math.max(levelWith(giver, shard, -1), levelWith(taker, shard, 1))));
    }

    /** Where a draining node's shards go: the heaviest first, each to the target that it leaves lowest. */
    public List<Move> evacuate(NodeStatus leaver, List<NodeStatus> takers) {
        var seats = new ArrayList<>(lowestFirst(Takers.among(takers, leaver.shards())));
        var moves = new ArrayList<Move>();
        for (ShardStatus shard : leaver.shards().stream()
                .sorted(Comparator.comparingLong(ShardStatus::load).reversed())
                .toList()) {
            Seat lowest = Collections.min(seats, Comparator.comparingDouble(seat -> levelWith(seat, shard, 1)));
            seats.set(seats.indexOf(lowest), seat(lowest.node(), lowest.burden().plus(burdenOf(shard), 1)));
            moves.add(new Move(shard.id(), leaver.address(), lowest.node()));
        }
        return moves;
    }

    /** The widest shards while there are too few for the nodes, and otherwise those too heavy or wide to place. */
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
        if (mostAreFull || shards >= MOST_SHARDS_FACTOR * shardsPerNode * able.size()) {
            return List.of();
        }
        List<Seat> seats = lowestFirst(able);
        double mean = seats.stream().mapToDouble(Seat::level).average().orElse(0);
        // A node may be full because of one shard that no other has room for, and only a split can help it.
        boolean mostCope = 2 * able.stream().filter(NodeStatus::steady).count() > able.size();
        boolean calm = seats.stream().allMatch(seat -> seat.node().steady() && excess(seat.node(), seat.burden()) == 0);
        var splits = new ArrayList<Split>();
        for (Seat seat : seats) {
            boolean stuck = seat(
                                            seat.node(),
                                            new Burden(
                                                    seat.burden().space(),
                                                    seat.burden().load() / noise))
                                    .level()
                            > mean + slackOf(seat) / 2
                    && excess(seat.node(), seat.burden()) > BAND
                    && bestShard(seat, seats.getFirst()).isEmpty();
            double tooHeavy = stuck ? Math.min(HOT_LOAD, seat.burden().load() / 4) : hotLoad;
            seat.node().shards().stream()
                    .filter(shard -> (seat.node().steady() || mostCope) && shard.load() > tooHeavy)
                    .forEach(shard ->
                            splits.add(new Split(shard.id(), seat.node().address(), true)));
            if (calm && seat.level() > mean + BAND / 2) {
                tooWide(seat, seats.getFirst())
                        .ifPresent(shard ->
                                splits.add(new Split(shard.id(), seat.node().address(), false)));
            }
        }
        return splits;
    }

    /**
     * Shards are halves of halves, so whole ones can leave a node a quarter over its share, and every burst then waits
     * for that node. This is the shard to split, if none can move and half of one could.
     */
    private Optional<ShardStatus> tooWide(Seat giver, Seat taker) {
        if (giver.level() - taker.level() <= BAND || bestShard(giver, taker).isPresent()) {
            return Optional.empty();
        }
        return giver.node().shards().stream()
                .max(Comparator.comparingInt(shard -> shard.id().length()))
                .filter(shard -> levelWith(taker, shard, PRICE / 2) < giver.level());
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

    private double pricedLevel(Seat taker, ShardStatus shard) {
        Burden after = taker.burden().plus(burdenOf(shard), PRICE);
        return seat(taker.node(), new Burden(after.space(), after.load() * noise))
                .level();
    }

    private double levelWith(Seat seat, ShardStatus shard, double times) {
        return seat(seat.node(), seat.burden().plus(burdenOf(shard), times)).level();
    }

    /** 0 up to the free load, and 1 at capacity. */
    private static double excess(NodeStatus node, Burden burden) {
        return excess(burden.load(), capacityOf(node));
    }

    private static double excess(double load, double capacity) {
        return Math.max(0, load / capacity - FREE_LOAD) / (1 - FREE_LOAD);
    }

    private Burden burdenOf(ShardStatus shard) {
        return new Burden(ShardId.shareOf(shard.id(), roots), (double) shard.load());
    }

    static double capacityOf(NodeStatus node) {
        return (double) Math.max(1, Objects.requireNonNullElse(node.capacity(), Standing.LOAD_PER_CORE));
    }
}
