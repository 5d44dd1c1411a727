package io.tidewater.core.workers;

import io.tidewater.core.lease.Workers;
import io.tidewater.core.lease.Workers.Job;
import io.tidewater.core.memory.MemoryPool;
import io.tidewater.store.Due;
import io.tidewater.store.DueQueue;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A part of the {@link WorkerPool}'s memory, and the jobs that wait for it. A job holds its memory while it waits for the
 * bucket that it reads, and for the one that it writes. So on several buckets a route gets no more than it leaves free, and its
 * further jobs step aside for the others'.
 */
final class JobQueue {
    /** What a pass costs whatever its size, in the bytes that could be copied in the same time. */
    private static final long FIXED_COST_BYTES = 1 << 20;

    private static final double TURN_BYTES = 32 << 20;

    private final DueQueue<Job> queue = new DueQueue<>();
    private final Map<Workers.Route, DueQueue<Job>> asides = new LinkedHashMap<>();
    private final Map<Workers.Route, Long> heldByRoute = new HashMap<>();
    private final MemoryPool memory;
    private int encoding;

    JobQueue(MemoryPool memory) {
        this.memory = memory;
    }

    long sizeBytes() {
        return memory.mostBytes();
    }

    void add(Job job, Due due) {
        queue.add(job, due, shareOfTurn(job));
    }

    void remove(Job job) {
        queue.remove(job);
        asides.values().forEach(aside -> aside.remove(job));
    }

    boolean isEmpty() {
        asides.values().removeIf(DueQueue::isEmpty);
        return queue.isEmpty() && asides.isEmpty();
    }

    int queued() {
        return queue.size() + asides.values().stream().mapToInt(DueQueue::size).sum();
    }

    /** The earliest of the jobs that are next in their queues. */
    Optional<Due> firstDue() {
        Due first = queue.isEmpty() ? null : queue.firstDue();
        for (DueQueue<Job> aside : asides.values()) {
            if (!aside.isEmpty() && (first == null || aside.firstDue().nanos() < first.nanos())) {
                first = aside.firstDue();
            }
        }
        return Optional.ofNullable(first);
    }

    int placeOf(Job job) {
        return queue.placeOf(job) + asideFor(job).placeOf(job);
    }

    /** Counts memory in or out, and jobs that have yet to be encoded. */
    void count(Workers.Route route, long moreBytes, int moreEncoding) {
        heldByRoute.merge(route, moreBytes, Long::sum);
        memory.add(moreBytes);
        encoding += moreEncoding;
    }

    /** The queue whose first job may start now, if there is one. */
    @Nullable
    DueQueue<Job> next(Predicate<Job> hasWorker, BooleanSupplier someAreHeldUp) {
        DueQueue<Job> next = first(hasWorker);
        if (next == null || fits(next.first())) {
            return next;
        }
        // Each route's first job has its share, so many routes through one slow bucket can fill the room. One job of
        // other
        // buckets may then start beside them.
        Set<Integer> suspects = bucketsOfEveryHolder();
        return suspects.isEmpty() || !someAreHeldUp.getAsBoolean()
                ? null
                : first(hasWorker.and(
                        job -> Collections.disjoint(suspects, job.route().buckets())));
    }

    private Set<Integer> bucketsOfEveryHolder() {
        return heldByRoute.entrySet().stream()
                .filter(held -> held.getValue() > 0)
                .map(held -> held.getKey().buckets())
                .reduce((some, others) -> some.stream().filter(others::contains).collect(Collectors.toSet()))
                .orElse(Set.of());
    }

    private @Nullable DueQueue<Job> first(Predicate<Job> hasWorker) {
        Predicate<Job> mayStart = hasWorker.and(job -> !exceedsShare(job));
        while (!queue.isEmpty() && !mayStart.test(queue.first())) {
            Job job = queue.first();
            asideFor(job).add(job, queue.firstDue(), shareOfTurn(job));
            queue.remove(job);
        }
        DueQueue<Job> next = queue.isEmpty() ? null : queue;
        for (DueQueue<Job> aside : asides.values()) {
            if (!aside.isEmpty()
                    && mayStart.test(aside.first())
                    && (next == null || aside.nextTurnNanos() <= next.nextTurnNanos())) {
                next = aside;
            }
        }
        return next;
    }

    private boolean exceedsShare(Job job) {
        long own = heldByRoute.getOrDefault(job.route(), 0L);
        return job.bucket() != Job.ANY_BUCKET && own > 0 && own + job.bytes() > memory.freeBytes() - job.bytes();
    }

    /** One that is too large starts in an empty room, or beside files that only wait for one other bucket. */
    private boolean fits(Job job) {
        return memory.heldBytes() == 0
                || job.bytes() <= memory.freeBytes()
                || (encoding == 0 && isAllForOneBucketBut(job.bucket()));
    }

    private boolean isAllForOneBucketBut(int own) {
        List<Integer> buckets = heldByRoute.entrySet().stream()
                .filter(held -> held.getValue() > 0)
                .map(held -> held.getKey().to())
                .distinct()
                .toList();
        return buckets.size() == 1 && !buckets.contains(own);
    }

    private static double shareOfTurn(Job job) {
        return (job.bytes() + FIXED_COST_BYTES) / TURN_BYTES;
    }

    private DueQueue<Job> asideFor(Job job) {
        return asides.computeIfAbsent(job.route(), _ -> new DueQueue<>());
    }
}
