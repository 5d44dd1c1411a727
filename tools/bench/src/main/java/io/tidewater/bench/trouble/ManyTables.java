package io.tidewater.bench.trouble;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.api.cluster.Route;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.scan.ScanRequest;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Wire;
import io.tidewater.bench.history.Latencies;
import io.tidewater.bench.history.RunClock;
import io.tidewater.bench.load.Access;
import io.tidewater.bench.load.InFlight;
import io.tidewater.bench.rig.Pages;
import io.tidewater.client.TableWriter;
import io.tidewater.client.Tidewater;
import io.tidewater.cluster.ClusterOptions;
import io.tidewater.cluster.Directories;
import io.tidewater.cluster.LocalCluster;
import io.tidewater.cluster.Member;
import io.tidewater.core.format.Keys;
import io.tidewater.store.Bucket;
import io.tidewater.store.cloud.CloudStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Gives a cluster ever more tables that are never written, and measures what they cost at each count. */
final class ManyTables {
    private static final Schema SCHEMA = Schema.parse("id long not null, due timestamptz, user long, visit uuid,"
            + " country string, device string, amount double, ok boolean, url string, message string");
    private static final List<String> TIMED_PAGES = List.of(
            "/v1/status",
            "/v1/tables",
            "/v1/tables?containing=absent",
            "/iceberg/v1/namespaces",
            "/iceberg/v1/namespaces/n7/tables",
            "/iceberg/v1/namespaces/few/tables",
            "/iceberg/v1/namespaces/n7/tables/table_7");
    private static final int NAMESPACES = 100;
    private static final int CREATED_AT_ONCE = 3000;
    private static final int PATIENCE_SECONDS = 120;

    /** Long enough for every shard to make a snapshot. */
    private static final int TRICKLE_SECONDS = 35;

    private final LocalCluster cluster;
    private final Pages pages;
    private final Tidewater client;

    private ManyTables(LocalCluster cluster, Pages pages, Tidewater client) {
        this.cluster = cluster;
        this.pages = pages;
        this.client = client;
    }

    static ObjectNode measure(TroubleOptions options) throws IOException, InterruptedException {
        Shape shape = Shape.threeLarge(options, "3g");
        shape.confineHarness();
        Path dir = Files.createTempDirectory("tidewater-trouble-");
        var cluster = new LocalCluster(ClusterOptions.in(dir)
                .withNodes(shape.nodes())
                .withPort(options.port())
                .withBlobProfile("s3")
                .withBuckets(Shape.BUCKETS)
                .withTls(true)
                .withNodeSettings(shape.settings(shape.nodes()))
                .withNodeJvmFlags(shape.jvmFlags())
                .withNodeBuild(options.nodeBuild()));
        cluster.blob().set("sync", "false");
        shape.arrange(cluster);
        Runnable clear = () -> {
            cluster.members().forEach(Member::kill);
            Directories.delete(dir);
        };
        Runtime.getRuntime().addShutdownHook(new Thread(clear));

        ObjectNode figures = Wire.JSON.createObjectNode();
        shape.describeIn(figures);
        try (var pages = new Pages(cluster);
                Tidewater client = Access.of(cluster.urls(), Map.of(), "few", cluster.httpOptions())
                        .connect()) {
            figures.put("start_s", secondsFor(cluster::start));
            new ManyTables(cluster, pages, client).grow(options, figures.putObject("counts"));
            return figures;
        } finally {
            Trial.keepLogs(cluster, options.keep());
            clear.run();
        }
    }

    private void grow(TroubleOptions options, ObjectNode counts) throws IOException, InterruptedException {
        List<Route> routes = Probes.status(cluster, pages).routes();
        var oneInEachShard = new HashMap<Route, TableName>();
        for (int i = 0; oneInEachShard.size() < routes.size(); i++) {
            var table = new TableName("few", "t" + i);
            oneInEachShard.put(Probes.routeOf(table, routes), table);
        }
        List<TableName> written = List.copyOf(oneInEachShard.values());
        create(written);

        int made = 0;
        for (int count : options.tableCounts()) {
            List<TableName> more = IntStream.range(made, count)
                    .mapToObj(i -> new TableName("n" + i % NAMESPACES, "table_" + i))
                    .toList();
            made = count;
            ObjectNode seen = counts.putObject(Integer.toString(count));
            seen.put("created_per_s", Math.round(more.size() / secondsFor(() -> create(more))));
            measureAtRest(written, seen);
            measureFailures(seen);
            options.narration().accept(count + " tables: " + seen);
        }
    }

    private void create(List<TableName> tables) {
        InFlight.map(
                tables,
                CREATED_AT_ONCE,
                table -> client.async()
                        .tables()
                        .create(table, SCHEMA, 1, List.of())
                        .thenApply(_ -> table));
    }

