package io.tidewater.core.control.buckets;

import io.tidewater.api.cluster.NodeReport;
import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.core.control.membership.Waits;
import io.tidewater.core.runtime.Environment;
import io.tidewater.core.runtime.Timing;
import io.tidewater.store.ObjectStore;
import io.tidewater.store.Striping;
import io.tidewater.store.ThrottledException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Measures how long each bucket keeps this node waiting, and judges nothing. Log writes show it for free. Once they are late here
 * or at a neighbour, probes fill the gaps, so that an idle node has figures to compare too. Runs on the loop.
 */
public final class StoreWaits {

    /** Enough to show a link of under 20 MB a second, which small probes would pass. */
    private static final int UPLOAD_BYTES = 8 << 20;

    /** Probes add to the load of a store that is slow already, so each is bounded, and so is a round of them. */
    private static final int MOST_PROBE_BYTES = 1 << 20;

    private static final int MOST_ROUND_BYTES = 4 << 20;

    /** On average. With more buckets in doubt, each is probed less often. */
    private static final int MOST_PROBES_A_ROUND = 25;

    /** A request that is repeated, one at a time, while its wait is wanted. */
    private final class Probe {
        private long sentNanos;
        private long tookNanos = -1;
        private boolean underWay;
        private boolean throttled;

        void repeat(Duration interval, int rests, Supplier<CompletableFuture<?>> request) {
            if (!underWay && (tookNanos < 0 || loop.nanoTime() - sentNanos >= (1 + rests) * interval.toNanos())) {
                underWay = true;
                sentNanos = loop.nanoTime();
                loop.resume(loop.cancelAfter(interval.multipliedBy(2), request.get()))
                        .whenComplete((_, failure) -> {
                            underWay = false;
                            // One throttle may only mean that another of this node's probes has just written the key.
                            boolean excused = !throttled && ThrottledException.caused(failure);
                            throttled = ThrottledException.caused(failure);
                            tookNanos =
                                    failure == null || excused ? loop.nanoTime() - sentNanos : 2 * interval.toNanos();
                        });
            }
        }

        long waitNanos() {
            return Math.max(tookNanos, underWay ? loop.nanoTime() - sentNanos : 0);
        }
    }

    private final ObjectStore store;
    private final Scheduler loop;
    private final Timing timing;
    private final Trials trials;
    private final Map<Integer, Waits> waits = new TreeMap<>();
    private final Map<Integer, Probe> probes = new TreeMap<>();
    private List<NodeReport.BucketWait> figures = List.of();
    private @Nullable Probe upload;
    private long doubtsUntilNanos;

    public StoreWaits(Environment env, Timing timing) {
        this.store = env.store();
        this.loop = env.loop();
        this.timing = timing;
        this.trials = new Trials(store, loop);
        this.doubtsUntilNanos = loop.nanoTime();
    }

