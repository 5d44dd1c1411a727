package io.tidewater.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.api.wire.Wire;
import io.tidewater.bench.history.FaultEvent;
import io.tidewater.bench.load.Part;
import io.tidewater.bench.report.Report;
import io.tidewater.client.Tidewater;
import io.tidewater.cluster.ClusterOptions;
import io.tidewater.cluster.LocalCluster;
import io.tidewater.store.cloud.CloudStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whole runs, on real processes. */
class BenchTest {
    private static final String CLIENTS = """
            'checkpoints': [{'at_s': 1, 'every_s': 1, 'count': 4, 'pick': 'traffic', 'tables_each': [1, 3], 'spread_s': 0.5,
              'read': {'share': 0.5, 'columns': 'all', 'last_s': 2},
              'abandon': {'share': 0.3, 'after_ms': [0, 100], 'retry_share': 1, 'retry_after_ms': [0, 100]}},
              {'at_s': 0.5, 'every_s': 1, 'count': 2, 'pick': 'uniform', 'tables_each': [1, 2], 'commit': {'one_in': 3},
              'abandon': {'share': 0.4, 'after_ms': [0, 300], 'retry_share': 1, 'retry_after_ms': [0, 100]}}],
            'reads': [{'per_s': 2, 'pick': 'uniform', 'columns': 'all'}, {'per_s': 1, 'pick': 'traffic', 'last_s': 1}]""";

    private static final Deployment DEPLOYED_WITHOUT_DELAYS = new Deployment(true, null, 8, List.of("day(due_at)"));

    @TempDir
    Path dir;

    @Test
    void rowsCrossBetweenZonesAndArePriced() throws IOException {
        Path workload = write(
                "'duration_s': 6, 'nodes': 2, 'rows_per_s': 2000",
                Workloads.EVERY_COLUMN + ", 'jobs': {'count': 4, 'flush_ms': 200}");

        Report report = Bench.run(
                BenchOptions.builder(workload)
                        .deployment(new Deployment(true, null, 1, null, 2))
                        .nodeCores(0)
                        .build(),
                _ -> {});

        assertThat(report.problems()).isEmpty();
        assertThat(report.crossZone().nodeBytes()).isPositive();
        assertThat(report.trafficDollarsPerHour()).isNotNull();
    }

    @Test
    void everyColumnTypeSurvivesEveryKindOfFault() throws IOException {
        Path workload = write(CLIENTS + """
                , 'duration_s': 6, 'nodes': 2, 'rows_per_s': 200, 'faults': [
                  {'at_s': 0.5, 'kind': 'cut_peers', 'node': 'random', 'for_s': 0.5},
                  {'at_s': 1.5, 'kind': 'cut_blob', 'node': 'owner:events', 'for_s': 0.5},
                  {'at_s': 2, 'kind': 'blob_profile', 'profile': 's3', 'for_s': 0.5},
                  {'at_s': 3, 'kind': 'pause', 'node': 'all', 'for_s': 0.5},
                  {'at_s': 3, 'kind': 'kill', 'node': 0, 'for_s': 1},
                  {'at_s': 4.5, 'kind': 'restart', 'node': 'next', 'for_s': 0},
                  {'at_s': 5.5, 'kind': 'wipe', 'node': 1, 'for_s': 0.2}]""", Workloads.EVERY_COLUMN + """
                , 'tablets': 2, 'skew': 1, 'past': {'days': 3, 'commits': 1}, 'jobs': {'count': 3, 'flush_ms': 500, 'writers_per_table': 2, 'max_batch_rows': 10,
                  'preempt': [{'at_s': 1, 'every_s': 2, 'share': 0.7, 'spread_s': 1, 'down_s': [0, 1], 'replay_s': 2}]}""");
        Path json = dir.resolve("report.json");

        Report report = Bench.run(
                BenchOptions.builder(workload)
                        .deployment(DEPLOYED_WITHOUT_DELAYS)
                        .nodeCores(0)
                        .report(json)
                        .build(),
                _ -> {});

        assertThat(report.problems()).isEmpty();
        assertThat(report.rowsAcknowledged()).isEqualTo(report.rowsOffered()).isBetween(1190L, 1210L);
        assertThat(report.untilCommittedMs().count()
                        + report.replacementUntilCommittedMs().count())
                .isEqualTo(12);
        assertThat(report.checks().snapshots()).isPositive();
        assertThat(report.faults())
                .map(FaultEvent::kind)
                .contains("cut_peers", "cut_blob", "blob_profile", "pause", "restart", "wipe");
        assertThat(report.faults())
                .filteredOn(fault -> fault.kind().equals("kill"))
                .singleElement()
                .matches(kill -> kill.skipped() != null);
        JsonNode keys = Wire.JSON.readTree(json.toFile());
        assertThat(
                        ("/rows_offered /rows_acknowledged /rows_lost /rows_duplicated /rows_wrong /false_checkpoints /unfinished"
                                        + " /append_ms/p99 /checkpoint_ms/p50 /scan_ms/max /bursts/0/entry /bursts/0/firing"
                                        + " /bursts/0/checkpoint_ms/count /bursts/0/append_ms/count /checkpoint_requests"
                                        + " /checkpoint_rejections /longest_write_gap_ms /oldest_unmerged_s /store_requests/put"
                                        + " /store_dollars_per_hour /node_cpu_cores /node_peak_rss_mb /until_read_ms/p99")
                                .split(" "))
                .allMatch(key -> keys.at(key).isNumber());
    }

