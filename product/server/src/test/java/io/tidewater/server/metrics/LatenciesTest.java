package io.tidewater.server.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply.Progress;
import io.tidewater.api.wire.Reply.Progress.State;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LatenciesTest {
    private static final Duration POLL = Duration.ofSeconds(1);

    private long nowNanos;
    private final Latencies latencies = new Latencies(new PrometheusRegistry(), () -> nowNanos);

    @Test
    void aCheckpointThatWaitsInShortPollsCountsFromItsFirst() {
        for (int polls = 0; polls < 7; polls++) {
            poll(1, State.QUEUED);
        }
        poll(1, State.DONE);

        assertThat(longestWaitMillis()).isBetween(8000L, 8100L);
    }

    @Test
    void anotherTicketStartsAfresh() {
        poll(1, State.QUEUED);
        poll(2, State.DONE);

        assertThat(longestWaitMillis()).isBetween(1000L, 1100L);
    }

    @Test
    void soDoesOneThatWasFinishedOrAbandoned() {
        poll(1, State.DONE);
        poll(1, State.QUEUED);
        nowNanos += Duration.ofMinutes(1).toNanos();
        poll(1, State.DONE);

        assertThat(longestWaitMillis()).isBetween(1000L, 1100L);
    }

    private void poll(long generation, State answer) {
        var watch = new Call.Watch(TableName.parse("web.clicks"), "id", 0, List.of(generation), POLL.toMillis(), null);
        var reply = new CompletableFuture<Progress>();
        latencies.observe(watch, nowNanos, reply);
        nowNanos += POLL.toNanos();
        reply.complete(new Progress(answer, 0, null, null));
    }

    private long longestWaitMillis() {
        return latencies.takeRecentCheckpoints().getMaxValue();
    }
}