    /**
     * Takes one sample.
     *
     * @param logs for each bucket, how long the present write of each of this node's logs there has taken
     * @param writeBytes the size of its middle log's latest write
     */
    public void tick(Map<Integer, List<Duration>> logs, long writeBytes, List<NodeStatus> neighbours) {
        List<Duration> silences = store.silences();
        var doubted = new TreeSet<Integer>();
        if (Collections.max(silences).compareTo(timing.failureTimeout()) >= 0) {
            // A node sends nothing else to a bucket where it has no shard, and would not see it go or return.
            IntStream.range(0, silences.size()).forEach(doubted::add);
        }
        if (!doubted.isEmpty()
                || logs.values().stream()
                        .flatMap(List::stream)
                        .anyMatch(wait -> wait.compareTo(timing.suspicion()) > 0)) {
            doubtsUntilNanos = loop.nanoTime() + timing.logStall().toNanos();
        }
        if (doubts()) {
            doubted.addAll(logs.keySet());
        }
        var lateForOthers = new TreeSet<Integer>();
        neighbours.stream()
                .flatMap(node -> Stream.ofNullable(node.report()))
                .filter(NodeReport::doubtsStore)
                .flatMap(report -> report.buckets().stream())
                .filter(wait -> wait.highMillis() > timing.tick().toMillis() && wait.bucket() < silences.size())
                .forEach(wait -> {
                    doubted.add(wait.bucket());
                    if (wait.logs() > 0
                            && wait.highMillis() > timing.harmlessWrite().toMillis()) {
                        lateForOthers.add(wait.bucket());
                    }
                });
        lateForOthers.removeAll(logs.keySet());
        int probeBytes = Math.min(
                Math.clamp(writeBytes, 0, MOST_PROBE_BYTES), MOST_ROUND_BYTES / Math.max(1, lateForOthers.size()));
        probes.keySet().retainAll(doubted);
        doubted.forEach(bucket -> probes.computeIfAbsent(bucket, _ -> new Probe())
                .repeat(
                        timing.failureTimeout(),
                        doubted.size() / MOST_PROBES_A_ROUND,
                        () -> probe(bucket, lateForOthers.contains(bucket) ? probeBytes : 0)));

        var measured = new TreeSet<>(doubted);
        measured.addAll(logs.keySet());
        waits.keySet().retainAll(measured);
        boolean severalAreLate = logs.values().stream()
                        .flatMap(List::stream)
                        .filter(wait -> wait.compareTo(timing.tick()) > 0)
                        .count()
                > 1;
        figures = measured.stream()
                .map(bucket -> sample(bucket, logs.getOrDefault(bucket, List.of()), severalAreLate))
                .toList();
    }

    /**
     * An empty probe passes a bucket that is short of bandwidth. A neighbour with logs there would be blamed for that, and logs
     * would move to it. See journal/bugs/control/empty-probes-blamed-sound-nodes.md.
     */
    private CompletableFuture<?> probe(int bucket, int bytes) {
        return bytes == 0
                ? store.probe(bucket)
                : trials.run(new Call.TryRequest(Striping.PROBES + bucket, bytes, true));
    }

    /** @param severalAreLate then it is not one shard's trouble, and a log that has nothing to write is no sign of health */
    private NodeReport.BucketWait sample(int bucket, List<Duration> logs, boolean severalAreLate) {
        Stream<Duration> telling = logs.stream().filter(wait -> wait.isPositive() || !severalAreLate);
        Probe probe = probes.get(bucket);
        Waits recent = waits.computeIfAbsent(bucket, _ -> new Waits());
        long wait = Math.max(Waits.middle(telling, Duration.ZERO).toNanos(), probe == null ? 0 : probe.waitNanos());
        // A probe is given up and a log write is not, so in a bucket that is down for all, a node with a log would
        // stand out.
        recent.sample(Math.min(wait, 2 * timing.failureTimeout().toNanos()), 1);
        return new NodeReport.BucketWait(bucket, logs.size(), recent.lowMillis(), recent.highMillis());
    }

    /** Called at each tick. A node that is drained has no rows to show its link by, and the placer's is the comparison. */
    public void measureUploads(boolean wanted) {
        if (!wanted) {
            upload = null;
            return;
        }
        upload = upload == null ? new Probe() : upload;
        upload.repeat(
                timing.discovery(), 0, () -> trials.run(new Call.TryRequest(Striping.PROBES + 0, UPLOAD_BYTES, true)));
    }

    public @Nullable Long uploadMillis() {
        return upload == null || upload.tookNanos < 0 ? null : upload.waitNanos() / 1_000_000;
    }

    public List<NodeReport.BucketWait> figures() {
        return figures;
    }

    public boolean doubts() {
        return loop.nanoTime() - doubtsUntilNanos < 0;
    }

    /** Whether every bucket that this node has a figure for has lately kept it waiting. */
    public boolean isSlowEverywhere() {
        return !figures.isEmpty()
                && figures.stream()
                        .allMatch(wait ->
                                wait.highMillis() > timing.failureTimeout().toMillis());
    }
}
