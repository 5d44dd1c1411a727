package io.tidewater.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.bench.Workloads;
import io.tidewater.bench.history.History;
import org.junit.jupiter.api.Test;

class RehearsalTest {
    /** A stand-in that has fallen behind the protocol would leave the client cold, and only the figures would show it. */
    @Test
    void aRehearsalGoesThroughAppendsCheckpointsAndReads() throws Exception {
        History history = Rehearsal.run(Workloads.plan("", "'tablets': 2"));

        assertThat(history.failures()).isEmpty();
        assertThat(history.acks()).hasSize(4).allMatch(log -> log.rowsBefore(Long.MAX_VALUE) == 125);
        assertThat(history.checkpoints()).isNotEmpty().allMatch(checkpoint -> checkpoint.success() != null);
        assertThat(history.scans()).isNotEmpty();
    }
}
