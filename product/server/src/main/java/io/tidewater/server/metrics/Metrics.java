package io.tidewater.server.metrics;

import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.cluster.NodeStatus.ShardStatus;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.memory.Budget;
import io.tidewater.core.memory.MemoryUse;
import io.tidewater.core.memory.NodeMemory;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.runtime.TakeoverPhase;
import io.tidewater.server.cache.DiskPackCache;
import io.tidewater.server.files.ScanCounts;
import io.tidewater.server.http.Answer;
import io.tidewater.server.http.Connections;
import io.tidewater.store.StoreCounts;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The node's Prometheus metrics. Those of single tables are in {@link TableMetrics}. */
public final class Metrics {
    static final String PREFIX = "tidewater_";

    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final Latencies latencies = new Latencies(registry);
    private final String address;
    private volatile Reply.Status status =
            new Reply.Status(List.of(), List.of(), List.of(), false, null, List.of(), null);

    public Metrics(String address) {
        this.address = address;
        JvmMemoryMetrics.builder().register(registry);
        JvmGarbageCollectorMetrics.builder().register(registry);
        ProcessMetrics.builder().register(registry);
        watchStatus();
    }

    public Latencies latencies() {
        return latencies;
    }

    public void watch(Counters counters) {
        for (Counters.Count count : Counters.Count.values()) {
            counter(count.name().toLowerCase(Locale.ROOT), count.help(), () -> counters.get(count));
        }
        CounterWithCallback.builder()
                .name(PREFIX + "takeover_phase_seconds_total")
                .help("Time spent taking shards over, by phase, failed attempts included")
                .labelNames("phase")
                .callback(report -> Stream.of(TakeoverPhase.values())
                        .forEach(phase -> report.call(counters.timeIn(phase).toNanos() / 1e9, phase.label())))
                .register(registry);
    }

    public void watch(Supplier<StoreCounts> store) {
        CounterWithCallback.builder()
                .name(PREFIX + "store_requests_total")
                .help("Requests to the store, every attempt included")
                .labelNames("verb")
                .callback(report -> {
                    StoreCounts counts = store.get();
                    report.call((double) counts.put(), "put");
                    report.call((double) counts.get(), "get");
                    report.call((double) counts.list(), "list");
                    report.call((double) counts.delete(), "delete");
                })
                .register(registry);
        counter(
                "store_hedges",
                "Requests that raced a slow attempt",
                () -> store.get().hedges());
        counter(
                "store_throttles",
                "Requests that the store told to slow down",
                () -> store.get().throttles());
        counter(
                "store_failures",
                "Requests that failed in another way or timed out",
                () -> store.get().failures());
    }

    public void watch(ScanCounts scans) {
        counter("scan_rows_decoded", "Rows that this node decoded for scans", scans.decoded()::sum);
        counter("scan_rows_copied", "Rows that it sent as Parquet", scans.copied()::sum);
        counter("scan_rows_linked", "Rows for which it gave a signed URL", scans.linked()::sum);
    }

    public void watchCrossings(LongSupplier ofJobs, LongSupplier ofNodes) {
        CounterWithCallback.builder()
                .name(PREFIX + "cross_zone_bytes_total")
                .help("Bytes, both ways, on the connections that were opened to this node from other zones")
                .labelNames("from")
                .callback(report -> {
                    report.call((double) ofJobs.getAsLong(), "job");
                    report.call((double) ofNodes.getAsLong(), "node");
                })
                .register(registry);
    }

    public void watch(NodeMemory memory) {
        GaugeWithCallback.builder()
                .name(PREFIX + "memory_bytes")
                .help("Heap that is held or set aside, by what it is for")
                .labelNames("use")
                .callback(report -> Stream.of(MemoryUse.values())
                        .forEach(use -> report.call((double) memory.pool(use).heldBytes(), use.label())))
                .register(registry);
    }

    public void watch(DiskPackCache cache) {
        gauge("cache_bytes", "Disk that cached packs take", _ -> cache.sizeBytes());
        counter("cache_hits", "Ranges of packs read from the disk", cache::hits);
        counter("cache_misses", "Ranges of packs that had to come from the store", cache::misses);
    }

