package io.tidewater.server.threads;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;

/**
 * How busy the node has been: its CPU, time that a virtual machine's host took, and its connections. Scans are left out:
 * they take whatever is idle, and say nothing of how many more rows the node could take in. Thread-safe.
 */
public final class Occupancy {
    private static final int STEAL_COLUMN = 8;
    private static final long NANOS_A_TICK = 10_000_000;

    /** The share of its cores past which a node has no room for a burst, once the kernel has had its part. */
    private static final double FULL = 0.6;

    /** Where the times come from. {@code stat} is laid out as Linux's {@code /proc/stat}. */
    record Meters(
            int cores, LongSupplier nanoTime, LongSupplier processNanos, LongUnaryOperator threadNanos, Path stat) {}

    private final Meters meters;
    private final List<Thread> scanners = new CopyOnWriteArrayList<>();
    private long lastNanos;
    private long lastUsedNanos;
    private long busyNanos;

    Occupancy() {
        this(new Meters(
                Runtime.getRuntime().availableProcessors(),
                System::nanoTime,
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)::getProcessCpuTime,
                ManagementFactory.getThreadMXBean()::getThreadCpuTime,
                Path.of("/proc/stat")));
    }

    Occupancy(Meters meters) {
        this.meters = meters;
        this.lastNanos = meters.nanoTime().getAsLong();
    }

    void leaveOutThisThread() {
        scanners.add(Thread.currentThread());
    }

    /**
     * The time so far, for the average core. A fast node could be given more jobs than it has connections for, so any
     * stretch counts as at least as busy as {@code connectionsUsed}, a fraction, makes it.
     */
    public synchronized long busyNanos(double connectionsUsed) {
        long now = meters.nanoTime().getAsLong();
        long used = usedNanos();
        busyNanos += Math.max(used - lastUsedNanos, (long) ((now - lastNanos) * connectionsUsed * FULL));
        lastNanos = now;
        lastUsedNanos = used;
        return busyNanos;
    }

    private long usedNanos() {
        long scanning = scanners.stream()
                .mapToLong(thread -> Math.max(0, meters.threadNanos().applyAsLong(thread.threadId())))
                .sum();
        return (meters.processNanos().getAsLong() - scanning) / meters.cores() + stolenNanos();
    }

    /** Zero where the system does not tell. */
    private long stolenNanos() {
        try (var lines = Files.lines(meters.stat())) {
            return (long) lines.skip(1)
                    .takeWhile(line -> line.startsWith("cpu"))
                    .mapToLong(line -> Long.parseLong(line.split(" +", -1)[STEAL_COLUMN]) * NANOS_A_TICK)
                    .average()
                    .orElse(0);
        } catch (IOException | RuntimeException _) {
            return 0;
        }
    }
}