    @Test
    void tablesWithKeysEqualAPlainMapThroughAKill() throws IOException {
        Path workload = write("""
                'duration_s': 5, 'nodes': 2, 'rows_per_s': 600,
                'checkpoints': [{'at_s': 0.5, 'every_s': 0.5, 'count': 6, 'pick': 'distinct', 'read': {'share': 0.5, 'columns': 'all'}}],
                'reads': [{'per_s': 6, 'pick': 'uniform', 'columns': 'all'}, {'per_s': 3, 'pick': 'uniform', 'last_s': 1}],
                'faults': [{'at_s': 2.1, 'kind': 'kill', 'node': 'owner:events', 'for_s': 0.5}]""", Workloads.EVERY_COLUMN + """
                , 'tables': 6, 'key': {'one_in': 3, 'count': 200, 'deletes': 0.2}, 'past': {'days': 2, 'rows': 150, 'commits': 1},
                'jobs': {'count': 3, 'flush_ms': 200, 'writers_per_table': 2}""");

        Report report = Bench.run(BenchOptions.builder(workload).nodeCores(0).build(), _ -> {});

        assertThat(report.problems()).isEmpty();
        assertThat(report.rowsAcknowledged()).isEqualTo(report.rowsOffered());
        assertThat(report.checks().snapshots()).isPositive();
    }

    @Test
    void everyRowSurvivesSlowProcessesBadLinksAndNodesThatComeAndGo() throws IOException {
        Path workload = write("""
                'duration_s': 3, 'nodes': 2, 'rows_per_s': 200, 'faults': [
                  {'at_s': 0, 'kind': 'pause', 'node': 1, 'for_s': 1},
                  {'at_s': 0, 'kind': 'crawl', 'node': [0], 'run_ms': 20, 'stop_ms': 80, 'for_s': 1},
                  {'at_s': 0, 'kind': 'blob_crawl', 'run_ms': 50, 'stop_ms': 50, 'for_s': 600},
                  {'at_s': 0, 'kind': 'link', 'node': 'all', 'delay_ms': 20, 'mb_per_s': 1, 'loss': 0.1, 'for_s': 2},
                  {'at_s': 0, 'kind': 'join', 'node': 1},
                  {'at_s': 0, 'kind': 'roll', 'node': 1, 'for_s': 0}]""", "");

        Report report = Bench.run(BenchOptions.builder(workload).nodeCores(0).build(), _ -> {});

        assertThat(report.problems()).isEmpty();
        assertThat(report.rowsAcknowledged()).isEqualTo(600);
        assertThat(report.faults())
                .filteredOn(fault -> fault.skipped() == null)
                .map(fault -> fault.kind() + " " + fault.node())
                .containsExactly("crawl 0", "blob_crawl null", "link 0", "link 1", "join 1", "roll 1");
    }

    /** A small form of {@code workloads/slow-node.json}. The crawl outlasts the run, so all work must end in spite of it. */
    @Test
    void aNodeThatCrawlsIsDrainedAndEveryCheckpointEnds() throws IOException {
        Path workload = write("""
                'duration_s': 6, 'nodes': 3, 'rows_per_s': 200,
                'checkpoints': [{'at_s': 1, 'every_s': 1, 'count': 4, 'pick': 'uniform', 'read': {'share': 1}}],
                'faults': [{'at_s': 0.5, 'kind': 'crawl', 'node': 1, 'run_ms': 20, 'stop_ms': 80, 'for_s': 600}]""", "");
        Path kept = dir.resolve("kept");

        Report report =
                Bench.run(BenchOptions.builder(workload).nodeCores(0).keep(kept).build(), _ -> {});

        assertThat(report.problems()).isEmpty();
        assertThat(report.rowsAcknowledged()).isEqualTo(1200);
        assertThat(report.checkpointMs().count()).isEqualTo(20);
        assertThat(Files.readString(kept.resolve("node-0.log")) + Files.readString(kept.resolve("node-2.log")))
                .contains("cannot keep up while others can");
    }

