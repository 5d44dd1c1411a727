package io.tidewater.bench.rig;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** Adds up the time for which some processes had no cores to spare. A burst is too short for whole seconds to show it. */
public final class Saturation implements AutoCloseable {
    private static final Duration STEP = Duration.ofMillis(100);
    private static final double FULL = 0.85;

    private final AtomicLong fullNanos = new AtomicLong();
    private final Thread sampler;

    Saturation(List<Long> pids, int cores) {
        sampler = Thread.ofPlatform().daemon().name("saturation").start(() -> sample(pids, cores));
    }

    long fullMillis() {
        return fullNanos.get() / 1_000_000;
    }

    private void sample(List<Long> pids, int cores) {
        var meter = new ProcessMeter();
        pids.forEach(meter::read);
        try {
            while (true) {
                long began = System.nanoTime();
                double before = meter.cpuSeconds();
                Thread.sleep(STEP);
                pids.forEach(meter::read);
                long nanos = System.nanoTime() - began;
                if ((meter.cpuSeconds() - before) * 1e9 > FULL * cores * nanos) {
                    fullNanos.addAndGet(nanos);
                }
            }
        } catch (InterruptedException _) {
            // The run is over.
        }
    }

    @Override
    public void close() {
        sampler.interrupt();
    }
}
