package io.tidewater.core.merge;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.time.Scheduler;
import io.tidewater.core.Settings;
import io.tidewater.store.Due;
import io.tidewater.store.DueQueue;
import java.util.HashSet;
import java.util.List;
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

    interface Job {
        /** The memory that it will hold, until it ends or tells its worker better. */
        long bytes();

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
    final class Worker implements Executor {
        private final Slices.Series computing;
        private Due due;
        private Room room;
        private long memory;
        private boolean released;

        private Worker(Due due, Room room) {
            this.computing = slices.new Series(due);
            this.due = due;
            this.room = room;
            running++;
        }

        @Override
        public void execute(Runnable slice) {
            computing.execute(slice);
        }

        /** For its uploads too. */
        Due due() {
            return due;
        }

        /** For what it has yet to do. */
        void hasten(Due sooner) {
            due = sooner;
            computing.moveTo(sooner);
        }

        /** Corrects what the job is taken to hold. */
        void holds(long bytes) {
            room.heldBytes -= memory;
            room = room.equals(maintenance) ? room : roomFor(bytes);
            room.heldBytes += bytes;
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
                running--;
                committing++;
            }
        }
    }

    /** A part of the memory, and the jobs that wait for it. Jobs that fill one room keep none out of another. */
    private static final class Room {
        final DueQueue<Job> queue = new DueQueue<>();
        final long sizeBytes;
        long heldBytes;

        Room(long sizeBytes) {
            this.sizeBytes = sizeBytes;
        }

        boolean canStart() {
            return !queue.isEmpty()
                    && (heldBytes == 0 || heldBytes + queue.first().bytes() <= sizeBytes);
        }
    }

    private final Settings settings;
    private final Scheduler loop;
    private final Slices slices;
    private final Room small;
    private final Room large;
    private final Room maintenance;
    private final List<Room> rooms;
    private final Set<Job> triggered = new HashSet<>();
    private int workers;
    private int running;
    private int committing;
    private int triggeredStarted;
    private boolean dispatchQueued;

    /** @param threads one for each core */
    public WorkerPool(Settings settings, Scheduler loop, Executor threads) {
        this.settings = settings;
        this.loop = loop;
        this.slices = new Slices(threads, loop);
        this.workers = settings.workersAmong(1);
        this.small = new Room(settings.memoryBytes() / 8 * 3);
        this.large = new Room(settings.memoryBytes() / 4);
        this.maintenance = new Room(2 * Maintainer.roundBytes(settings));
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

    /** Whether a checkpoint's pass is queued. */
    public boolean hasTriggered() {
        return !triggered.isEmpty();
    }

    /** Whether more checkpoints are queued or under way than there are workers. They then need every core. */
    public boolean isInBurst() {
        return triggered.size() + triggeredStarted > workers;
    }

    public NodeStatus.PoolStatus status(int failing) {
        int queued = rooms.stream().mapToInt(room -> room.queue.size()).sum();
        return new NodeStatus.PoolStatus(
                workers, running, committing, triggered.size(), queued - triggered.size(), failing);
    }

    /** Queues the job, or gives it another due time. */
    void enqueue(Job job, Due due) {
        remove(job);
        long bytes = job.bytes();
        Room room = job.isMaintenance() ? maintenance : roomFor(bytes);
        room.queue.add(job, due, (bytes + FIXED_COST_BYTES) / TURN_BYTES);
        if (job.isTriggered()) {
            triggered.add(job);
        }
        dispatchSoon();
    }

    void remove(Job job) {
        rooms.forEach(room -> room.queue.remove(job));
        triggered.remove(job);
    }

    /** About how many jobs are ahead of this one. */
    int placeOf(Job job) {
        return rooms.stream().mapToInt(room -> room.queue.placeOf(job)).sum();
    }

    private Room roomFor(long bytes) {
        return bytes > small.sizeBytes / 8 ? large : small;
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
            Room next = null;
            for (Room room : rooms) {
                if (room.canStart() && (next == null || room.queue.nextTurnNanos() < next.queue.nextTurnNanos())) {
                    next = room;
                }
            }
            if (next == null) {
                return;
            }
            start(next);
        }
    }

    private void start(Room room) {
        var worker = new Worker(room.queue.firstDue(), room);
        Job job = room.queue.take(loop.nanoTime());
        int checkpoints = triggered.remove(job) ? 1 : 0;
        triggeredStarted += checkpoints;
        worker.holds(job.bytes());
        job.run(worker).whenComplete((_, _) -> {
            worker.release();
            committing--;
            triggeredStarted -= checkpoints;
            worker.holds(0);
        });
    }
}