    /** A small form of {@code workloads/roll.json}. The cluster has enough tablets for the restarted node to warm up first. */
    @Test
    void aRestartedNodeWarmsUpBeforeItJoinsAndEveryCheckpointEnds() throws IOException {
        Path workload = write("""
                'duration_s': 20, 'nodes': 2, 'rows_per_s': 200,
                'checkpoints': [{'at_s': 1, 'every_s': 2, 'count': 2, 'pick': 'uniform', 'read': {'share': 1}}],
                'faults': [{'at_s': 0.5, 'kind': 'roll', 'node': 1, 'for_s': 0}]""", "'tables': 16, 'tablets': 64");
        Path kept = dir.resolve("kept");

        Report report =
                Bench.run(BenchOptions.builder(workload).nodeCores(0).keep(kept).build(), _ -> {});

        assertThat(report.problems()).isEmpty();
        assertThat(report.rowsAcknowledged()).isEqualTo(report.rowsOffered()).isBetween(3980L, 4020L);
        assertThat(report.checkpointMs().count()).isEqualTo(20);
        assertThat(Files.readString(kept.resolve("node-1.log")))
                .containsSubsequence("Listening at", "Warming up before joining");
    }

    @Test
    void aFaultOfABucketThatTheClusterLacksIsRefused() throws IOException {
        Path workload = write("'faults': [{'at_s': 0, 'kind': 'link', 'node': 0, 'bucket': 1, 'for_s': 1}]", "");

        assertThatThrownBy(() -> Bench.run(BenchOptions.builder(workload).build(), _ -> {}))
                .hasMessageContaining("raise --buckets");
    }

    @Test
    void partsFromSeveralMachinesAreCheckedAsOneRun() throws IOException {
        Path workload =
                write(CLIENTS + ", 'duration_s': 2", "'jobs': {'count': 3, 'flush_ms': 300, 'writers_per_table': 2}");
        List<Path> files = List.of(dir.resolve("0.part"), dir.resolve("1.part"));
        try (var cluster = new LocalCluster(
                                ClusterOptions.in(dir.resolve("cluster")).withNodes(1))
                        .start();
                var client = Tidewater.connect(cluster.node(0).url())) {
            String url = cluster.node(0).url();
            Instant start = Instant.now().plusSeconds(15);
            IntStream.range(0, 2)
                    .mapToObj(i -> BenchOptions.builder(workload).url(url).part(new Part(i, 2), start, files.get(i)))
                    .map(options -> CompletableFuture.runAsync(
                            () -> Bench.runPart(options.build(), _ -> {}), Thread::startVirtualThread))
                    .toList()
                    .forEach(CompletableFuture::join);
            BenchOptions.Builder merging = BenchOptions.builder(workload)
                    .url(url)
                    .stores(bucket -> CloudStore.open(bucket, cluster.blob().url(), "test", "unused"));

            assertThatThrownBy(() -> Bench.merge(merging.build(), files.subList(0, 1), _ -> {}))
                    .hasMessageContaining("each of the 2 parts");
            for (int i = 0; i < 2; i++) {
                Report report = Bench.merge(merging.checked(new Part(i, 2)).build(), files, _ -> {});

                assertThat(report.problems()).isEmpty();
                assertThat(report.rowsAcknowledged()).isEqualTo(2000);
                assertThat(report.generator().processes()).isEqualTo(2);
                assertThat(report.checks().tables()).isEqualTo(2);
            }
            assertThat(client.listTables()).isEmpty();
        }
    }

    @Test
    void aProcessThatStopsDuringTheSetUpEndsTheRunAndIsNamed() throws IOException {
        Path kept = dir.resolve("run");
        BenchOptions options = BenchOptions.builder(write("'nodes': 1", "'tables': 1"))
                .nodeCores(0)
                .keep(kept)
                .build();

        assertThatThrownBy(() -> Bench.run(options, line -> {
                    if (line.startsWith("Creating")) {
                        kill(kept.resolve("blob.pid"));
                    }
                }))
                .hasMessageContaining("blob has stopped");
    }

    private static void kill(Path pidFile) {
        try {
            ProcessHandle.of(Long.parseLong(Files.readString(pidFile).strip()))
                    .orElseThrow()
                    .destroyForcibly();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path write(String top, String group) throws IOException {
        return Files.writeString(dir.resolve("workload.json"), Workloads.json(top, group));
    }
}