    public void watch(Connections connections, Budget budget) {
        gauge("connections", "Open client and peer connections", _ -> connections.open());
        gauge("connections_limit", "The most that may be open", _ -> connections.limit());
        counter("connections_shed", "Connections closed to stay within that", connections::shed);
        gauge("request_bytes", "Bytes of the bodies of unanswered requests", _ -> budget.bytes());
        gauge("waiting_requests", "Unanswered calls and requests", _ -> budget.calls());
        counter("requests_refused", "Requests answered busy for lack of room", budget::refusals);
    }

    Answer scrape(Reply.Status current, List<GaugeSnapshot> more) throws IOException {
        status = current;
        return page(Stream.concat(registry.scrape().stream(), more.stream()).toList());
    }

    static Answer page(List<? extends MetricSnapshot> metrics) throws IOException {
        var text = new ByteArrayOutputStream();
        PrometheusTextFormatWriter.create().write(text, new MetricSnapshots(List.<MetricSnapshot>copyOf(metrics)));
        return new Answer(200, PrometheusTextFormatWriter.CONTENT_TYPE, text.toByteArray());
    }

    private void watchStatus() {
        gauge(
                "live_nodes",
                "Nodes that this one believes alive",
                all -> all.nodes().size());
        gauge(
                "silent_nodes",
                "Nodes that show no sign of life",
                all -> all.silent().size());
        gauge("placer", "1 on the node that decides where shards go", all -> address.equals(all.placer()) ? 1 : 0);
        gauge(
                "set_aside",
                "1 while this node gets no shards because it was slow",
                all -> all.aside().contains(address) ? 1 : 0);
        gauge("unserved_shards", "Shards that no node serves", Health::unservedShards);
        own(
                "stalled",
                "Pieces of work that have made no progress for 30 s",
                node -> node.stalled().count());
        own(
                "store_reachable",
                "1 while this node's requests to the store succeed",
                node -> node.storeReachable() ? 1 : 0);
        own(
                "shards",
                "Shards that this node serves or is taking over",
                node -> node.shards().size());
        own(
                "tablets",
                "Tablets in this node's shards",
                node -> ofShards(node, ShardStatus::tablets).sum());
        own(
                "unmerged_bytes",
                "Rows that are not in a base table yet",
                node -> ofShards(node, ShardStatus::unmergedBytes).sum());
        own(
                "oldest_unmerged_seconds",
                "The age of the oldest of those rows",
                node -> ofShards(node, ShardStatus::oldestUnmergedMillis).max().orElse(0) / 1e3);
        own(
                "pool_workers",
                "This node's share of the worker pool",
                node -> node.pool().workers());
        own("pool_running", "Passes reading and encoding", node -> node.pool().running());
        own(
                "pool_committing",
                "Passes uploading and committing",
                node -> node.pool().committing());
        own(
                "pool_triggered",
                "Queued tablets that a checkpoint waits for",
                node -> node.pool().triggered());
        own(
                "pool_background",
                "Queued tablets that nobody waits for",
                node -> node.pool().background());
        own(
                "pool_failing",
                "Tablets whose last pass failed",
                node -> node.pool().failing());
    }

    private static LongStream ofShards(NodeStatus node, ToLongFunction<ShardStatus> measure) {
        return node.shards().stream().mapToLong(measure);
    }

    private void own(String name, String help, ToDoubleFunction<NodeStatus> measure) {
        gauge(
                name,
                help,
                all -> all.nodes().stream()
                        .filter(node -> node.address().equals(address))
                        .mapToDouble(measure)
                        .sum());
    }

    private void gauge(String name, String help, ToDoubleFunction<Reply.Status> measure) {
        GaugeWithCallback.builder()
                .name(PREFIX + name)
                .help(help)
                .callback(report -> report.call(measure.applyAsDouble(status)))
                .register(registry);
    }

    private void counter(String name, String help, LongSupplier count) {
        CounterWithCallback.builder()
                .name(PREFIX + name + "_total")
                .help(help)
                .callback(report -> report.call((double) count.getAsLong()))
                .register(registry);
    }
}
