package io.tidewater.core.workers;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.cluster.Route;
import io.tidewater.api.time.Futures;
import io.tidewater.api.time.Scheduler;
import io.tidewater.core.lease.Workers;
import io.tidewater.core.memory.DecodingMemory;
import io.tidewater.core.memory.MemoryPool;
import io.tidewater.core.memory.MemoryUse;
import io.tidewater.core.memory.NodeMemory;
import io.tidewater.core.port.Lake.Effort;
import io.tidewater.core.runtime.Settings;
import io.tidewater.store.Due;
import io.tidewater.store.DueQueue;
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
public final class WorkerPool implements Workers {

    private final class Running implements Worker {
        private final TimeSlices.Series computing;
        private final Kind kind;
        private final int bucket;
        private final Route route;
        private final int checkpoints;
        private final List<DecodingMemory.Lease> leases = new ArrayList<>();
        private Due due;
        private JobQueue room;
        private long memory;
        private int encoding = 1;
        private boolean ended;
        private CompletableFuture<?> lent = Futures.done();

        private Running(Job job, Due due, JobQueue room) {
            this.computing = slices.new Series(due);
            this.kind = job.kind();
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

        @Override
        public Due due() {
            return due;
        }

        @Override
        public void hasten(Due sooner) {
            if (sooner.isBefore(due)) {
                due = sooner;
                computing.moveTo(sooner);
            }
        }

        @Override
        public Effort effort() {
            if (isInBurst() && (hasTriggered() || slices.hasQueue())) {
                bottleneck.passesQueue();
            }
            return checkpoints > 0 && bottleneck.isOfCores(memory) ? Effort.COPY : Effort.COMPRESS;
        }

        @Override
        public void uploads(long bytes, CompletableFuture<?> stored) {
            bottleneck.follow(bytes, stored);
        }

        @Override
        public void holds(long bytes) {
            room.count(route, -memory, -encoding);
            room = roomFor(kind, bytes);
            room.count(route, bytes, encoding);
            memory = bytes;
            dispatchSoon();
        }

        /** A job keeps decoded rows while it waits for its bucket, so each bucket's jobs have memory of their own. */
        @Override
        public DecodingMemory.Lease leaseDecodingMemory() {
            long sizeBytes = settings.memoryBytes() / (bucket == Job.ANY_BUCKET ? 4 : 8);
            DecodingMemory.Lease lease = decoding.computeIfAbsent(
                            bucket, _ -> new DecodingMemory(allDecoding, sizeBytes))
                    .lease();
            leases.add(lease);
            return lease;
        }

        @Override
        public void isHeldUpWith(DecodingMemory.Lease lease) {
            lease.moveTo(heldUp);
            dispatchSoon();
        }

        @Override
        public void lendUntil(CompletableFuture<?> over) {
            lent = over;
            dispatchSoon();
        }

        private boolean waitsForItsBucket() {
            return !route.equals(Route.ONLY) && computing.idleNanos() >= PATIENCE.toNanos() && !waitsForOthers();
        }

        private boolean waitsForOthers() {
            return !lent.isDone() || onlyWaitsForMemory();
        }

        private boolean onlyWaitsForMemory() {
            return computing.idleNanos() >= PATIENCE.toNanos()
                    && leases.stream().anyMatch(DecodingMemory.Lease::isWaiting);
        }

        @Override
        public void encoded() {
            stopEncoding();
            if (settings.overlapCommits()) {
                release();
                // In a burst the loop's next turn is far off.
                dispatch();
            }
        }

        @Override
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
    private final BottleneckDetector bottleneck;
    private final JobQueue small;
    private final JobQueue large;
    private final JobQueue maintenance;
    private final JobQueue removals;

    /** Jobs that fill one room keep none out of another. */
    private final List<JobQueue> rooms;

    private final Map<Integer, DecodingMemory> decoding = new HashMap<>();
    private final MemoryPool allDecoding;
    private final DecodingMemory heldUp;
    private final DecodingMemory packing;

    /** The queued jobs that a checkpoint waited for when they were queued. It is only counted, to tell a burst. */
    private final Set<Job> triggered = new HashSet<>();

    private final Set<Running> running = new HashSet<>();
    private int workers;
    private int committing;
    private int triggeredStarted;
    private boolean dispatchQueued;
    private boolean lookQueued;

    /** @param threads one for each core */
    public WorkerPool(Settings settings, NodeMemory memory, Scheduler loop, Executor threads) {
        this.settings = settings;
        this.loop = loop;
        this.slices = new TimeSlices(threads, loop);
        this.bottleneck = new BottleneckDetector(loop);
        this.workers = settings.workersAmong(1);
        this.small = new JobQueue(memory.pool(MemoryUse.SMALL_PASSES));
        this.large = new JobQueue(memory.pool(MemoryUse.LARGE_PASSES));
        this.maintenance = new JobQueue(memory.pool(MemoryUse.MAINTENANCE));
        this.removals = new JobQueue(memory.pool(MemoryUse.REMOVALS));
        this.allDecoding = memory.pool(MemoryUse.DECODING);
        this.heldUp = new DecodingMemory(memory.pool(MemoryUse.HELD_UP));
        this.packing = new DecodingMemory(memory.pool(MemoryUse.PACKING));
        this.rooms = List.of(small, large, maintenance, removals);
    }

    /** Takes the share of the node at {@code rank} among {@code nodes}. Every node keeps one worker. */
    public void share(int rank, int nodes) {
        int share = Math.max(1, (settings.workersAmong(nodes) + nodes - 1 - rank) / nodes);
        if (share != workers) {
            workers = share;
            dispatchSoon();
        }
    }

    @Override
    public Executor slices(Due due) {
        return slices.new Series(due);
    }

    @Override
    public DecodingMemory.Lease leasePackingMemory() {
        return packing.lease();
    }

    /** Whether a checkpoint's pass is queued. */
    public boolean hasTriggered() {
        return !triggered.isEmpty();
    }

    /** Whether a checkpoint's pass is queued or under way. */
    public boolean hasCheckpoints() {
        return triggered.size() + triggeredStarted > 0;
    }

    /** Whether any work waits for a core. */
    public boolean isBehind() {
        return slices.hasQueue();
    }

    @Override
    public boolean isInBurst() {
        return triggered.size() + triggeredStarted > workers;
    }

    public NodeStatus.PoolStatus status(int failing) {
        int queued = rooms.stream().mapToInt(JobQueue::queued).sum();
        return new NodeStatus.PoolStatus(
                workers, running.size(), committing, triggered.size(), queued - triggered.size(), failing);
    }

    @Override
    public void enqueue(Job job, Due due) {
        remove(job);
        roomFor(job.kind(), job.bytes()).add(job, due);
        if (job.isTriggered()) {
            triggered.add(job);
        }
        dispatchSoon();
    }

    @Override
    public void remove(Job job) {
        rooms.forEach(room -> room.remove(job));
        triggered.remove(job);
    }

    @Override
    public int placeOf(Job job) {
        return rooms.stream().mapToInt(room -> room.placeOf(job)).sum();
    }

    private JobQueue roomFor(Kind kind, long bytes) {
        return switch (kind) {
            case PASS -> bytes > small.sizeBytes() / 8 ? large : small;
            case MAINTENANCE -> maintenance;
            case REMOVAL -> removals;
        };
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
     * or give way against none. Memory bounds them as ever.
     */
    private void dispatch() {
        while (true) {
            List<Route> waiting = running.size() < workers ? List.of() : routesOfWaitingWorkers();
            long idle = running.size() < workers
                    ? 0
                    : running.stream().filter(Running::waitsForOthers).count();
            long free = workers - running.size() + waiting.size() + idle;
            if (running.size() >= workers) {
                lookAgainLater();
            }
            if (free <= 0) {
                return;
            }
            JobQueue chosen = null;
            DueQueue<Job> next = null;
            for (JobQueue room : rooms) {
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
                rooms.forEach(room -> room.firstDue().ifPresent(due -> {
                    hastenHolders(room, due);
                    lookAgainLater();
                }));
                return;
            }
            start(chosen, next);
        }
    }

    /** A job that waits for memory would otherwise wait for everything that is due before those who hold it. */
    private void hastenHolders(JobQueue room, Due due) {
        for (Running holder : running) {
            if (holder.room.equals(room)) {
                holder.hasten(new Due(due.nanos(), holder.due.namespace()));
            }
        }
    }

    private List<Route> routesOfWaitingWorkers() {
        return running.stream()
                .filter(Running::waitsForItsBucket)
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

    private void start(JobQueue room, DueQueue<Job> queue) {
        var worker = new Running(queue.first(), queue.firstDue(), room);
        Job job = queue.take(loop.nanoTime());
        worker.holds(job.bytes());
        job.run(worker).whenComplete((_, _) -> worker.end());
    }
}
