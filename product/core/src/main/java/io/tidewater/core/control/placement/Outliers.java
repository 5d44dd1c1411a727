package io.tidewater.core.control.placement;

import io.tidewater.api.cluster.NodeReport;
import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.core.control.membership.Peers;
import io.tidewater.core.control.membership.Ring;
import io.tidewater.core.control.membership.Waits;
import io.tidewater.core.format.ClusterMap;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.runtime.Timing;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Which nodes are much slower than their peers, as a pure function of their reports. A node's <em>low</em> wait is held against
 * the <em>high</em> wait of the middle node. So trouble that comes by turns, or that most nodes share, singles nobody out.
 */
final class Outliers {

    private static final int TIMES_SLOWER = 4;

    /** Less than this share of its capacity explains no wait. */
    private static final double SLIGHT_USE = 0.01;

    private static final double MOST_SHARES = 1.4;

    /** In a large cluster some node is always late. Any more, and the outliers are only the first to be full. */
    private static final double STRAGGLERS = 0.05;

    private record Wait(long low, long high) {}

    private final ClusterView view;
    private final ClusterMap map;
    private final Timing timing;
    private final List<NodeStatus> able;
    private final List<NodeReport> reports;
    private final Map<String, Wait> answers = new HashMap<>();
    private final Map<Integer, Long> usualWrites;
    private final Wait usualAnswer;
    private final double usualUse;
    private final double usualShare;

    Outliers(ClusterView view, Timing timing) {
        this.view = view;
        this.map = view.map();
        this.timing = timing;
        this.able = view.live().stream().filter(Peers::isAble).toList();
        this.reports =
                able.stream().flatMap(node -> Stream.ofNullable(node.report())).toList();
        Map<String, List<NodeReport.PeerWait>> seen = reports.stream()
                .flatMap(report -> report.peers().stream())
                .collect(Collectors.groupingBy(NodeReport.PeerWait::address));
        for (NodeStatus node : able) {
            List<NodeReport.PeerWait> waits = seen.getOrDefault(node.address(), List.of());
            int watchers = Math.min(reports.size() - (node.report() == null ? 0 : 1), 2 * Ring.REACH);
            answers.put(
                    node.address(),
                    new Wait(
                            agreed(waits, watchers, NodeReport.PeerWait::lowMillis),
                            agreed(waits, watchers, NodeReport.PeerWait::highMillis)));
        }
        // A node that has been emptied is quick for lack of work, and would make the others look slow.
        List<NodeStatus> working =
                able.stream().filter(node -> !map.drains(node)).toList();
        usualAnswer = new Wait(
                Waits.middle(working.stream().map(node -> answersOf(node).low()), 0L),
                Waits.middle(working.stream().map(node -> answersOf(node).high()), 0L));
        usualUse = Waits.middle(working.stream().map(Outliers::useOf), 0.0);
        usualShare = Waits.middle(working.stream().map(Outliers::shareOf), 0.0);
        usualWrites = working.stream()
                .flatMap(Outliers::writesOf)
                .collect(Collectors.groupingBy(
                        NodeReport.BucketWait::bucket,
                        Collectors.collectingAndThen(
                                Collectors.toList(),
                                waits -> Waits.middle(waits.stream().map(NodeReport.BucketWait::highMillis), 0L))));
    }

    /** A slow watcher finds everybody slow, so a wait counts only if over two thirds of a node's watchers see it. */
    private static long agreed(
            List<NodeReport.PeerWait> waits, int watchers, ToLongFunction<NodeReport.PeerWait> figure) {
        int index = waits.size() - 1 - 2 * watchers / 3;
        return index < 0 ? 0 : waits.stream().mapToLong(figure).sorted().toArray()[index];
    }

