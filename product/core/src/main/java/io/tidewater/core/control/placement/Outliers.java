package io.tidewater.core.control.placement;

import io.tidewater.api.cluster.NodeReport;
import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.core.control.membership.Peers;
import io.tidewater.core.control.membership.Ring;
import io.tidewater.core.control.membership.Waits;
import io.tidewater.core.format.ClusterMap;
import io.tidewater.core.runtime.Timing;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides from the nodes' reports which of them should be drained. Draining helps only if the node is at fault. If it is merely
 * full, its shards would make the next node full. So there are three cases:
 *
 * <ul>
 *   <li>Its machine starves it ({@link Starvation}). It is drained within a second.
 *   <li>It is <em>late</em>, though its threads have time to spare, so the fault is in a link. It is drained within five seconds.
 *   <li>It is late and its threads are busy. That usually passes, so it is drained only once it is <em>overdue</em>: it has long
 *       been the only late node.
 * </ul>
 *
 * <p>Each test compares the node's <em>low</em> figure of the last seconds with the median node's <em>high</em> one. So trouble
 * that comes by turns, or that most nodes share, singles nobody out. This class is a pure function, with no clock.
 */
final class Outliers {

    private static final int TIMES_SLOWER = 4;

    /** Less than this share of its capacity explains no wait. */
    private static final double SLIGHT_USE = 0.01;

    /** Less than this share of its capacity fills no sound link. */
    private static final double LIGHT_USE = 0.1;

    /** Equal loads measure up to this far apart. */
    private static final double NOISE = 1.1;

    private record Wait(long low, long high) {}

    private final ClusterView view;
    private final ClusterMap map;
    private final Timing timing;
    private final List<NodeStatus> able;
    private final Map<String, Wait> answers = new HashMap<>();
    private final Map<Integer, Long> usualWrites;
    private final Wait usualAnswer;
    private final double usualUse;
    private final double usualLastingUse;
    private final double workingShare;
    private final int usualWithheld;

    Outliers(ClusterView view, Timing timing) {
        this.view = view;
        this.map = view.map();
        this.timing = timing;
        this.able = view.live().stream().filter(Peers::isAble).toList();
        List<NodeReport> reports =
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
        workingShare = (double) working.size() / Math.max(1, able.size());
        usualUse = Waits.middle(working.stream().map(Outliers::useOf), 0.0);
        usualLastingUse = Waits.middle(working.stream().map(Outliers::lastingUseOf), 0.0);
        // A node that is known only by its heartbeat may be too starved to report.
        usualWithheld = Waits.middle(
                working.stream()
                        .map(node ->
                                node.report() == null ? 100 : withheldFrom(node).highPercent()),
                0);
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
     * @param overdue the address of the {@link #onlyLateNode}, if it has been that for long
     */
    List<ClusterMap.Member> drained(Set<String> overdue) {
        boolean mostAreSlow = areMost(node -> isBehind(node) || node.lagging());
        // A burst passes sooner than a node could be brought back for it.
        boolean needed = areMost(node -> isBehind(node) && node.pool().triggered() == 0);
        // A node that seems sound while it is empty does not sit out its cool-down while its heirs fall behind.
        boolean missed = able.stream()
                .filter(node -> !map.drains(node) && node.pool().triggered() == 0)
                .anyMatch(node -> isLate(node) && hasMoreThanItsShare(node));
        Stream<NodeStatus> found = able.stream()
                .filter(node -> !mostAreSlow && !map.drains(node))
                .filter(node -> isStarved(node) || hasFaultyLink(node) || overdue.contains(node.address()));
        Stream<ClusterMap.Member> judged = Stream.concat(
                        able.stream().filter(node -> map.drains(node) && !hasRecovered(node, needed, missed)), found)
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

    private boolean isStarved(NodeStatus node) {
        return withheldFrom(node).lowPercent() > Math.max(Starvation.STARVED_PERCENT, 2 * usualWithheld);
    }

    private boolean hasFaultyLink(NodeStatus node) {
        NodeReport report = node.report();
        return report != null && report.spareTime() && isLate(node) && !hasMoreThanItsShare(node);
    }

    /**
     * Load can fill a link long before it fills the cores. A node's share is what it would carry if none were drained, so the heirs
     * of one drained node are never drained for what they have inherited.
     */
    private boolean hasMoreThanItsShare(NodeStatus node) {
        return useOf(node) > Math.max(LIGHT_USE, NOISE * usualUse * workingShare)
                || lastingUseOf(node) > Math.max(LIGHT_USE, NOISE * usualLastingUse * workingShare);
    }

    /** A node that is late while no other is late or drained, and that has no load to explain it. */
    Optional<String> onlyLateNode() {
        List<NodeStatus> late =
                able.stream().filter(node -> map.drains(node) || isLate(node)).toList();
        return late.stream()
                .filter(node -> late.size() == 1 && !map.drains(node))
                .filter(node -> lastingUseOf(node) <= Math.clamp(2 * usualLastingUse, SLIGHT_USE, 1))
                .map(NodeStatus::address)
                .findFirst();
    }

    private boolean isLate(NodeStatus node) {
        return standsOut(answersOf(node).low(), timing.harmlessAnswer(), usualAnswer.high())
                || (node.shards().size() > 1 && inMostLogs(node, this::standsOut));
    }

    /** The figures by which a node is judged, for an operator. */
    String describe(NodeStatus node) {
        return "its machine withholds " + withheldFrom(node).lowPercent() + "% of its processor time, against "
                + usualWithheld + "%; it answers in " + answersOf(node).low() + " ms, against " + usualAnswer.high()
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
        long limit = timing.suspicion().toMillis();
        return answersOf(node).low() > limit
                || inMostLogs(node, wait -> wait.lowMillis() > limit)
                || (node.lagging() && node.report() == null);
    }

    /** Whether it has begun to stand out. Two nodes that turn slow together are seldom found in the same tick. */
    boolean mayBeNext(NodeStatus node) {
        return standsOut(answersOf(node).high(), timing.harmlessAnswer(), usualAnswer.high())
                || withheldFrom(node).highPercent() > Math.max(Starvation.STARVED_PERCENT, 2 * usualWithheld);
    }

    boolean areMost(Predicate<NodeStatus> test) {
        return 2 * able.stream().filter(test).count() > able.size();
    }

    /** A node with no shards shows its trouble only faintly, so it must do better than it had to while it had some. */
    private boolean hasRecovered(NodeStatus node, boolean needed, boolean missed) {
        long usualUpload =
                Waits.middle(able.stream().filter(other -> !map.drains(other)).flatMap(Outliers::uploadOf), 0L);
        NodeReport report = node.report();
        return report != null
                && report.map() >= map.number()
                && !isLate(node)
                && !mayBeNext(node)
                && (needed || missed || !node.failedLately())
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

    static NodeReport.Withheld withheldFrom(NodeStatus node) {
        NodeReport report = node.report();
        return report == null || report.withheld() == null ? NodeReport.Withheld.NOTHING : report.withheld();
    }

    /** The share of its capacity that it has been offered over half a minute. It is steadier, but slow to rise. */
    private static double lastingUseOf(NodeStatus node) {
        return node.shards().stream()
                        .mapToDouble(shard -> (double) shard.load())
                        .sum()
                / Placement.capacityOf(node);
    }

    /** The share of its capacity that it is offered just now. */
    private static double useOf(NodeStatus node) {
        NodeReport report = node.report();
        return report == null ? 0 : (double) report.load() / Placement.capacityOf(node);
    }
}
