package io.tidewater.server.metrics;

import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.ByNamespace;
import java.util.concurrent.CompletableFuture;
import org.HdrHistogram.Recorder;

/** How long this node takes over the two things that jobs wait for. Thread-safe. */
public final class Latencies {
    private static final double[] BOUNDS = {.025, .05, .1, .15, .25, .4, .6, 1, 1.5, 2, 3, 5, 9, 30, 60};

    private final Waits appends;
    private final Waits checkpoints;
    private final Recorder recentCheckpointMillis = new Recorder(2);

    public Latencies(PrometheusRegistry registry) {
        appends = Waits.register(registry, "append_seconds", "From a batch's arrival to its acknowledgement");
        checkpoints = Waits.register(
                registry,
                "checkpoint_wait_seconds",
                "How long a watch on a table's home was held; a wait longer than the client's poll counts as several");
    }

    /** Gives the same future back. */
    public <R extends Reply> CompletableFuture<R> observe(Call<?> call, long beganNanos, CompletableFuture<R> reply) {
        if (call instanceof Call.Append
                || (call instanceof Call.Watch watch && watch.tablet() == 0 && watch.waitMillis() > 0)) {
            String namespace = ((Call.ToTablet<?>) call).table().namespace();
            reply.thenAccept(answer -> record(namespace, answer, System.nanoTime() - beganNanos));
        }
        return reply;
    }

    public void appended(String namespace, long nanos) {
        appends.observe(namespace, nanos);
    }

    /** The checkpoint waits, in milliseconds, since the last call. */
    org.HdrHistogram.Histogram takeRecentCheckpoints() {
        return recentCheckpointMillis.getIntervalHistogram();
    }

    private void record(String namespace, Reply answer, long nanos) {
        if (answer instanceof Reply.Appended) {
            appended(namespace, nanos);
        } else if (answer instanceof Reply.Progress) {
            checkpoints.observe(namespace, nanos);
            recentCheckpointMillis.recordValue(nanos / 1_000_000);
        }
    }

    /** One kind of wait, for the node and for each namespace. */
    private record Waits(DistributionDataPoint all, ByNamespace<DistributionDataPoint> byNamespace) {
        static Waits register(PrometheusRegistry registry, String name, String help) {
            Histogram labelled = histogram("tidewater_namespace_" + name, help + ", by namespace")
                    .labelNames("namespace")
                    .register(registry);
            return new Waits(
                    histogram("tidewater_" + name, help).register(registry).labelValues(),
                    new ByNamespace<>(labelled::labelValues));
        }

        void observe(String namespace, long nanos) {
            all.observe(nanos / 1e9);
            byNamespace.of(namespace).observe(nanos / 1e9);
        }

        private static Histogram.Builder histogram(String name, String help) {
            return Histogram.builder()
                    .name(name)
                    .help(help)
                    .classicOnly()
                    .classicUpperBounds(BOUNDS)
                    .withoutExemplars();
        }
    }
}