    /**
     * The nodes that should have no shards. They are about a third at most, so the rest carry one and a half shares.
     *
     * @param spared may look like outliers, but their work would sink others: see {@link ThroughputCheck}
     */
    List<ClusterMap.Member> aside(Set<String> spared) {
        boolean mostAreSlow = areMost(node -> isBehind(node) || node.lagging());
        // A burst passes sooner than a node could be brought back for it.
        boolean needed = areMost(node -> isBehind(node) && node.pool().triggered() == 0);
        List<NodeStatus> found = able.stream()
                .filter(node -> !mostAreSlow && !spared.contains(node.address()))
                .filter(node -> !map.drains(node) && isOutlier(node))
                .toList();
        Stream<ClusterMap.Member> judged = Stream.concat(
                        able.stream().filter(node -> map.drains(node) && !hasRecovered(node, needed)),
                        affordable(found))
                .limit(mostToSpare())
                .map(ClusterMap.Member::of);
        // A slow node that falls silent or loses the store for a moment has not recovered.
        Stream<ClusterMap.Member> absent = map.aside().stream()
                .filter(member -> view.silent().contains(member.address())
                        || view.live().stream()
                                .anyMatch(node -> !Peers.isAble(node)
                                        && ClusterMap.Member.of(node).equals(member)));
        return Stream.concat(judged, absent).toList();
    }

    private int mostToSpare() {
        return Math.min(able.size() / 2, Math.ceilDiv(able.size(), 3));
    }

    /**
     * The outliers that the cluster can do without. Near its capacity a little more work makes a node many times slower, so some
     * node always stands out, and emptying it makes the next. A cluster without room therefore gives up one node on suspicion,
     * and beyond that only those that hardly serve. Room is told by waits, since a node can be full far below its rating.
     */
    private Stream<NodeStatus> affordable(List<NodeStatus> outliers) {
        long withoutRoom = able.stream()
                .filter(node -> !map.drains(node) && !outliers.contains(node) && !hasRoom(node))
                .count();
        if (!areTooMany(withoutRoom)) {
            return outliers.stream();
        }
        int onSuspicion = able.stream().anyMatch(map::drains) ? 0 : 1;
        return Stream.concat(
                        outliers.stream().limit(onSuspicion), outliers.stream().filter(this::hardlyServes))
                .distinct();
    }

    /** Whether so many nodes without room leave the cluster without. */
    boolean areTooMany(long withoutRoom) {
        return withoutRoom > STRAGGLERS * able.size();
    }

    boolean hasRoom(NodeStatus node) {
        return !node.lagging()
                && !isFull(node)
                && answersOf(node).high() <= timing.prompt().toMillis();
    }

    private boolean hardlyServes(NodeStatus node) {
        return mostlyWaitsOver(timing.failureTimeout(), node);
    }

    /** The figures by which a node is judged, for an operator. */
    String describe(NodeStatus node) {
        return "it answers in " + answersOf(node).low() + " ms, against " + usualAnswer.high()
                + writesOf(node)
                        .filter(wait -> wait.logs() > 0)
                        .map(wait -> "; it writes to bucket number " + wait.bucket() + " in " + wait.lowMillis()
                                + " ms, against " + usualWrites.getOrDefault(wait.bucket(), 0L))
                        .collect(Collectors.joining());
    }

    /** Whether work queues there, whatever the cause, or is about to. */
    boolean isFull(NodeStatus node) {
        long limit = timing.suspicion().toMillis();
        return useOf(node) > 1 || answersOf(node).high() > limit || inMostLogs(node, wait -> wait.highMillis() > limit);
    }

    /**
     * Whether work has queued there for most of the last seconds. Nodes that are too starved to ping are known only by their
     * heartbeats, which hold no report, so the worst waits of all show in no figure.
     */
    boolean isBehind(NodeStatus node) {
        return mostlyWaitsOver(timing.suspicion(), node) || (node.lagging() && node.report() == null);
    }

    private boolean mostlyWaitsOver(Duration time, NodeStatus node) {
        long limit = time.toMillis();
        return answersOf(node).low() > limit || inMostLogs(node, wait -> wait.lowMillis() > limit);
    }

    /** Whether it has begun to stand out. Two nodes that turn slow together are seldom found in the same tick. */
    boolean mayBeNext(NodeStatus node) {
        return standsOut(answersOf(node).high(), harmlessAnswer(), usualAnswer.high());
    }

