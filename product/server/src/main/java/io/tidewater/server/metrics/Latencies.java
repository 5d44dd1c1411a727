package io.tidewater.server.metrics;

import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import java.util.concurrent.CompletableFuture;
import org.HdrHistogram.Recorder;

/** How long this node takes over the two things that jobs wait for. Thread-safe. */
public final class Latencies {
    private static final double[] BOUNDS = {.025, .05, .1, .15, .25, .4, .6, 1, 1.5, 2, 3, 5, 9, 30, 60};

    private final DistributionDataPoint appends;
    private final DistributionDataPoint checkpoints;
    private final Recorder recentCheckpointMillis = new Recorder(2);

    public Latencies(PrometheusRegistry registry) {
        appends = histogram(registry, "tidewater_append_seconds", "From a batch's arrival to its acknowledgement");
        checkpoints = histogram(
                registry,
                "tidewater_checkpoint_wait_seconds",
                "How long a watch on a table's home was held; a wait longer than the client's poll counts as several");
    }

    /** Gives the same future back. */
    public <R extends Reply> CompletableFuture<R> observe(Call<?> call, long beganNanos, CompletableFuture<R> reply) {
        if (call instanceof Call.Append
                || (call instanceof Call.Watch watch && watch.tablet() == 0 && watch.waitMillis() > 0)) {
            reply.thenAccept(answer -> record(answer, System.nanoTime() - beganNanos));
        }
        return reply;
    }

    /** The checkpoint waits, in milliseconds, since the last call. */
    org.HdrHistogram.Histogram takeRecentCheckpoints() {
        return recentCheckpointMillis.getIntervalHistogram();
    }

    private void record(Reply answer, long nanos) {
        if (answer instanceof Reply.Appended) {
            appends.observe(nanos / 1e9);
        } else if (answer instanceof Reply.Progress) {
            checkpoints.observe(nanos / 1e9);
            recentCheckpointMillis.recordValue(nanos / 1_000_000);
        }
    }

    private static DistributionDataPoint histogram(PrometheusRegistry registry, String name, String help) {
        return Histogram.builder()
                .name(name)
                .help(help)
                .classicOnly()
                .classicUpperBounds(BOUNDS)
                .withoutExemplars()
                .register(registry)
                .labelValues();
    }
}
