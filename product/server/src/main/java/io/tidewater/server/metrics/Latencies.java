package io.tidewater.server.metrics;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Ticker;
import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.HdrHistogram.Recorder;

/** How long this node takes over the two things that jobs wait for. Thread-safe. */
public final class Latencies {
    private static final double[] BOUNDS = {.025, .05, .1, .15, .25, .4, .6, 1, 1.5, 2, 3, 5, 9, 30, 60};
    private static final Duration BETWEEN_POLLS = Duration.ofSeconds(5);
    private static final int MOST_UNFINISHED = 10_000;

    private final DistributionDataPoint appends;
    private final DistributionDataPoint checkpoints;
    private final Recorder recentCheckpointMillis = new Recorder(2);

    private final Ticker clock;

    /** When each wait began that its client is about to ask after again. */
    private final Cache<Awaited, Long> unfinished;

    private record Awaited(String tableId, List<Long> generations) {}

    public Latencies(PrometheusRegistry registry) {
        this(registry, System::nanoTime);
    }

    Latencies(PrometheusRegistry registry, Ticker clock) {
        this.clock = clock;
        unfinished = Caffeine.newBuilder()
                .executor(Runnable::run)
                .ticker(clock)
                .expireAfterWrite(BETWEEN_POLLS)
                .maximumSize(MOST_UNFINISHED)
                .build();
        appends = histogram(registry, "tidewater_append_seconds", "From a batch's arrival to its acknowledgement");
        checkpoints = histogram(
                registry,
                "tidewater_checkpoint_wait_seconds",
                "How long a checkpoint had waited, at its receipt and at each answer to its watch on the table's home");
    }

    /** Gives the same future back. */
    public <R extends Reply> CompletableFuture<R> observe(Call<?> call, long beganNanos, CompletableFuture<R> reply) {
        if (call instanceof Call.Append) {
            reply.thenAccept(answer -> {
                if (answer instanceof Reply.Appended) {
                    recordAppend(clock.read() - beganNanos);
                }
            });
        } else if (call instanceof Call.Seal seal && seal.tablet() == 0 && seal.trigger()) {
            reply.thenAccept(answer -> {
                if (answer instanceof Reply.Sealed sealed && (sealed.tablets() == 1 || sealed.generations() != null)) {
                    recordSeal(sealed, beganNanos);
                }
            });
        } else if (call instanceof Call.Watch watch && watch.tablet() == 0 && watch.waitMillis() > 0) {
            var awaited = new Awaited(watch.tableId(), watch.generations());
            long firstNanos = Objects.requireNonNullElse(unfinished.getIfPresent(awaited), beganNanos);
            reply.thenAccept(answer -> {
                if (answer instanceof Reply.Progress progress) {
                    recordWait(awaited, firstNanos, progress.state() == Reply.Progress.State.DONE);
                }
            });
        }
        return reply;
    }

    /** For an append that was acknowledged. */
    public void recordAppend(long waitedNanos) {
        appends.observe(waitedNanos / 1e9);
    }

    /** The checkpoint waits, in milliseconds, since the last call. */
    org.HdrHistogram.Histogram takeRecentCheckpoints() {
        return recentCheckpointMillis.getIntervalHistogram();
    }

    /** A seal that gives the whole ticket waits briefly for the receipt, so most checkpoints send no watch. */
    private void recordSeal(Reply.Sealed sealed, long beganNanos) {
        var awaited = new Awaited(
                sealed.tableId(), Objects.requireNonNullElse(sealed.generations(), List.of(sealed.generation())));
        Receipt receipt = sealed.receipt();
        if (receipt != null && Receipt.reaches(receipt.published(), awaited.generations())) {
            recordWait(awaited, beganNanos, true);
        } else {
            unfinished.put(awaited, beganNanos);
        }
    }

    private void recordWait(Awaited awaited, long beganNanos, boolean done) {
        long nanos = clock.read() - beganNanos;
        checkpoints.observe(nanos / 1e9);
        recentCheckpointMillis.recordValue(nanos / 1_000_000);
        if (done) {
            unfinished.invalidate(awaited);
        } else {
            unfinished.put(awaited, beganNanos);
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
