package io.tidewater.server;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.node.Node;
import io.tidewater.server.threads.HeapPages;
import io.tidewater.server.threads.Priority;
import io.tidewater.server.threads.Seats;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the JVM compile a node's code before clients depend on its speed. A cold JVM needs three times the CPU for the same work,
 * so a node first plays {@link PracticeBursts} on a {@link ScratchCluster}. It does that before it joins if other nodes serve
 * every shard, and otherwise in the background. See journal/decisions/control/a-node-earns-its-load.md.
 */
final class WarmUp implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

    /** A cluster with fewer can get no large burst. Unless its load is high, its nodes are spared the warm-up. */
    private static final int LEAST_TABLETS = 1000;

    /** In the units of a shard's load. It keeps about one core busy. */
    private static final long LEAST_LOAD = 60_000_000;

    /** Enough for code that runs once for each checkpoint to be optimized, with calls to spare. */
    private static final int BURSTS = 21;

    /** A node that is short of cores gives up the rest of its practice after this. */
    private static final Duration LONGEST_PRACTICE = Duration.ofSeconds(10);

    private static final Duration LONGEST_COMPILING = Duration.ofSeconds(4);

    /** Not even a hung disk under the scratch cluster keeps a node out of its own cluster for longer. */
    private static final Duration LONGEST_ABSENCE = Duration.ofSeconds(25);

    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(250);
    private static final Duration BETWEEN_LOOKS_WHILE_SERVING = Duration.ofSeconds(2);

    /** A node that has had to start cold under load first gets this many looks' time for the chores that it held back. */
    private static final int CALM_LOOKS = 5;

    /** Its writers are there already, so it rests after each practice burst for about twice as long as one takes. */
    private static final Duration REST_AFTER_A_RESTART = Duration.ofSeconds(1);

    private final Path directory;
    private final boolean tls;
    private final CompletableFuture<Boolean> closed = new CompletableFuture<>();
    private volatile boolean done;
    private volatile @Nullable Thread earlyPractice;

    WarmUp(Path directory, boolean tls) {
        this.directory = directory;
        this.tls = tls;
    }

    /**
     * Blocks while the node warms up, if the cluster is busy and can do without the node. Returns early if it no longer can.
     *
     * @return whether the node is joining a busy cluster that serves every shard
     */
    boolean beforeJoining(String address, ShardOwners owners) {
        if (!owners.wereOthersThan(address) || (owners.tablets() < LEAST_TABLETS && owners.load() < LEAST_LOAD)) {
            return false;
        }
        LOG.info("Warming up before joining, on a scratch cluster in memory. Other nodes serve every shard");
        var needed = new AtomicBoolean();
        Thread.ofPlatform().name("touch-heap").daemon().start(HeapPages::touch);
        Thread practice = Thread.ofPlatform().name("warm-up").daemon().start(() -> {
            if (practise(needed::get, Duration.ZERO)) {
                awaitCompilers(needed::get);
                done = !needed.get();
            }
        });
        earlyPractice = practice;
        long latest = System.nanoTime() + LONGEST_ABSENCE.toNanos();
        try {
            while (!practice.join(BETWEEN_LOOKS)) {
                if (System.nanoTime() - latest > 0) {
                    LOG.warn("Joining without the rest of the warm-up, which has taken too long");
                    needed.set(true);
                    break;
                }
                Optional<String> trouble = owners.trouble();
                if (trouble.isPresent()) {
                    LOG.info("Joining without the rest of the warm-up, because {}", trouble.get());
                    needed.set(true);
                    return false;
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            needed.set(true);
        }
        return true;
    }

    /** A node that is still cold warms up in the background, once its cluster is busy and the node has caught up. */
    void whileServing(Node node, Runnable prepareMemory) {
        Thread.ofPlatform().name("warm-up").daemon().start(() -> {
            try {
                Thread early = earlyPractice;
                if (early != null) {
                    early.join();
                }
                if (!done) {
                    boolean restarted = hasManyTablets(node);
                    for (int calm = 0; !closed.isDone() && calm < (restarted ? CALM_LOOKS : 1); ) {
                        Thread.sleep(BETWEEN_LOOKS_WHILE_SERVING);
                        calm = node.isCatchingUp() || !hasManyTablets(node) ? 0 : calm + 1;
                    }
                    if (closed.isDone()) {
                        return;
                    }
                    LOG.info("Warming up, on a scratch cluster in memory");
                    if (!practise(closed::isDone, restarted ? REST_AFTER_A_RESTART : Duration.ZERO)) {
                        return;
                    }
                    HeapPages.touch();
                }
                prepareMemory.run();
                Seats.deal("worker-");
                Seats.deal("handshake-");
                Priority.lowerOptimizingCompilerFurther();
                LOG.info("Warmed up");
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        });
    }

    /** Load alone is no reason here, since a node that already carries it is compiling its code on it. */
    private boolean hasManyTablets(Node node) {
        // A node that has closed never answers.
        Object answer = CompletableFuture.anyOf(node.handle(new Call.GetStatus()), closed)
                .join();
        List<NodeStatus.ShardStatus> shards = answer instanceof Reply.Status status
                ? status.nodes().stream()
                        .flatMap(each -> each.shards().stream())
                        .toList()
                : List.of();
        return shards.stream().mapToLong(NodeStatus.ShardStatus::tablets).sum() >= LEAST_TABLETS;
    }

    private boolean practise(BooleanSupplier stop, Duration rest) {
        long latest = System.nanoTime()
                + LONGEST_PRACTICE.plus(rest.multipliedBy(BURSTS)).toNanos();
        try (var cluster = new ScratchCluster(directory, tls)) {
            new PracticeBursts(cluster).play(BURSTS, rest, () -> stop.getAsBoolean() || System.nanoTime() - latest > 0);
            return true;
        } catch (RuntimeException e) {
            LOG.warn("The warm-up did not finish, so the first burst may be slow: {}", e.toString());
            return false;
        }
    }

    /** The practice has only put methods in the optimizing compiler's queue. This waits until that compiler is mostly idle. */
    private static void awaitCompilers(BooleanSupplier stop) {
        CompilationMXBean compilers = ManagementFactory.getCompilationMXBean();
        if (compilers == null || !compilers.isCompilationTimeMonitoringSupported()) {
            return;
        }
        try {
            for (long left = LONGEST_COMPILING.dividedBy(BETWEEN_LOOKS); left > 0 && !stop.getAsBoolean(); left--) {
                long before = compilers.getTotalCompilationTime();
                Thread.sleep(BETWEEN_LOOKS);
                if (compilers.getTotalCompilationTime() - before < BETWEEN_LOOKS.toMillis() / 4) {
                    return;
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    @Override
    public void close() {
        closed.complete(true);
    }
}
