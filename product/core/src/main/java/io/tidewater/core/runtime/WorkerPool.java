package io.tidewater.core.runtime;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.time.Scheduler;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.state.Tablet;
import io.tidewater.core.table.Maintainer;
import io.tidewater.store.Due;
import io.tidewater.store.DueQueue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * A node's share of the cluster's workers, and the queue in front of them, which is in order of due time. A job is in the
 * queue at most once, so the queue is bounded by the tablets and never refuses. Runs on the loop.
 */
public final class WorkerPool {
    /** What a pass costs whatever its size, in the bytes that could be copied in the same time. */
    private static final long FIXED_COST_BYTES = 1 << 20;

    private static final double TURN_BYTES = 32 << 20;

    /** A job that has had nothing to compute for this long is waiting for a slow bucket. */
    public static final Duration PATIENCE = Duration.ofSeconds(1);

    /** The buckets that a job reads from and writes to. */
    public record Route(int from, int to) {
        /** That of every job of a cluster with one bucket. */
        public static final Route ONLY = new Route(Job.ANY_BUCKET, Job.ANY_BUCKET);

        Set<Integer> buckets() {
            return equals(ONLY) ? Set.of() : Set.copyOf(List.of(from, to));
        }
    }

    public interface Job {
        int ANY_BUCKET = -1;

        static int bucketOf(ShardContext context, Tablet tablet) {
            return context.env().store().buckets().inUse() > 1
                    ? context.uploads().bucketOf(tablet.definition())
                    : ANY_BUCKET;
        }

        /** The memory that it will hold, until it ends or tells its worker better. */
        long bytes();

        default double shareOfTurn() {
            return (bytes() + FIXED_COST_BYTES) / TURN_BYTES;
        }

        /** The bucket that its files go to, if that is one of several. It must not change while the job is queued. */
        default int bucket() {
            return ANY_BUCKET;
        }

        /** It must not change while the job is queued. */
        default Route route() {
            return new Route(bucket(), bucket());
        }

        /** Whether a checkpoint waits for it. */
        default boolean isTriggered() {
            return false;
        }

        /** Whether it rewrites a base table's files. */
        default boolean isMaintenance() {
            return false;
        }

        CompletableFuture<?> run(Worker worker);
    }

    /** A job's place among those that may read and encode at once. Its slices may be given to it on any thread. */
    public final class Worker implements Executor {
        private final TimeSlices.Series computing;
        private final int bucket;
        private final Route route;
        private final int checkpoints;
        private final List<DecodingMemory.Lease> leases = new ArrayList<>();
        private Due due;
        private Room room;
        private long memory;
        private int encoding = 1;
        private boolean ended;

        private Worker(Job job, Due due, Room room) {
            this.computing = slices.new Series(due);
            this.bucket = job.bucket();
            this.route = job.route();
            this.checkpoints = triggered.remove(job) ? 1 : 0;
            this.due = due;
            this.room = room;
            room.count(route, 0, encoding);
            triggeredStarted += checkpoints;
            running.add(this);
        }

        @Override
        public void execute(Runnable slice) {
            computing.execute(slice);
        }

        /** For its uploads too. */
        public Due due() {
            return due;
        }

        /** For what it has yet to do. */
        public void hasten(Due sooner) {
            due = sooner;
            computing.moveTo(sooner);
        }

        /** Corrects what the job is taken to hold. */
        public void holds(long bytes) {
            room.count(route, -memory, -encoding);
            room = room.equals(maintenance) ? room : roomFor(bytes);
            room.count(route, bytes, encoding);
            memory = bytes;
            dispatchSoon();
        }

        /** A job keeps decoded rows while it waits for its bucket, so each bucket's jobs have memory of their own. */
        public DecodingMemory.Lease leaseDecodingMemory() {
            long sizeBytes = settings.memoryBytes() / (bucket == Job.ANY_BUCKET ? 4 : 8);
            DecodingMemory.Lease lease = decoding.computeIfAbsent(bucket, _ -> new DecodingMemory(sizeBytes))
                    .lease();
            leases.add(lease);
            return lease;
        }

        /** The store has kept it waiting with these rows decoded, so others should not wait for it. */
        public void isHeldUpWith(DecodingMemory.Lease lease) {
            lease.moveTo(heldUp);
            dispatchSoon();
        }

        private boolean waitsForItsBucket() {
            return !route.equals(Route.ONLY) && computing.idleNanos() >= PATIENCE.toNanos() && !onlyWaitsForMemory();
        }

        private boolean onlyWaitsForMemory() {
            return computing.idleNanos() >= PATIENCE.toNanos()
                    && leases.stream().anyMatch(DecodingMemory.Lease::isWaiting);
        }

        /** Only uploads and commits remain. */
        public void encoded() {
            stopEncoding();
            if (settings.overlapCommits()) {
                release();
                // In a burst the loop's next turn is far off.
                dispatch();
            }
        }

        /** Gives back all that the job has. The job's own end does so too. */
        public void end() {
            if (!ended) {
                ended = true;
                stopEncoding();
                release();
                committing--;
                triggeredStarted -= checkpoints;
                holds(0);
            }
        }

        private void stopEncoding() {
            room.count(route, 0, -encoding);
            encoding = 0;
        }

        private void release() {
            if (running.remove(this)) {
                committing++;
            }
        }
    }

