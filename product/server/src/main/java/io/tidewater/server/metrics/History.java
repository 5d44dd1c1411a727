package io.tidewater.server.metrics;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.cluster.NodeStatus.ShardStatus;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Reply;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The last quarter of an hour, so that a console opened after a burst still shows it. */
final class History {
    private static final Duration INTERVAL = Duration.ofSeconds(1);
    private static final int KEPT = 900;

    /** The cluster's totals at one moment, and the checkpoint waits that ended at this node since the last. */
    record Sample(
            long atMillis,
            long rowsPerSecond,
            long unmergedBytes,
            int queued,
            int running,
            @Nullable Long checkpointP50Millis,
            @Nullable Long checkpointP99Millis) {}

    record Samples(List<Sample> samples) {}

    private final Supplier<CompletableFuture<Reply.Status>> status;
    private final Latencies latencies;
    private final Scheduler scheduler;
    private final Deque<Sample> samples = new ArrayDeque<>();

    History(Supplier<CompletableFuture<Reply.Status>> status, Latencies latencies, Scheduler scheduler) {
        this.status = status;
        this.latencies = latencies;
        this.scheduler = scheduler;
    }

    /** Ends with the scheduler. */
    void keepSampling() {
        status.get().thenAccept(this::add).whenComplete((_, _) -> scheduler.schedule(INTERVAL, this::keepSampling));
    }

    synchronized Samples samples() {
        return new Samples(List.copyOf(samples));
    }

    private synchronized void add(Reply.Status cluster) {
        var shards =
                cluster.nodes().stream().flatMap(node -> node.shards().stream()).toList();
        var pools = cluster.nodes().stream().map(NodeStatus::pool).toList();
        var waits = latencies.takeRecentCheckpoints();
        boolean waited = waits.getTotalCount() > 0;
        samples.add(new Sample(
                scheduler.wallMillis(),
                shards.stream().mapToLong(ShardStatus::rowsPerSecond).sum(),
                shards.stream().mapToLong(ShardStatus::unmergedBytes).sum(),
                pools.stream()
                        .mapToInt(pool -> pool.triggered() + pool.background())
                        .sum(),
                pools.stream().mapToInt(NodeStatus.PoolStatus::running).sum(),
                waited ? waits.getValueAtPercentile(50) : null,
                waited ? waits.getValueAtPercentile(99) : null));
        if (samples.size() > KEPT) {
            samples.remove();
        }
    }
}
