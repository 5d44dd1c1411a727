package io.tidewater.bench.rig;

import io.tidewater.bench.history.Sample.Traffic;
import io.tidewater.cluster.Member;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Adds up the bytes that the nodes have counted between zones, through restarts. Each node is asked on a thread of its own, so a
 * frozen one delays no sample. Thread-safe.
 */
final class TrafficMeter implements AutoCloseable {
    /** A page of metrics costs its node a look at every table. */
    private static final Duration INTERVAL = Duration.ofSeconds(3);

    private final AtomicReference<Traffic> total = new AtomicReference<>(Traffic.NONE);
    private final List<Thread> threads;

    TrafficMeter(List<Member> nodes, Pages pages) {
        threads = nodes.stream()
                .map(node -> Thread.startVirtualThread(() -> follow(node, pages)))
                .toList();
    }

    Traffic total() {
        return Objects.requireNonNull(total.get());
    }

    private void follow(Member node, Pages pages) {
        Traffic last = Traffic.NONE;
        double lastStart = 0;
        try {
            while (true) {
                Map<String, Double> page = pages.metrics(node).orElse(null);
                if (page != null) {
                    double start = page.getOrDefault("process_start_time_seconds", 0.0);
                    var now = new Traffic(bytesFrom("job", page), bytesFrom("node", page));
                    total.accumulateAndGet(start == lastStart ? now.minus(last) : now, Traffic::plus);
                    last = now;
                    lastStart = start;
                }
                Thread.sleep(INTERVAL);
            }
        } catch (InterruptedException _) {
            // The run is over.
        }
    }

    private static long bytesFrom(String kind, Map<String, Double> page) {
        return page.getOrDefault("tidewater_cross_zone_bytes_total{from=\"" + kind + "\"}", 0.0)
                .longValue();
    }

    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
    }
}
