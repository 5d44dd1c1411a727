package io.tidewater.core.merge;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.core.Settings;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's share of the cluster's workers, and the queue in front of them. A job is in the queue at most once, so the
 * queue is bounded by the tablets and never refuses. Runs on the loop.
 */
public final class WorkerPool {
    /** What a pass costs whatever its size, in the bytes that could be encoded in the same time. */
    private static final long FIXED_COST_BYTES = 256 << 10;

    /** Each round of maintenance may hold a few large files in memory. */
    private static final int MOST_MAINTENANCE = 2;

    /** A larger pass would spend too long on the network. */
    private static final long MOST_HELPED_BYTES = 16 << 20;

    /** More checkpoints than this at once on one node are a burst. */
    private static final int MOST_UNPRESSED = 8;

    /** Each lane is first come, first served, and busy lanes share the workers' time by weight, so nothing starves. */
    enum Lane {
        /** Tablets of a table that has several, whose checkpoint has the most steps still to go. */
        TRIGGERED_SPREAD(256),
        TRIGGERED(16),
        BACKGROUND(1),
        /** Runs only while no checkpoint is queued. */
        MAINTENANCE(1);

        private final int weight;

        Lane(int weight) {
            this.weight = weight;
        }

        boolean isTriggered() {
            return this != BACKGROUND && this != MAINTENANCE;
        }
    }

    interface Job {
        /** The size of its work. */
        long bytes();

        /** The memory that it will hold, until it ends or tells its worker better. */
        default long memory() {
            return bytes();
        }

        CompletableFuture<?> run(Worker worker);
    }

    /** A job's place among those that may read and encode at once. It holds one here or one at a helper, never both. */
    final class Worker {
        private final boolean movable;
        private @Nullable String helper;
        private boolean released;
        private long memory;

        private Worker(boolean movable) {
            this.movable = movable;
            running++;
        }

        /** Whether a burst is on. Its last passes find the queue empty, and are its largest. */
        boolean isPressed() {
            return hasTriggered() || hasBurstUnderWay();
        }

        /** Trades it for a worker of an idle node, if a checkpoint is queued for this one. That node may still refuse. */
        @Nullable
        String moveToHelper() {
            helper = movable && hasTriggered() ? freeHelper() : null;
            if (helper != null) {
                borrowed.merge(helper, 1, Integer::sum);
                running--;
                dispatchSoon();
            }
            return helper;
        }

        /** Completes once it is one of this node's again, ahead of the queue. */
        CompletableFuture<Void> moveBack() {
            leave();
            var back = new CompletableFuture<Void>();
            returning.add(back);
            return back;
        }

        /** Corrects what the job is taken to hold. */
        void holds(long bytes) {
            heldBytes += bytes - memory;
            memory = bytes;
            dispatchSoon();
        }

        /** Only uploads and commits remain. */
        void encoded() {
            if (settings.overlapCommits()) {
                release();
                // In a burst the loop's next turn is far off.
                dispatch();
            }
        }

        private void release() {
            if (!released) {
                released = true;
                committing++;
                leave();
            }
        }

        private void leave() {
            if (helper == null) {
                running--;
            } else {
                borrowed.computeIfPresent(helper, (_, count) -> count == 1 ? null : count - 1);
                helper = null;
            }
            dispatchSoon();
        }
    }

    private static final class Line {
        final Lane lane;
        final LinkedHashMap<Job, Long> arrivals = new LinkedHashMap<>();
        long arrived;
        long timeSpent;
        int started;

        Line(Lane lane) {
            this.lane = lane;
        }
    }

    private final Settings settings;
    private final Executor loop;
    private final Map<Lane, Line> lines = new EnumMap<>(Lane.class);
    private final Map<String, Integer> borrowed = new HashMap<>();
    private final Queue<CompletableFuture<Void>> returning = new ArrayDeque<>();
    private Map<String, Integer> idlePeers = Map.of();
    private int workers;
    private int running;
    private int committing;
    private long heldBytes;
    private long timeNow;
    private boolean dispatchQueued;
    private boolean holdingUntriggered;

    public WorkerPool(Settings settings, Executor loop) {
        this.settings = settings;
        this.loop = loop;
        this.workers = settings.workers();
        for (Lane lane : Lane.values()) {
            lines.put(lane, new Line(lane));
        }
    }

    /** Takes the share of the node at {@code rank} among {@code nodes}. Every node keeps one worker. */
    public void share(int rank, int nodes) {
        int share = Math.max(1, (settings.workers() + nodes - 1 - rank) / nodes);
        if (share != workers) {
            workers = share;
            dispatchSoon();
        }
    }