    private final Settings settings;
    private final Scheduler loop;
    private final TimeSlices slices;
    private final Room small;
    private final Room large;
    private final Room maintenance;

    /** Jobs that fill one room keep none out of another. */
    private final List<Room> rooms;

    private final Map<Integer, DecodingMemory> decoding = new HashMap<>();
    private final DecodingMemory heldUp;
    private final DecodingMemory packing;
    private final Set<Job> triggered = new HashSet<>();
    private final Set<Worker> running = new HashSet<>();
    private int workers;
    private int committing;
    private int triggeredStarted;
    private boolean dispatchQueued;
    private boolean lookQueued;

    /** @param threads one for each core */
    public WorkerPool(Settings settings, Scheduler loop, Executor threads) {
        this.settings = settings;
        this.loop = loop;
        this.slices = new TimeSlices(threads, loop);
        this.workers = settings.workersAmong(1);
        this.small = new Room(settings.memoryBytes() / 8 * 3);
        this.large = new Room(settings.memoryBytes() / 4);
        this.maintenance = new Room(2 * Maintainer.roundBytes(settings));
        this.heldUp = new DecodingMemory(settings.memoryBytes() / 3);
        this.packing = new DecodingMemory(settings.memoryBytes() / 8);
        this.rooms = List.of(small, large, maintenance);
    }

    /** Takes the share of the node at {@code rank} among {@code nodes}. Every node keeps one worker. */
    public void share(int rank, int nodes) {
        int share = Math.max(1, (settings.workersAmong(nodes) + nodes - 1 - rank) / nodes);
        if (share != workers) {
            workers = share;
            dispatchSoon();
        }
    }

    /** Runs the slices of work that needs no worker, in one order with those of passes. Thread-safe. */
    public Executor slices(Due due) {
        return slices.new Series(due);
    }

    /** Apart from that of passes, for which appends must not wait. Thread-safe. */
    public DecodingMemory packingMemory() {
        return packing;
    }

    /** Whether a checkpoint's pass is queued. */
    public boolean hasTriggered() {
        return !triggered.isEmpty();
    }

    /** Whether more checkpoints are queued or under way than there are workers. They then need every core. */
    public boolean isInBurst() {
        return triggered.size() + triggeredStarted > workers;
    }

    public NodeStatus.PoolStatus status(int failing) {
        int queued = rooms.stream().mapToInt(Room::queued).sum();
        return new NodeStatus.PoolStatus(
                workers, running.size(), committing, triggered.size(), queued - triggered.size(), failing);
    }

    /** Queues the job, or gives it another due time. */
    public void enqueue(Job job, Due due) {
        remove(job);
        (job.isMaintenance() ? maintenance : roomFor(job.bytes())).add(job, due);
        if (job.isTriggered()) {
            triggered.add(job);
        }
        dispatchSoon();
    }

    public void remove(Job job) {
        rooms.forEach(room -> room.remove(job));
        triggered.remove(job);
    }

    /** About how many jobs are ahead of this one. */
    public int placeOf(Job job) {
        return rooms.stream().mapToInt(room -> room.placeOf(job)).sum();
    }

    private Room roomFor(long bytes) {
        return bytes > small.sizeBytes() / 8 ? large : small;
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

    /**
     * Workers that wait for a slow bucket count only against jobs of their own route, and those that wait for decoding memory
     * against none. Memory bounds them as ever.
     */
    private void dispatch() {
        while (true) {
            List<Route> waiting = running.size() < workers ? List.of() : routesOfWaitingWorkers();
            long idle = running.size() < workers
                    ? 0
                    : running.stream().filter(Worker::onlyWaitsForMemory).count();
            long free = workers - running.size() + waiting.size() + idle;
            if (running.size() >= workers) {
                lookAgainLater();
            }
            if (free <= 0) {
                return;
            }
            Room chosen = null;
            DueQueue<Job> next = null;
            for (Room room : rooms) {
                DueQueue<Job> queue = room.next(
                        job -> Collections.frequency(waiting, job.route()) < free,
                        () -> running.stream()
                                .anyMatch(worker -> worker.room.equals(room) && worker.waitsForItsBucket()));
                if (queue != null && (next == null || queue.nextTurnNanos() < next.nextTurnNanos())) {
                    chosen = room;
                    next = queue;
                }
            }
            if (chosen == null || next == null) {
                if (rooms.stream().anyMatch(room -> room.queued() > 0)) {
                    lookAgainLater();
                }
                return;
            }
            start(chosen, next);
        }
    }

    private List<Route> routesOfWaitingWorkers() {
        return running.stream()
                .filter(Worker::waitsForItsBucket)
                .map(worker -> worker.route)
                .toList();
    }

    private void lookAgainLater() {
        if (!lookQueued && running.stream().anyMatch(worker -> !worker.route.equals(Route.ONLY))) {
            lookQueued = true;
            loop.schedule(PATIENCE.dividedBy(2), () -> {
                lookQueued = false;
                dispatch();
            });
        }
    }

    private void start(Room room, DueQueue<Job> queue) {
        var worker = new Worker(queue.first(), queue.firstDue(), room);
        Job job = queue.take(loop.nanoTime());
        worker.holds(job.bytes());
        job.run(worker).whenComplete((_, _) -> worker.end());
    }
}