    /**
     * The ping delay below which a node is never called slow. It is longer in a cluster of two, where the only witness would have
     * to take all the load.
     */
    private Duration harmlessAnswer() {
        return able.size() > 2 ? timing.prompt().multipliedBy(3) : timing.suspicion();
    }

    boolean areMost(Predicate<NodeStatus> test) {
        return 2 * able.stream().filter(test).count() > able.size();
    }

    /** A node that is slow because it has more work than the rest is left to the levelling. Its shards would sink any other. */
    boolean isOutlier(NodeStatus node) {
        boolean busier =
                useOf(node) > Math.max(SLIGHT_USE, TIMES_SLOWER * usualUse) || shareOf(node) > MOST_SHARES * usualShare;
        boolean answersLate =
                !busier && !isSurging(node) && standsOut(answersOf(node).low(), harmlessAnswer(), usualAnswer.high());
        boolean writesLate = node.shards().size() > 1 && inMostLogs(node, this::standsOut);
        return (answersLate || writesLate) && useOf(node) <= Placement.FREE_LOAD;
    }

    /** A node with no shards shows its trouble only faintly, so it must do better than it had to while it had some. */
    private boolean hasRecovered(NodeStatus node, boolean needed) {
        long usualUpload =
                Waits.middle(able.stream().filter(other -> !map.drains(other)).flatMap(Outliers::uploadOf), 0L);
        NodeReport report = node.report();
        return report != null
                && report.map() >= map.number()
                && !isOutlier(node)
                && (needed || !node.failedLately())
                && !standsOut(answersOf(node).high(), timing.prompt(), needed ? 0 : usualAnswer.low())
                && uploadOf(node).anyMatch(millis -> !standsOut(millis, timing.suspicion(), usualUpload));
    }

    /** It is compared with others' waits for the same bucket, since a slow bucket is no reason to move a shard. */
    private boolean standsOut(NodeReport.BucketWait wait) {
        return standsOut(wait.lowMillis(), timing.harmlessWrite(), usualWrites.getOrDefault(wait.bucket(), 0L));
    }

    private static boolean standsOut(long millis, Duration harmless, long usualMillis) {
        return millis > Math.max(harmless.toMillis(), TIMES_SLOWER * usualMillis);
    }

    /** One slow log says something about its shard, and most of them about the node. */
    private static boolean inMostLogs(NodeStatus node, Predicate<NodeReport.BucketWait> slow) {
        return writesOf(node)
                        .mapToInt(wait -> slow.test(wait) ? wait.logs() : -wait.logs())
                        .sum()
                > 0;
    }

    private Wait answersOf(NodeStatus node) {
        return answers.getOrDefault(node.address(), new Wait(0, 0));
    }

    private static Stream<NodeReport.BucketWait> writesOf(NodeStatus node) {
        return Stream.ofNullable(node.report()).flatMap(report -> report.buckets().stream());
    }

    private static Stream<Long> uploadOf(NodeStatus node) {
        return Stream.ofNullable(node.report()).flatMap(report -> Stream.ofNullable(report.uploadMillis()));
    }

    private static double useOf(NodeStatus node) {
        NodeReport report = node.report();
        return report == null ? 0 : (double) report.load() / Placement.capacityOf(node);
    }

    /** In a flood some node is the latest, and the others have no more room than it has. */
    private static boolean isSurging(NodeStatus node) {
        double lasting = node.shards().stream()
                .mapToDouble(shard -> (double) shard.load())
                .sum();
        NodeReport report = node.report();
        return (report != null && report.flooded())
                || useOf(node) > Math.max(SLIGHT_USE, 2 * lasting / Placement.capacityOf(node));
    }

    /** Its part of the hash space for its size, in units that serve only to compare nodes. */
    private static double shareOf(NodeStatus node) {
        return node.shards().stream()
                        .mapToDouble(shard -> ShardId.shareOf(shard.id(), 1))
                        .sum()
                / Placement.capacityOf(node);
    }
}
