package io.tidewater.bench.trouble;

import io.tidewater.bench.history.RunClock;
import io.tidewater.bench.rig.OwnRig;
import io.tidewater.bench.rig.ProcessMeter;
import io.tidewater.bench.rig.StoreLinks;
import io.tidewater.cluster.Member;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** What is seen of the processes in each second of a trial. Thread-safe. */
final class Watch {
    private static final Duration SCRAPE_EVERY = Duration.ofSeconds(4);
    private static final int THREADS_EVERY_SECONDS = 15;
    private static final List<String> COUNTED =
            List.of("takeovers", "claims_lost", "splits", "appends_refused", "requests_refused", "connections_shed");
    private static final Map<String, String> LOGGED =
            Map.of("counted_dead", "counts as dead", "out_of_memory", "OutOfMemoryError", "warm_ups", "Warming up");

    private final OwnRig rig;
    private final List<Member> nodes;
    private final List<Second> seconds = new CopyOnWriteArrayList<>();

    /** The latest of each process, so that what a node counted outlives it. */
    private final Map<Long, Map<String, Double>> metricsByPid = new ConcurrentHashMap<>();

    private volatile Map<String, Long> eventsOfWarmUp = Map.of();

    /**
     * CPU times count up in seconds, and lists have an entry for each node.
     *
     * @param threads the nodes' CPU time by kind of thread, now and then
     */
    record Second(
            double nodes,
            double harness,
            List<Integer> nodeFds,
            int storeFds,
            StoreLinks.Counts relay,
            List<Long> shards,
            List<Long> waitingRequests,
            List<Long> requestBytes,
            @Nullable Map<String, Double> threads) {}

    Watch(OwnRig rig) {
        this.rig = rig;
        this.nodes = rig.cluster().nodes();
    }

    List<Second> seconds() {
        return List.copyOf(seconds);
    }

    /** The last, for a second after the run's end. */
    Second at(int second) {
        return seconds.get(Math.min(second, seconds.size() - 1));
    }

    /** Until interrupted. */
    void sample(RunClock clock, List<Long> loadPids, long warmupMicros) throws InterruptedException, IOException {
        var ofNodes = new ProcessMeter();
        var ofHarness = new ProcessMeter();
        while (true) {
            int second = seconds.size();
            clock.sleepUntil(second * 1_000_000L);
            nodes.forEach(node -> node.pid().ifPresent(ofNodes::read));
            loadPids.forEach(ofHarness::read);
            rig.blobPid().ifPresent(ofHarness::read);
            ofHarness.read(ProcessHandle.current().pid());
            seconds.add(new Second(
                    ofNodes.cpuSeconds(),
                    ofHarness.cpuSeconds(),
                    nodes.stream().map(Probes::descriptors).toList(),
                    Probes.descriptors(rig.cluster().blob()),
                    rig.links().counts(),
                    gauge("shards"),
                    gauge("waiting_requests"),
                    gauge("request_bytes"),
                    second % THREADS_EVERY_SECONDS == 0 ? Probes.threadSeconds(nodes) : null));
            if (second == warmupMicros / 1_000_000) {
                eventsOfWarmUp = eventsSoFar();
            }
        }
    }

    /** Until interrupted. A slow node must not hold up what is seen of the others, so each needs a thread. */
    void scrape(Member node) throws InterruptedException {
        while (true) {
            node.pid().ifPresent(pid -> rig.pages().metrics(node).ifPresent(metrics -> metricsByPid.put(pid, metrics)));
            Thread.sleep(SCRAPE_EVERY);
        }
    }

    /** Since the warm-up. */
    Map<String, Long> events() throws IOException {
        Map<String, Long> events = eventsSoFar();
        events.replaceAll((name, count) -> count - eventsOfWarmUp.getOrDefault(name, 0L));
        return events;
    }

    private Map<String, Long> eventsSoFar() throws IOException {
        var events = new TreeMap<String, Long>();
        COUNTED.forEach(name -> events.put(
                name,
                metricsByPid.keySet().stream()
                        .mapToLong(pid -> metric(pid, name + "_total"))
                        .sum()));
        for (Member node : nodes) {
            List<String> lines =
                    Files.exists(node.log()) ? Files.readAllLines(node.log(), StandardCharsets.ISO_8859_1) : List.of();
            LOGGED.forEach((name, text) -> events.merge(
                    name, lines.stream().filter(line -> line.contains(text)).count(), Long::sum));
        }
        return events;
    }

    private List<Long> gauge(String name) {
        return nodes.stream().map(node -> metric(node.pid().orElse(0), name)).toList();
    }

    private long metric(long pid, String name) {
        return metricsByPid
                .getOrDefault(pid, Map.of())
                .getOrDefault("tidewater_" + name, 0.0)
                .longValue();
    }
}