    private void measureAtRest(List<TableName> written, ObjectNode seen) throws IOException, InterruptedException {
        double loopsBefore = loopSeconds();
        var waits = new Latencies();
        InFlight.map(
                        written,
                        written.size(),
                        table -> CompletableFuture.supplyAsync(() -> trickle(table), Thread::startVirtualThread))
                .forEach(each -> waits.addEncoded(each.encode()));
        seen.putPOJO("append_s", Tally.inSeconds(waits.summary()));
        seen.put("loop_cores", Tally.rounded((loopSeconds() - loopsBefore) / TRICKLE_SECONDS));
        seen.put("snapshots_mb", Tally.rounded(snapshotBytes() / 1e6));

        double heapBytes = 0;
        for (Member node : cluster.nodes()) {
            heapBytes += liveHeapBytes(node);
        }
        seen.put("heaps_mb", Math.round(heapBytes / 1e6));
        ObjectNode calls = seen.putObject("calls_s");
        for (String path : TIMED_PAGES) {
            calls.put(path, secondsFor(() -> {
                if (pages.get(cluster.node(0), path, Duration.ofSeconds(PATIENCE_SECONDS))
                        .isEmpty()) {
                    throw failure("GET " + path);
                }
            }));
        }
    }

    private void measureFailures(ObjectNode seen) throws InterruptedException {
        await("sharing the shards out", () -> Probes.isEven(cluster, pages));
        // For the standbys to catch up.
        Thread.sleep(Duration.ofSeconds(5));
        cluster.nodes().getLast().kill();
        seen.put("takeover_s", await("the takeover", this::livingNodesServeAll));

        cluster.nodes().forEach(Member::kill);
        cluster.nodes().forEach(Member::start);
        seen.put(
                "cold_start_s",
                await("the start", () -> cluster.nodes().stream().allMatch(pages::isReady)));
        await("sharing the shards out", () -> Probes.isEven(cluster, pages));
    }

    /** Appends five rows a second, and requires that the table has gained exactly those. */
    private Latencies trickle(TableName table) {
        var waits = new Latencies();
        try (TableWriter writer = client.stream(table.toString(), "trickle")) {
            RunClock clock = RunClock.startingIn(Duration.ZERO);
            for (long began = 0; began < TRICKLE_SECONDS * 1_000_000L; began = clock.micros()) {
                client.await(writer.append(List.of(Map.of("id", 1L))));
                waits.add(clock.micros() - began);
                LockSupport.parkNanos(200_000_000);
            }
            long rows = client.count(table.toString(), ScanRequest.all());
            if (rows != writer.nextOffset()) {
                throw new TidewaterException(
                        ErrorCode.INTERNAL, table + " has " + rows + " rows, not " + writer.nextOffset());
            }
        }
        return waits;
    }

    private boolean livingNodesServeAll() {
        List<String> living = cluster.nodes().stream()
                .filter(Member::isAlive)
                .map(Member::address)
                .toList();
        return pages.status(cluster.node(0))
                .filter(status -> status.nodes().stream()
                                .filter(node -> living.contains(node.address()))
                                .flatMap(node -> node.shards().stream())
                                .filter(shard -> shard.serving())
                                .count()
                        >= status.routes().size())
                .isPresent();
    }

    private double loopSeconds() {
        return Probes.threadSeconds(cluster.nodes()).getOrDefault("protocol", 0.0);
    }

    /** The largest snapshot of each shard, added up. */
    private long snapshotBytes() {
        var largest = new HashMap<String, Integer>();
        try (CloudStore store = CloudStore.open(cluster.store(), cluster.blob().url(), "bench", "unused")) {
            for (Bucket bucket : store.stripes()) {
                for (String key : Probes.keysIn(bucket, Keys.SHARDS)) {
                    if (key.contains("/snapshots/")) {
                        Probes.insist(() -> bucket.get(key))
                                .ifPresent(bytes -> largest.merge(key.split("/", 3)[1], bytes.length, Math::max));
                    }
                }
            }
        }
        return largest.values().stream().mapToLong(Integer::longValue).sum();
    }

    private double liveHeapBytes(Member node) throws IOException, InterruptedException {
        Path jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd");
        Probes.outputOf(jcmd.toString(), Long.toString(node.pid().orElseThrow()), "GC.run");
        return pages.metrics(node).orElseThrow(() -> failure("GET /metrics")).entrySet().stream()
                .filter(metric -> metric.getKey().endsWith("collection_used_bytes{pool=\"G1 Old Gen\"}"))
                .mapToDouble(Map.Entry::getValue)
                .sum();
    }

    private static double await(String what, BooleanSupplier condition) throws InterruptedException {
        return Probes.await(condition, PATIENCE_SECONDS).orElseThrow(() -> failure(what));
    }

    private static TidewaterException failure(String what) {
        return new TidewaterException(ErrorCode.UNAVAILABLE, what + " failed, or took over " + PATIENCE_SECONDS + " s");
    }

    private static double secondsFor(Runnable work) {
        RunClock clock = RunClock.startingIn(Duration.ZERO);
        work.run();
        return Math.ceilDiv(clock.micros(), 1000) / 1e3;
    }
}
