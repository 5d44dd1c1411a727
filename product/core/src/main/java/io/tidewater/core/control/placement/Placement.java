package io.tidewater.core.control.placement;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.cluster.NodeReport;
import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.cluster.NodeStatus.ShardStatus;
import io.tidewater.core.format.ClusterMap;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.ShardMap;
import io.tidewater.core.runtime.Settings;
import io.tidewater.core.runtime.Timing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The next {@link ClusterMap}, as a pure function of the last one and of what the nodes report. It empties nodes that are
 * {@link Outliers} or are stopping, levels the rest, orders splits, and gives each shard a standby.
 *
 * <p>A node's <em>level</em> is its share of the hash space for its size, plus the load that it is offered beyond half its
 * capacity. A shard moves between nodes whose levels are more than a band apart, if the taker stays below the giver's old
 * level even with a price added to the shard. Each move so lowers the higher of two levels, and moves come to an end.
 */
public final class Placement {

    /** The offered load that keeps one core busy. */
    static final long LOAD_PER_CORE = 60_000_000;

    /** Beyond this the node's one loop is the limit. */
    private static final int MOST_USEFUL_CORES = 16;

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

    /** One log carries about this load. */
    private static final long HOT_LOAD = 120_000_000;

    /** For each node of a small cluster: about 150 appends a second, and so many tablets. */
    private static final long SMALL_LOAD = 1_000_000;

    private static final int FEW_TABLETS = 1000;

    /** Splits for load stop at this many times the usual number of shards, since each has its own bill. */
    private static final int MOST_SHARDS_FACTOR = 2;

    /** So many shards may be changing hands at once, or this share of them if that is more. */
    private static final int MOVES_AT_ONCE = 8;

    private static final double SHARE_MOVING_AT_ONCE = 0.02;

    /** A node that may have shards, with those that it is to have. */
    private final class Seat {
        final NodeStatus node;
        final List<ShardStatus> shards = new ArrayList<>();

        /** Whether it may be given more. */
        final boolean open;

        double space;
        double load;

        /** It is giving or taking a shard, which a node does one at a time unless another must be emptied. */
        boolean busy;

        Seat(NodeStatus node, boolean open) {
            this.node = node;
            this.open = open;
        }

        void add(ShardStatus shard) {
            shards.add(shard);
            space += spaceOf(shard);
            load += (double) shard.load();
        }

        double level() {
            return levelAt(space, load);
        }

        double levelWith(ShardStatus shard, double times) {
            return levelAt(space + times * spaceOf(shard), load + times * (double) shard.load());
        }

        double pricedLevelWith(ShardStatus shard) {
            return levelAt(space + PRICE * spaceOf(shard), (load + PRICE * (double) shard.load()) * noise);
        }

        double levelAt(double someSpace, double someLoad) {
            return FAIR_SHARE * someSpace * allCapacity / capacityOf(node) + excessOf(someLoad, capacityOf(node));
        }

        double excess() {
            return excessOf(load, capacityOf(node));
        }

        /**
         * How much wider the band is for this node. In a busy cluster half of the nodes are above the mean whatever is done,
         * and load is too lumpy to even out finely. One that is past its capacity by more than noise gets no slack.
         */
        double slack() {
            double mean = Math.min(1, excessOf(allLoad, allCapacity));
            double atOthers = seats.values().stream()
                    .filter(seat -> !seat.equals(this))
                    .mapToDouble(Seat::excess)
                    .max()
                    .orElse(0);
            // Without the busiest of the others, a load that ebbs for a moment would have its moves undone.
            double slack = atRest ? SLACK_AT_REST * Math.max(mean, atOthers) : mean;
            return excess() < NOISE_IN_MOTION ? slack : 0;
        }
    }

    /** Of two that differ only by rounding, the one with fewer logs to write takes first. */
    private static final Comparator<Seat> LOWEST_FIRST = Comparator.<Seat>comparingLong(
                    seat -> Math.round(seat.level() * 1e6))
            .thenComparingInt(seat -> seat.shards.size());

    private final ClusterView view;
    private final List<String> shards;
    private final int roots;
    private final boolean atRest;
    private final boolean hasShrunk;
    private final double noise;
    private final double allCapacity;
    private final double allLoad;
    private final boolean mostAreFull;
    private final Map<String, Seat> seats = new LinkedHashMap<>();
    private final Map<String, NodeStatus> moves = new LinkedHashMap<>();
    private final Set<String> splits = new HashSet<>();
    private int movesLeft;

