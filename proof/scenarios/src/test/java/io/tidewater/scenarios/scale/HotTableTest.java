package io.tidewater.scenarios.scale;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.api.wire.Wire;
import io.tidewater.bench.Bench;
import io.tidewater.bench.BenchOptions;
import io.tidewater.bench.report.Report;
import io.tidewater.scenarios.rig.Rig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A table whose log is never empty. A checkpoint that waited for it to be, or kept sealing, would never end. */
class HotTableTest {
    private static final Path WORKLOAD = Path.of("../../workloads/hot-table.json");

    @TempDir
    Path dir;

    @Test
    void everyCheckpointEndsAndSealsOnce() throws IOException {
        try (var rig = new Rig(Size.steadyCluster(dir.resolve("cluster"), Map.of())).start()) {
            Report report = Bench.run(
                    BenchOptions.builder(Size.FULL ? WORKLOAD : smallWorkload())
                            .seed(ThreadLocalRandom.current().nextLong(1_000_000))
                            .url(rig.urls())
                            .stores(rig::openStore)
                            .keep(dir.resolve("bench"))
                            .build(),
                    _ -> {});
            long seals = rig.counter("seals");
            Size.report("%s%n%d checkpoints made %d seals", report.summary(), report.checkpointClients(), seals);

            assertThat(report.problems()).as("seed %d", report.seed()).isEmpty();
            assertThat(report.passed()).isTrue();
            assertThat(report.rowsAcknowledged()).isEqualTo(report.rowsOffered());
            assertThat(report.checkpointClients()).isEqualTo(Size.pick(60, 2160).longValue());
            assertThat(seals).isEqualTo(report.checkpointClients());
            rig.killAndVerify();
        }
    }

    private Path smallWorkload() throws IOException {
        var workload = (ObjectNode) Wire.JSON.readTree(WORKLOAD.toFile());
        workload.put("duration_s", 6).put("warmup_s", 0).put("rows_per_s", 2000);
        workload.withObject("/groups/0/jobs").put("count", 10).put("writers_per_table", 10);
        workload.withObject("/checkpoints/0").put("at_s", 1);
        workload.withObject("/checkpoints/1").put("at_s", 4).put("count", 50);
        return Files.writeString(dir.resolve("small.json"), workload.toString());
    }
}
