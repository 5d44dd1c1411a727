package io.tidewater.cli.rehearsal;

import io.tidewater.bench.Bench;
import io.tidewater.bench.BenchOptions;
import io.tidewater.bench.report.Report;
import io.tidewater.cluster.LocalCluster;
import io.tidewater.store.cloud.CloudStore;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The part of a node's training run that commands cannot give: ingest, bursts of checkpoints and the death of a peer, with TLS and partitions as deployed. A
 * node compiles at start whatever ran hot here, so that its first burst and its first takeover are not interpreted.
 */
final class LoadRehearsal {
    /** Packing, trimming and deleting all come round several times in the few seconds. */
    static final Map<String, String> NODE_SETTINGS =
            Map.of("pack-interval", "2s", "sweep-interval", "2s", "pack-retention", "5s");

    private static final int BURSTS_BEFORE_THE_KILL = 4;

    /** The survivor is frozen this long, so it wakes to what a restarted node meets: logs to replay, a crowd and a backlog. */
    private static final Duration OUTAGE = Duration.ofSeconds(3);

    private LoadRehearsal() {}

    /** Leaves the first of the cluster's two nodes running. */
    static void play(LocalCluster cluster) throws IOException {
        Path workload = cluster.dir().resolve("rehearsal.json");
        try (InputStream file = Objects.requireNonNull(LoadRehearsal.class.getResourceAsStream("rehearsal.json"))) {
            Files.copy(file, workload);
        }
        var options = BenchOptions.builder(workload)
                .url(String.join(",", cluster.urls()))
                .token(cluster.httpOptions().token())
                .caFile(cluster.httpOptions().caFile())
                .stores(bucket -> CloudStore.open(bucket, cluster.blob().url(), "rehearsal", "unused"))
                .build();
        var bursts = new AtomicInteger();
        Report report = Bench.run(options, line -> {
            if (line.contains("clients arrive") && bursts.incrementAndGet() == BURSTS_BEFORE_THE_KILL) {
                cluster.node(0).pause();
                cluster.node(1).kill();
                CompletableFuture.delayedExecutor(OUTAGE.toMillis(), TimeUnit.MILLISECONDS)
                        .execute(cluster.node(0)::resume);
            }
        });
        if (!report.passed()) {
            throw new IllegalStateException(report.summary());
        }
        if (cluster.node(1).isAlive()) {
            throw new IllegalStateException("the bench told of too few bursts, so no takeover was rehearsed");
        }
    }
}