    /**
     * Works out the placement.
     *
     * @param atRest lately no shard has changed hands, and the load has not risen
     * @param hasShrunk see {@link RoutingTable#hasShrunkLately}
     * @param overdue see {@link Placer#overdue}
     */
    public Placement(
            ClusterView last,
            ShardMap known,
            Settings settings,
            boolean atRest,
            boolean hasShrunk,
            Set<String> overdue) {
        var outliers = new Outliers(last, new Timing(settings.failureTimeout()));
        ClusterMap map = last.map();
        this.view = new ClusterView(
                new ClusterMap(map.number(), map.placer(), map.shards(), outliers.drained(overdue)),
                last.live(),
                last.silent());
        this.shards = known.shards().stream().map(ShardId::name).toList();
        this.roots = known.roots();
        this.atRest = atRest;
        this.hasShrunk = hasShrunk;
        this.noise = atRest ? NOISE_AT_REST : NOISE_IN_MOTION;
        this.mostAreFull = outliers.areMost(outliers::isFull);
        this.movesLeft = Math.max(MOVES_AT_ONCE, (int) (SHARE_MOVING_AT_ONCE * shards.size()));
        List<ClusterView.Holder> holders =
                shards.stream().map(view::holderOf).filter(Objects::nonNull).toList();
        this.allLoad = holders.stream()
                .mapToDouble(holder -> (double) holder.shard().load())
                .sum();
        this.allCapacity =
                view.takers().stream().mapToDouble(Placement::capacityOf).sum();
        view.takers()
                .forEach(node -> seats.put(node.address(), new Seat(node, node.steady() && !outliers.isFull(node))));

        List<ClusterView.Holder> homeless =
                holders.stream().filter(holder -> !seat(holder)).toList();
        if (!seats.isEmpty()) {
            evacuate(homeless, outliers);
            if (holders.size() == shards.size() && homeless.isEmpty()) {
                noteTakeovers();
                level();
                boolean isSmall = settings.shards() == 0 && isSmall(holders);
                split(Math.min(settings.shardsPerNode(), isSmall ? 1 : Integer.MAX_VALUE), !isSmall);
            }
        }
    }

    /** The shards that are to change hands, each with its next owner. */
    public Map<String, NodeStatus> moves() {
        return moves;
    }

    /** Whether every node may have shards, and none is about to move or split. */
    public boolean isSettled() {
        return moves.isEmpty()
                && splits.isEmpty()
                && seats.values().stream()
                                .filter(seat -> seat.open && !seat.busy)
                                .count()
                        == view.live().size();
    }

    /**
     * Whether a node that has joined has been given its shards, and the nodes that are fit for more could do without one of them. A large
     * cluster is seldom settled, since some node is usually drained or cooling down.
     */
    public boolean hasItsShare(String address) {
        Seat own = seats.get(address);
        List<NodeStatus> others = seats.values().stream()
                .filter(seat -> seat.open && !seat.node.address().equals(address))
                .map(seat -> seat.node)
                .toList();
        return isSettled()
                || (own != null
                        && own.open
                        && !own.busy
                        && own.level() >= FAIR_SHARE - BAND
                        && ClusterView.suffice(others, view.live().size(), allLoad));
    }

    /** A shard that nobody holds keeps its place, which tells its standby to take it. */
    ClusterMap toMap(NodeStatus placer) {
        var places = new ArrayList<ClusterMap.Assignment>();
        var standbys = new HashMap<String, Map<String, String>>();
        for (String shard : shards) {
            ClusterView.Holder holder = view.holderOf(shard);
            if (holder == null) {
                Optional.ofNullable(view.placeOf(shard)).ifPresent(places::add);
            } else {
                places.add(new ClusterMap.Assignment(
                        shard,
                        moves.getOrDefault(shard, holder.node()).address(),
                        standbys.computeIfAbsent(holder.node().address(), _ -> standbysFor(holder.node()))
                                .get(shard),
                        moves.containsKey(shard) ? holder.shard().epoch() : 0,
                        splits.contains(shard)));
            }
        }
        return new ClusterMap(
                view.map().number() + 1,
                ClusterMap.Member.of(placer),
                places,
                view.map().aside());
    }

    /** Counts the shard where it is, or where it is going. Gives false if its node may not keep it. */
    private boolean seat(ClusterView.Holder holder) {
        Seat from = seats.get(holder.node().address());
        Optional<Seat> to = view.destinationOf(holder)
                .map(node -> seats.get(node.address()))
                .filter(seat -> seat.open || from == null);
        if (to.isPresent()) {
            move(holder.shard(), from, to.get());
        } else if (from != null) {
            from.add(holder.shard());
        }
        return to.isPresent() || from != null;
    }

    private void move(ShardStatus shard, @Nullable Seat from, Seat to) {
        moves.put(shard.id(), to.node);
        movesLeft--;
        to.add(shard);
        to.busy = true;
        if (from != null) {
            from.busy = true;
        }
    }