    /** Names the nodes, with how many workers each has, that may be given triggered passes when this one's are busy. */
    public void borrowFrom(Map<String, Integer> idle) {
        idlePeers = idle;
    }

    public boolean hasTriggered() {
        return triggered() > 0;
    }

    /** Whether many triggered passes have started and are not yet committed. */
    public boolean hasBurstUnderWay() {
        return line(Lane.TRIGGERED_SPREAD).started + line(Lane.TRIGGERED).started > MOST_UNPRESSED;
    }

    /** Starts only triggered passes, until told otherwise. The others would take their cores and their uploads' turns. */
    public void holdUntriggered(boolean hold) {
        if (hold != holdingUntriggered) {
            holdingUntriggered = hold;
            dispatchSoon();
        }
    }

    public NodeStatus.PoolStatus status(int failing) {
        return new NodeStatus.PoolStatus(
                workers, running, committing, triggered(), queued(Lane.BACKGROUND) + queued(Lane.MAINTENANCE), failing);
    }

    /** Runs another node's work, which must complete on the loop, unless this node has a use for the worker. */
    boolean runIfIdle(Supplier<CompletableFuture<?>> work) {
        if (running >= workers || hasTriggered()) {
            return false;
        }
        running++;
        work.get().whenComplete((_, _) -> {
            running--;
            dispatchSoon();
        });
        return true;
    }

    /** Queues the job, or moves it from another lane. */
    void enqueue(Job job, Lane lane) {
        remove(job);
        Line line = line(lane);
        line.timeSpent = Math.max(line.timeSpent, timeNow);
        line.arrivals.put(job, line.arrived++);
        dispatchSoon();
    }

    void remove(Job job) {
        lines.values().forEach(line -> line.arrivals.remove(job));
    }

    /** At most how many jobs are ahead of this one in its lane. */
    int placeOf(Job job) {
        for (Line line : lines.values()) {
            Long arrival = line.arrivals.get(job);
            if (arrival != null) {
                return (int) (arrival - line.arrivals.firstEntry().getValue());
            }
        }
        return 0;
    }

    private void dispatchSoon() {
        if (!dispatchQueued) {
            dispatchQueued = true;
            loop.execute(() -> {
                dispatchQueued = false;
                dispatch();
            });
        }
    }

    private void dispatch() {
        while (running < workers) {
            if (!returning.isEmpty()) {
                running++;
                returning.remove().complete(null);
                continue;
            }
            Line next = null;
            for (Line line : lines.values()) {
                if (isReady(line) && (next == null || line.timeSpent < next.timeSpent)) {
                    next = line;
                }
            }
            if (next == null) {
                return;
            }
            Job job = next.arrivals.firstEntry().getKey();
            // A guess at the worst case is mostly far too high, so even two of them leave room for small passes.
            long memory = Math.max(job.bytes(), Math.min(job.memory(), settings.memoryBytes() / 5));
            if (heldBytes > 0 && heldBytes + memory > settings.memoryBytes() / 2) {
                return;
            }
            start(job, next, memory);
        }
    }

    private boolean isReady(Line line) {
        return !line.arrivals.isEmpty()
                && (line.lane.isTriggered() || !holdingUntriggered)
                && (line.lane != Lane.MAINTENANCE || (line.started < MOST_MAINTENANCE && !hasTriggered()));
    }

    private @Nullable String freeHelper() {
        return idlePeers.keySet().stream()
                .filter(peer -> borrowed.getOrDefault(peer, 0) < idlePeers.getOrDefault(peer, 0))
                .min(Comparator.comparingInt(peer -> borrowed.getOrDefault(peer, 0)))
                .orElse(null);
    }

    private void start(Job job, Line line, long memory) {
        long bytes = job.bytes();
        line.arrivals.remove(job);
        timeNow = line.timeSpent;
        line.timeSpent += (bytes + FIXED_COST_BYTES) / line.lane.weight;
        line.started++;
        var worker = new Worker(line.lane.isTriggered() && bytes <= MOST_HELPED_BYTES);
        worker.holds(memory);
        job.run(worker).whenComplete((_, _) -> {
            worker.release();
            committing--;
            line.started--;
            worker.holds(0);
        });
    }

    private int triggered() {
        return queued(Lane.TRIGGERED_SPREAD) + queued(Lane.TRIGGERED);
    }

    private int queued(Lane lane) {
        return line(lane).arrivals.size();
    }

    private Line line(Lane lane) {
        return Objects.requireNonNull(lines.get(lane));
    }
}
