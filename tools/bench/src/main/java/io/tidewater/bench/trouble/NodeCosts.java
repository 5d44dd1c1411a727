package io.tidewater.bench.trouble;

import io.tidewater.api.wire.Wire;
import io.tidewater.bench.history.RunClock;
import io.tidewater.bench.rig.ProcessMeter;
import io.tidewater.blob.BlobAdmin;
import io.tidewater.cluster.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** What a node uses in a second: CPU, requests to the store, and packets to and from its peers. */
final class NodeCosts {
    private static final Pattern PACKETS = Pattern.compile("data_segs_\\w+:(\\d+)");

    private NodeCosts() {}

    /** Measures for this long, and gives the mean over the nodes. */
    static Map<String, Double> over(LocalCluster cluster, Duration time) throws IOException, InterruptedException {
        int nodes = cluster.nodes().size();
        Map<String, Double> before = totals(cluster);
        RunClock clock = RunClock.startingIn(Duration.ZERO);
        Thread.sleep(time);
        Map<String, Double> costs = totals(cluster);
        double nodeSeconds = nodes * clock.micros() / 1e6;
        costs.replaceAll((name, total) -> Tally.rounded((total - before.getOrDefault(name, 0.0)) / nodeSeconds));
        costs.values().removeIf(cost -> cost <= 0);
        costs.put("peer_sockets", Tally.rounded(2.0 * peerConnections(cluster).size() / nodes));
        costs.put(
                "fds",
                Tally.rounded(cluster.nodes().stream()
                        .mapToInt(Probes::descriptors)
                        .average()
                        .orElse(0)));
        return costs;
    }

    private static Map<String, Double> totals(LocalCluster cluster) throws IOException, InterruptedException {
        var totals = new TreeMap<String, Double>();
        for (var requests : new BlobAdmin(URI.create(cluster.blob().url()), null)
                .stats()
                .requests()
                .values()) {
            Wire.JSON
                    .valueToTree(requests)
                    .forEachEntry((verb, count) -> totals.merge(verb, count.asDouble(), Double::sum));
        }
        var cpu = new ProcessMeter();
        cluster.nodes().forEach(node -> node.pid().ifPresent(cpu::read));
        totals.put("cpu_ms", cpu.cpuSeconds() * 1e3);
        totals.put(
                "peer_packets",
                peerConnections(cluster).stream()
                        .flatMap(line -> PACKETS.matcher(line).results())
                        .mapToDouble(count -> Double.parseDouble(count.group(1)))
                        .sum());
        return totals;
    }

    /** What {@code ss} says of each connection that one of the nodes has opened to another. */
    private static List<String> peerConnections(LocalCluster cluster) throws IOException, InterruptedException {
        String toNodes =
                cluster.nodes().stream().map(node -> "dport = :" + node.port()).collect(Collectors.joining(" or "));
        return Probes.outputOf("ss", "-tinpHO", toNodes)
                .lines()
                .filter(line -> cluster.nodes().stream()
                        .anyMatch(node -> line.contains("pid=" + node.pid().orElse(0) + ",")))
                .toList();
    }
}