    /**
     * A slow node's shards go all at once to their standbys, which have read their logs, unless others have much more room. A node
     * that stops has time to pack, so its shards go where there is most room, and it cannot wait for other moves.
     */
    private void evacuate(List<ClusterView.Holder> homeless, Outliers outliers) {
        List<Seat> open = seats.values().stream()
                .filter(seat -> seat.open && !outliers.mayBeNext(seat.node))
                .toList();
        Collection<Seat> takers =
                ClusterView.suffice(open.stream().map(seat -> seat.node).toList(), seats.size(), allLoad)
                        ? open
                        : seats.values();
        var emptied = new HashSet<String>();
        for (ClusterView.Holder holder : homeless.stream()
                .filter(holder -> holder.shard().serving() && holder.node().storeReachable())
                .sorted(Comparator.<ClusterView.Holder, String>comparing(
                                holder -> holder.node().address())
                        .thenComparingLong(holder -> -holder.shard().load()))
                .toList()) {
            boolean stops = holder.node().draining();
            if (stops || movesLeft > 0 || emptied.contains(holder.node().address())) {
                emptied.add(holder.node().address());
                Seat lowest =
                        Collections.min(takers, Comparator.comparingDouble(seat -> seat.levelWith(holder.shard(), 1)));
                move(
                        holder.shard(),
                        null,
                        view.standbyOf(holder)
                                .map(seats::get)
                                .filter(standby -> takers.contains(standby)
                                        && standby.level() - lowest.level() <= (stops ? 0 : BAND))
                                .orElse(lowest));
            }
        }
    }

    /** A node that tells of a shard which another has claimed since is dead or behind with the news, and is left alone too. */
    private void noteTakeovers() {
        for (Seat seat : seats.values()) {
            for (ShardStatus shard : seat.node.shards()) {
                boolean taking = !shard.serving() && shard.problem() == null;
                boolean counted = seat.shards.contains(shard);
                seat.busy |= taking || (shard.serving() && !counted);
                movesLeft -= taking && counted ? 1 : 0;
            }
        }
    }

    /** The highest node gives to the lowest that is open, the next to the next, and so on. */
    private void level() {
        List<Seat> all = seats.values().stream().sorted(LOWEST_FIRST).toList();
        Deque<Seat> takers =
                new ArrayDeque<>(all.stream().filter(seat -> seat.open).toList());
        for (Seat giver : all.reversed()) {
            Seat taker = takers.peekFirst();
            if (taker == null || movesLeft <= 0 || giver.level() - taker.level() <= BAND) {
                return;
            }
            // One that lacks its share of the hash space, as a new node does, is no matter of lumpy load.
            boolean lacksItsShare = taker.level() < (atRest ? FAIR_SHARE / 2 : FAIR_SHARE - BAND);
            // While the load is rising, it still measures less than it is.
            if (mostAreFull && !lacksItsShare && !(atRest && taker.excess() < 1)) {
                return;
            }
            if (lacksItsShare || giver.level() - taker.level() > BAND + giver.slack()) {
                bestShard(giver, taker).ifPresent(shard -> {
                    // A pair that must wait stays a pair, or a worse move would be made now and undone later.
                    takers.removeFirst();
                    if (!giver.busy && !taker.busy) {
                        move(shard, giver, taker);
                    }
                });
            }
        }
    }

    private Optional<ShardStatus> bestShard(Seat giver, Seat taker) {
        return giver.shards.stream()
                .filter(shard -> shard.serving() && taker.pricedLevelWith(shard) < giver.level())
                .min(Comparator.comparingDouble(
                        shard -> Math.max(giver.levelWith(shard, -1), taker.levelWith(shard, 1))));
    }

    /** Whether one survivor would not notice all of a dead node's load. More shards would then only add to the bill. */
    private boolean isSmall(List<ClusterView.Holder> holders) {
        long tablets =
                holders.stream().mapToLong(holder -> holder.shard().tablets()).sum();
        return allLoad < (double) SMALL_LOAD * seats.size() && tablets < (long) FEW_TABLETS * seats.size();
    }

