package io.tidewater.bench.trouble;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.scan.ScanRequest;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Wire;
import io.tidewater.bench.BenchOptions;
import io.tidewater.bench.Deployment;
import io.tidewater.bench.data.RowMaker;
import io.tidewater.bench.history.RunClock;
import io.tidewater.bench.load.Access;
import io.tidewater.bench.load.InFlight;
import io.tidewater.bench.plan.Plan;
import io.tidewater.bench.workload.WorkloadFile;
import io.tidewater.client.Tidewater;
import io.tidewater.client.http.HttpTransport;
import io.tidewater.cluster.ClusterOptions;
import io.tidewater.cluster.Directories;
import io.tidewater.cluster.LocalCluster;
import io.tidewater.cluster.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Has one full-size node store the main load's rows as fast as it can, in batches of one size, and counts them afterwards. */
final class HighestRate {
    private static final String NAMESPACE = "rate";
    private static final int TABLES_OF_A_JOB = 5;

    /** No table gets the same row twice between two packs, so the rows compress as fresh ones do. */
    private static final int PREPARED_ROWS = 250_000;

    private static final int WARM_UP_SECONDS = 25;

    /** Long enough for a round of packs at any rate. */
    private static final int MEASURED_SECONDS = 30;

    private final TroubleOptions options;
    private final int rowsInABatch;
    private final int jobs;
    private final int window;

    /** @param window the batches that each stream has under way. {@link TroubleOptions#rate} multiplies the jobs */
    HighestRate(TroubleOptions options, int rowsInABatch, int jobs, int window) {
        this.options = options;
        this.rowsInABatch = rowsInABatch;
        this.jobs = (int) Math.ceil(jobs * options.rate());
        this.window = window;
    }

    ObjectNode measure() throws IOException, InterruptedException {
        int cores = Objects.requireNonNullElse(
                options.nodeCores(),
                Math.min(BenchOptions.DEFAULT_NODE_CORES, options.cpus().size() / 2));
        var shape = new Shape(options, 1, cores, "6656m", false);
        shape.confineHarness();
        var settings = new HashMap<>(shape.settings(1));
        settings.put("cache-size", options.settings().getOrDefault("cache-size", "16GiB"));
        Path dir = Files.createTempDirectory("tidewater-trouble-");
        var cluster = new LocalCluster(ClusterOptions.in(dir)
                .withNodes(1)
                .withPort(options.port())
                .withBlobProfile(String.valueOf(Deployment.REAL.blob()))
                .withBuckets(Deployment.REAL.buckets())
                .withTls(true)
                .withNodeSettings(settings)
                .withNodeJvmFlags(shape.jvmFlags())
                .withNodeBuild(options.nodeBuild()));
        cluster.blob().set("sync", "false");
        cluster.node(0).pinTo(options.cpus().subList(0, cores));
        Runnable clear = () -> {
            cluster.members().forEach(Member::kill);
            Directories.delete(dir);
        };
        Runtime.getRuntime().addShutdownHook(new Thread(clear));
        ObjectNode figures = Wire.JSON.createObjectNode();
        shape.describeIn(figures);
        List<HttpTransport> transports = Stream.generate(() -> new HttpTransport(cluster.httpOptions()))
                .limit(jobs)
                .toList();
        try (Tidewater client = Access.of(cluster.urls(), Map.of(), NAMESPACE, cluster.httpOptions())
                .connect()) {
            cluster.start();
            load(cluster.node(0), client, transports, figures);
            return figures;
        } finally {
            transports.forEach(HttpTransport::close);
            Trial.keepLogs(cluster, options.keep());
            clear.run();
        }
    }

    private void load(Member node, Tidewater client, List<HttpTransport> transports, ObjectNode figures)
            throws InterruptedException {
        var plan = new Plan(WorkloadFile.read(options.workloads().resolveSibling("third.json"), options.seed())
                .workload());
        var source = plan.streams().getFirst();
        var maker = new RowMaker(plan, source.table().group());
        var supply = new Pump.Supply(
                LongStream.range(0, PREPARED_ROWS / rowsInABatch)
                        .mapToObj(i -> BatchCodec.encode(maker.make(source, 0, i * rowsInABatch, rowsInABatch)))
                        .toList(),
                rowsInABatch);
        List<String> partitionBy = Objects.requireNonNull(Deployment.REAL.partitionBy());
        List<Pump> pumps = InFlight.map(
                IntStream.range(0, jobs * TABLES_OF_A_JOB).boxed().toList(),
                jobs,
                i -> client.async()
                        .tables()
                        .create(new TableName(NAMESPACE, "t" + i), maker.schema(), 1, partitionBy)
                        .thenCompose(
                                made -> Pump.open(transports.get(i % jobs), node.url(), supply, made.definition())));
        List<CompletableFuture<Long>> stored =
                pumps.stream().map(pump -> pump.run(window)).toList();

        Thread.sleep(Duration.ofSeconds(WARM_UP_SECONDS));
        watch(node, supply, figures);
        supply.ended = true;
        List<Long> rows = client.await(Futures.all(stored));
        figures.put("refused", supply.refused.sum());
        figures.put(
                "correct",
                IntStream.range(0, pumps.size())
                        .parallel()
                        .filter(options.checked()::has)
                        .allMatch(
                                i -> client.count(pumps.get(i).table().toString(), ScanRequest.all()) == rows.get(i)));
    }

    private void watch(Member node, Pump.Supply supply, ObjectNode figures) throws InterruptedException {
        Map<String, Double> before = Probes.threadSeconds(List.of(node));
        long rowsBefore = supply.acknowledged.sum();
        RunClock clock = RunClock.startingIn(Duration.ZERO);
        ArrayNode timeline = figures.putArray("rows_per_s_every_5_s");
        for (int second = 0; second < MEASURED_SECONDS + options.longerSeconds(); second += 5) {
            long from = supply.acknowledged.sum();
            Thread.sleep(Duration.ofSeconds(5));
            timeline.add((supply.acknowledged.sum() - from) / 5);
        }
        double seconds = clock.micros() / 1e6;
        double rate = (supply.acknowledged.sum() - rowsBefore) / seconds;
        figures.put("rows_per_s", Math.round(rate));
        // By Little's law. If it is no more than an append usually waits, the window was the limit and not the node.
        figures.put("mean_wait_s", Tally.rounded((double) jobs * TABLES_OF_A_JOB * window * rowsInABatch / rate));
        ObjectNode threads = figures.putObject("thread_cores");
        double all = 0;
        for (var thread : Probes.threadSeconds(List.of(node)).entrySet()) {
            double used = Math.max(0, thread.getValue() - before.getOrDefault(thread.getKey(), 0.0)) / seconds;
            all += used;
            if (used >= 0.02) {
                threads.put(thread.getKey(), Tally.rounded(used));
            }
        }
        figures.put("cores", Tally.rounded(all));
    }
}
