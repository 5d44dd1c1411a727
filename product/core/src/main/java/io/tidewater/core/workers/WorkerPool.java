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
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * A node's share of the cluster's workers, and the queue in front of them, which is in order of due time. A job is in the
 * queue at most once, so the queue is bounded by the tablets and never refuses. Runs on the loop.
 *
 * <p>A job starts when there is memory for it and a worker's <em>place</em> is free. A place is given back on the loop, which in a
 * burst comes round too seldom to keep the cores busy. So if the node has more places than cores, a checkpoint's pass needs only the
 * memory, and takes a place only if one is free. It then waits in {@link TimeSlices}, where a core takes it without a turn on the loop, and
 * without a place it is shown as queued until then.
 */
public final class WorkerPool implements Workers {
    /** A burst's passes arrive unevenly, so the cores still count as scarce for this long after one had to wait. */
    private static final long SCARCE_NANOS = Duration.ofMillis(125).toNanos();

    /** A larger pass is a backlog or a load, whose files would cost too much to upload raw and to write again. */
    private static final long LARGEST_COPIED_BYTES = 20 << 20;

    /** Starting a pass takes the loop some tens of microseconds, and appends must not wait for a thousand. */
    private static final int STARTS_A_TURN = 64;

    private final class Running implements Worker {
        private final Job job;
        private final boolean gotPlace;
        private final TimeSlices.Series computing;
        private final Kind kind;
        private final int bucket;
        private final Route route;
        private final int checkpoints;
        private final List<DecodingMemory.Lease> leases = new ArrayList<>();
        private Due due;
        private JobQueue room;
        private volatile long memory;
        private int encoding = 1;
        private boolean released;
        private boolean ended;
        private CompletableFuture<?> lent = Futures.done();

        private Running(Job job, Due due, JobQueue room) {
            this.gotPlace = needsPlace(job) || placed.size() < workers;
            this.job = job;
            this.computing = slices.new Series(due);
            this.kind = job.kind();
            this.bucket = job.bucket();
            this.route = job.route();
            this.checkpoints = triggered.remove(job) ? 1 : 0;
            this.due = due;
            this.room = room;
            room.count(route, 0, encoding);
            triggeredStarted += checkpoints;
            countCheckpoints();
            running.put(job, this);
            if (gotPlace) {
                placed.add(this);
            }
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
            long now = loop.nanoTime();
            if (isInBurst && (hasTriggered || slices.hasQueue())) {
                queuedNanos = now;
            }
            boolean coresAreScarce = now - queuedNanos < SCARCE_NANOS && !linkIsFull.getAsBoolean();
            return checkpoints > 0 && memory < LARGEST_COPIED_BYTES && coresAreScarce ? Effort.COPY : Effort.COMPRESS;
        }

        @Override
        public boolean hasBegun() {
            return gotPlace || computing.hasBegun();
        }

        @Override
        public long begunNanos() {
            return computing.begunNanos();
        }

        /** Whether it has started without a place, and no core has taken it yet. */
        private boolean isAsGoodAsQueued() {
            return !hasBegun();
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
                countCheckpoints();
                holds(0);
            }
        }

        private void stopEncoding() {
            room.count(route, 0, -encoding);
            encoding = 0;
        }

