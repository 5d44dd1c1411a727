package io.tidewater.server.threads;

import io.tidewater.api.time.Scheduler;
import io.tidewater.api.time.ThreadScheduler;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's threads, apart from those behind its sockets. Each kind of work has its own pool, so that an append never
 * waits in a queue behind a pass or a scan.
 */
public final class NodeThreads implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NodeThreads.class);

    /** A busy node then builds about ten versions in a row, while their data files are on their way to the store. */
    private static final Duration BETWEEN_COMMITS = Duration.ofMillis(12);

    private static final Duration BURST = Duration.ofSeconds(4);

    private final int cores = Runtime.getRuntime().availableProcessors();
    private final List<ThreadPoolExecutor> pools = new ArrayList<>();

    private final ThreadScheduler loop = new ThreadScheduler("protocol", NodeThreads::halt);
    private final Executor background = warmFirst("background", Math.max(48, 4 * cores));
    private final Executor chores = pool("chore", cores, Priority.BELOW_PASSES);
    private final Executor commits = new Rounds(pool("commit", cores, Priority.NORMAL), BETWEEN_COMMITS);
    private final Executor bulk = pool("bulk", cores, Priority.NORMAL);
    private final Executor workers = pool("worker", cores, Priority.BELOW_APPENDS);
    private final Executor maintenance = new Floor(
            pool("maintenance", Math.ceilDiv(cores, 4), Priority.BELOW_PASSES),
            pool("maintenance-floor", 1, Priority.NORMAL),
            System::nanoTime,
            () -> Threads.BEAN.getCurrentThreadCpuTime());
    private final Executor removals = pool("removal", Math.max(2, cores / 4), Priority.BELOW_PASSES);
    private final Executor decoding = scanPool("decode", cores);
    private final Executor scans;

    /** Loaded by the first round of maintenance, and not while the node starts. */
    private static final class Threads {
        static final ThreadMXBean BEAN = ManagementFactory.getThreadMXBean();
    }

    public NodeThreads(int scanThreads) {
        scans = scanPool("scan", scanThreads);
        Priority.lowerOptimizingCompiler();
        Arenas.keepSmall();
    }

    /** Event loops for the node's port. One serves about 20,000 requests a second. */
    public int eventLoops() {
        return Math.clamp(cores / 2, 1, 8);
    }

    /** Owns the protocol's state. */
    public Scheduler loop() {
        return loop;
    }

    /** Has more threads than cores, so that a log object finds one free while shards replay and passes read. */
    public Executor background() {
        return background;
    }

    /** Encodes snapshots, and writes other nodes' packs to the cache. */
    public Executor chores() {
        return chores;
    }

    /** Runs each task as a chore, once a burst that is under way now will have ended. */
    public Executor afterBurst() {
        return CompletableFuture.delayedExecutor(BURST.toMillis(), TimeUnit.MILLISECONDS, chores);
    }

    /** Builds Iceberg metadata. */
    public Executor commits() {
        return commits;
    }

    /** Parses large requests and encodes large answers. */
    public Executor bulk() {
        return bulk;
    }

    /** Encodes Parquet for passes. */
    public Executor workers() {
        return workers;
    }

    /** Rewrites small files. */
    public Executor maintenance() {
        return maintenance;
    }

    /** Splits files for deletes. It has a thread for each of the two rounds that can be under way, so neither waits for the other. */
    public Executor removals() {
        return removals;
    }

    /** Decodes a large scan's columns side by side. */
    public Executor decoding() {
        return decoding;
    }

    /** Not virtual threads, because decoding would hold the carriers that the store's requests run on. */
    public Executor scans() {
        return scans;
    }

    @Override
    public void close() {
        loop.close();
        pools.forEach(ThreadPoolExecutor::shutdownNow);
    }

    private Executor scanPool(String name, int size) {
        return pool(name, size, () -> {
            Priority.BELOW_APPENDS.applyToThisThread();
        });
    }

    private Executor pool(String name, int size, Priority priority) {
        return pool(name, size, priority::applyToThisThread);
    }

    /**
     * A pool wakes the thread that has slept longest, whose stack and buffers have left the processor's caches. So a few threads,
     * of which the last to sleep is woken, stand in front of the rest.
     */
    private Executor warmFirst(String name, int size) {
        Executor rest = pool(name, size - cores, Priority.NORMAL);
        ThreadPoolExecutor first = pool(name, cores, Priority.NORMAL::applyToThisThread, new SynchronousQueue<>());
        first.setRejectedExecutionHandler((task, _) -> rest.execute(task));
        return first;
    }

    private Executor pool(String name, int size, Runnable onStart) {
        return pool(name, size, onStart, new LinkedBlockingQueue<>());
    }

    private ThreadPoolExecutor pool(String name, int size, Runnable onStart, BlockingQueue<Runnable> queue) {
        ThreadFactory named = Thread.ofPlatform()
                .name(name + "-", 0)
                .daemon()
                .uncaughtExceptionHandler((_, thrown) -> halt(thrown))
                .factory();
        var pool = new ThreadPoolExecutor(
                size,
                size,
                0,
                TimeUnit.SECONDS,
                queue,
                task -> named.newThread(() -> {
                    onStart.run();
                    task.run();
                }),
                new ThreadPoolExecutor.DiscardPolicy());
        // A thread inherits its maker's priority, so none is left to be made later by a worker.
        pool.prestartAllCoreThreads();
        pools.add(pool);
        return pool;
    }

    /** State that a task left half changed must not acknowledge anything more. The other nodes take over. */
    public static void halt(Throwable thrown) {
        try {
            LOG.error(
                    "Stopping at once, because of a failure on thread {}",
                    Thread.currentThread().getName(),
                    thrown);
        } finally {
            Runtime.getRuntime().halt(1);
        }
    }
}
