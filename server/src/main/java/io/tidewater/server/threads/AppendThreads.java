package io.tidewater.server.threads;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * The threads that appends keep busy. Passes, scans and the compiler are left out: they take whatever is idle, and say
 * nothing of how much more the machine could take in. Thread-safe.
 */
public final class AppendThreads {
    private final int cores = Runtime.getRuntime().availableProcessors();
    private final ThreadMXBean clocks = ManagementFactory.getThreadMXBean();
    private final List<Thread> threads = new CopyOnWriteArrayList<>();

    public void addThisThread() {
        threads.add(Thread.currentThread());
    }

    /** Their CPU time so far, divided by the number of cores. */
    public long busyNanos() {
        return threads.stream()
                        .mapToLong(thread -> Math.max(0, clocks.getThreadCpuTime(thread.threadId())))
                        .sum()
                / cores;
    }
}