    /** The widest shards while there are too few for the nodes, and otherwise those too heavy or wide to place. */
    private void split(int shardsPerNode, boolean evensOut) {
        long open = seats.values().stream().filter(seat -> seat.open).count();
        long missing = open * shardsPerNode - shards.size();
        if (seats.values().stream()
                .flatMap(seat -> seat.shards.stream())
                .anyMatch(shard -> !shard.serving() && shard.problem() != null)) {
            return;
        }
        if (missing > 0) {
            shards.stream()
                    .sorted(Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()))
                    .limit(Math.min(missing, 1 + shards.size() / 4))
                    .filter(shard -> !moves.containsKey(shard))
                    .forEach(splits::add);
        } else if (evensOut
                && !mostAreFull
                && !mostAreFlooded()
                && shards.size() < MOST_SHARDS_FACTOR * shardsPerNode * seats.size()) {
            Seat lowest = Collections.min(seats.values(), LOWEST_FIRST);
            double mean =
                    seats.values().stream().mapToDouble(Seat::level).average().orElseThrow();
            boolean calm = seats.values().stream().allMatch(seat -> seat.open && !seat.busy && seat.excess() == 0);
            for (Seat seat : seats.values()) {
                // A node may be full because of one shard that no other has room for, and only a split can help it.
                if (!seat.busy && (seat.open || 2 * open > seats.size())) {
                    splitHeavy(seat, lowest, mean);
                }
                // A split is for ever, and the missing node is probably only restarting.
                if (calm && !hasShrunk && seat.level() > mean + BAND / 2) {
                    splitWide(seat, lowest);
                }
            }
        }
    }

    /** A flood's writers are held back, so it measures less than it is. No node could take a half, and a split stops its node for a while. */
    private boolean mostAreFlooded() {
        long flooded = seats.values().stream()
                .flatMap(seat -> Stream.ofNullable(seat.node.report()))
                .filter(NodeReport::flooded)
                .count();
        return 2 * flooded > seats.size();
    }

    private void splitHeavy(Seat seat, Seat lowest, double mean) {
        boolean stuck = seat.levelAt(seat.space, seat.load / noise) > mean + seat.slack() / 2
                && seat.excess() > BAND
                && bestShard(seat, lowest).isEmpty();
        double tooHeavy = stuck ? Math.min(HOT_LOAD, seat.load / 4) : HOT_LOAD * (atRest ? PRICE : 1);
        NodeReport report = seat.node.report();
        seat.shards.stream()
                .filter(shard -> shard.load() > tooHeavy
                        && report != null
                        && !report.indivisible().contains(shard.id()))
                .findFirst()
                .ifPresent(shard -> splits.add(shard.id()));
    }

    /**
     * Shards are halves of halves, so whole ones can leave a node a quarter over its share, and every burst then waits
     * for that node. One is split if none can move and half of one could.
     */
    private void splitWide(Seat giver, Seat taker) {
        if (giver.level() - taker.level() > BAND && bestShard(giver, taker).isEmpty()) {
            giver.shards.stream()
                    .max(Comparator.comparingInt(shard -> shard.id().length()))
                    .filter(shard -> taker.levelWith(shard, PRICE / 2) < giver.level())
                    .ifPresent(shard -> splits.add(shard.id()));
        }
    }

    /** Spreads a node's shards evenly over its neighbours. A standby is kept if it can be, since a new one must read the log. */
    private Map<String, String> standbysFor(NodeStatus node) {
        List<String> near = view.neighboursOf(node.address(), node.zone());
        var standbys = new HashMap<String, String>();
        if (near.isEmpty()) {
            return standbys;
        }
        int count = node.shards().size();
        int most = seats.containsKey(node.address()) ? Math.ceilDiv(count, near.size()) : count;
        ToIntFunction<String> duties = standby -> Collections.frequency(standbys.values(), standby);
        for (ShardStatus shard : node.shards()) {
            Optional.ofNullable(view.placeOf(shard.id()))
                    .map(ClusterMap.Assignment::standby)
                    .filter(standby -> near.contains(standby) && duties.applyAsInt(standby) < most)
                    .ifPresent(standby -> standbys.put(shard.id(), standby));
        }
        // Buckets are dealt to shards in the order of their names, so that order could give a standby all its logs in
        // one.
        node.shards().stream()
                .sorted(Comparator.comparingInt(
                        shard -> HashSpace.mix(shard.id().hashCode())))
                .forEach(shard ->
                        standbys.putIfAbsent(shard.id(), Collections.min(near, Comparator.comparingInt(duties))));
        return standbys;
    }

    private double spaceOf(ShardStatus shard) {
        return ShardId.shareOf(shard.id(), roots);
    }

    /** 0 up to the free load, and 1 at capacity. */
    private static double excessOf(double load, double capacity) {
        return Math.max(0, load / capacity - FREE_LOAD) / (1 - FREE_LOAD);
    }

    /** The load that would keep a node with so many cores busy. */
    public static long capacityFor(int cores) {
        return LOAD_PER_CORE * Math.min(cores, MOST_USEFUL_CORES);
    }

    static double capacityOf(NodeStatus node) {
        return (double) Math.max(1, Objects.requireNonNullElse(node.capacity(), LOAD_PER_CORE));
    }
}
