package io.tidewater.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.bench.Workloads;
import io.tidewater.bench.history.History;
import io.tidewater.cluster.ClusterOptions;
import io.tidewater.cluster.LocalCluster;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RehearsalTest {
    /** A rehearsal that fails would leave the client cold, and only the figures would show it. */
    @Test
    void aRehearsalGoesThroughAppendsCheckpointsAndReads(@TempDir Path dir) throws Exception {
        History history;
        try (var cluster = new LocalCluster(ClusterOptions.in(dir).withNodes(1)).start()) {
            Access access = Access.of(cluster.urls(), Map.of(), "rehearsal", cluster.httpOptions());
            history = Rehearsal.run(Workloads.plan("", "'tablets': 2"), access);
        }

        assertThat(history.failures()).isEmpty();
        assertThat(history.acks()).hasSize(4).allMatch(log -> log.rowsBefore(Long.MAX_VALUE) == 250);
        assertThat(history.checkpoints()).isNotEmpty().allMatch(checkpoint -> checkpoint.success() != null);
        assertThat(history.scans()).isNotEmpty();
    }
}
