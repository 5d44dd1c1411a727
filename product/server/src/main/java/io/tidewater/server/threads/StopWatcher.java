package io.tidewater.server.threads;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * Adds up the time for which this process is kept from running, whether by a signal, other programs or its virtual machine's host.
 * A thread sleeps briefly again and again, and notes when it wakes late. The process's own collector, threads or CPU quota can
 * wake it late too, so time in which the process collected garbage or used its cores does not count. Thread-safe.
 */
public final class StopWatcher {
    private static final long SLEEP_NANOS = Duration.ofMillis(20).toNanos();

    /** A shorter gap between two looks may be only the sleep and the kernel's time slices. */
    private static final long LEAST_GAP_NANOS =
            SLEEP_NANOS + Duration.ofMillis(10).toNanos();

    private final LongSupplier clock;
    private final LongSupplier ownNanos;
    private long lookedNanos;
    private long usedNanos;
    private long stoppedNanos;

    /** @param ownNanos a running total of the time that the process has filled by itself */
    StopWatcher(LongSupplier clock, LongSupplier ownNanos) {
        this.clock = clock;
        this.ownNanos = ownNanos;
        this.lookedNanos = clock.getAsLong();
        this.usedNanos = ownNanos.getAsLong();
    }

    /** The watcher of this process, whose thread starts at the first call. */
    public static StopWatcher shared() {
        return Shared.WATCHER;
    }

    private static final class Shared {
        static final StopWatcher WATCHER = start();
    }

    private static StopWatcher start() {
        var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        int cores = Runtime.getRuntime().availableProcessors();
        // The beans that count whole cycles count time in which the program goes on running.
        List<GarbageCollectorMXBean> pauses = ManagementFactory.getGarbageCollectorMXBeans().stream()
                .filter(collector -> !collector.getName().endsWith("Cycles"))
                .toList();
        var watcher = new StopWatcher(System::nanoTime, () -> system.getProcessCpuTime() / cores + nanosIn(pauses));
        Thread.ofPlatform().name("stop-watcher").daemon().start(() -> {
            while (true) {
                LockSupport.parkNanos(SLEEP_NANOS);
                watcher.stopped();
            }
        });
        return watcher;
    }

    private static long nanosIn(List<GarbageCollectorMXBean> pauses) {
        long millis = 0;
        for (GarbageCollectorMXBean collector : pauses) {
            millis += collector.getCollectionTime();
        }
        return millis * 1_000_000;
    }

    /** The total so far. Each call is a look of its own, so the total includes a stop that has only just ended. */
    public synchronized Duration stopped() {
        long now = clock.getAsLong();
        long used = ownNanos.getAsLong();
        long gap = now - lookedNanos;
        if (gap > LEAST_GAP_NANOS) {
            // On average, a stop begins halfway through a sleep.
            stoppedNanos += Math.max(0, gap - Math.max(SLEEP_NANOS / 2, used - usedNanos));
        }
        lookedNanos = now;
        usedNanos = used;
        return Duration.ofNanos(stoppedNanos);
    }
}