        private void release() {
            if (!released) {
                released = true;
                running.remove(job, this);
                placed.remove(this);
                committing++;
            }
        }
    }

    private final Settings settings;
    private final Scheduler loop;
    private final TimeSlices slices;
    private final int cores;
    private final BooleanSupplier linkIsFull;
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

    /** The jobs that have started and are not encoded yet, and those of them that hold a place. */
    private final Map<Job, Running> running = new LinkedHashMap<>();

    private final Set<Running> placed = new HashSet<>();

    // What a slice needs to choose its effort. The first two are written on the loop, the last by slices.
    private volatile boolean isInBurst;
    private volatile boolean hasTriggered;
    private volatile long queuedNanos;

    private int workers;
    private int committing;
    private int triggeredStarted;
    private boolean dispatchQueued;
    private boolean lookQueued;

    /**
     * @param threads one for each of the {@code cores}
     * @param linkIsFull whether uploads queue for the link to the store. It is asked on any thread
     */
    public WorkerPool(
            Settings settings,
            NodeMemory memory,
            Scheduler loop,
            Executor threads,
            int cores,
            BooleanSupplier linkIsFull) {
        this.settings = settings;
        this.loop = loop;
        this.slices = new TimeSlices(threads, loop);
        this.cores = cores;
        this.linkIsFull = linkIsFull;
        this.queuedNanos = loop.nanoTime() - SCARCE_NANOS;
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
            countCheckpoints();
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
        return isInBurst;
    }

    private void countCheckpoints() {
        hasTriggered = !triggered.isEmpty();
        isInBurst = triggered.size() + triggeredStarted > workers;
    }

    public NodeStatus.PoolStatus status(int failing) {
        int queued = rooms.stream().mapToInt(JobQueue::queued).sum();
        int waiting = (int)
                running.values().stream().filter(Running::isAsGoodAsQueued).count();
        return new NodeStatus.PoolStatus(
                workers,
                running.size() - waiting,
                committing,
                triggered.size() + waiting,
                queued - triggered.size(),
                failing);
    }

    @Override
    public void enqueue(Job job, Due due) {
        remove(job);
        roomFor(job.kind(), job.bytes()).add(job, due);
        if (job.isTriggered()) {
            triggered.add(job);
            countCheckpoints();
        }
        dispatchSoon();
    }

    @Override
    public void remove(Job job) {
        rooms.forEach(room -> room.remove(job));
        triggered.remove(job);
        countCheckpoints();
    }

    @Override
    public int placeOf(Job job) {
        Running started = running.get(job);
        if (started != null) {
            return started.isAsGoodAsQueued() ? started.computing.place() : 0;
        }
        return rooms.stream().mapToInt(room -> room.placeOf(job)).sum();
    }

    private JobQueue roomFor(Kind kind, long bytes) {
        return switch (kind) {
            case PASS -> bytes > small.sizeBytes() / 8 ? large : small;
            case MAINTENANCE -> maintenance;
            case REMOVAL -> removals;
        };
    }

    /** With fewer places than cores, the setting is what limits the passes that encode at once. */
    private boolean needsPlace(Job job) {
        return workers <= cores || job.kind() != Kind.PASS || !triggered.contains(job);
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
        for (int started = 0; started < STARTS_A_TURN; started++) {
            if (nothingIsQueued()) {
                return;
            }
            var waiting = new ArrayList<Route>();
            int free = freePlaces(waiting);
            if (free <= 0 && (workers <= cores || triggered.isEmpty())) {
                return;
            }
            JobQueue chosen = null;
            DueQueue<Job> next = null;
            for (JobQueue room : rooms) {
                DueQueue<Job> queue = room.next(
                        job -> !needsPlace(job) || Collections.frequency(waiting, job.route()) < free,
                        () -> running.values().stream()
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
        dispatchSoon();
    }

    /** A job that waits for memory would otherwise wait for everything that is due before those who hold it. */
    private void hastenHolders(JobQueue room, Due due) {
        for (Running holder : running.values()) {
            if (holder.room.equals(room)) {
                holder.hasten(new Due(due.nanos(), holder.due.namespace()));
            }
        }
    }

    private boolean nothingIsQueued() {
        boolean nothing = true;
        for (JobQueue room : rooms) {
            nothing &= room.isEmpty();
        }
        return nothing;
    }

    /** If all are taken, it counts those whose workers only wait, and adds the routes of those that wait for their buckets. */
    private int freePlaces(List<Route> waiting) {
        int free = workers - placed.size();
        if (free > 0) {
            return free;
        }
        lookAgainLater();
        for (Running worker : placed) {
            if (worker.lent.isDone() && worker.computing.idleNanos() < PATIENCE.toNanos()) {
                continue;
            }
            if (worker.waitsForOthers()) {
                free++;
            } else if (worker.waitsForItsBucket()) {
                free++;
                waiting.add(worker.route);
            }
        }
        return free;
    }

    private void lookAgainLater() {
        if (!lookQueued && running.values().stream().anyMatch(worker -> !worker.route.equals(Route.ONLY))) {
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
