package io.tidewater.core.merge;

import io.tidewater.core.merge.WorkerPool.Job;
import io.tidewater.store.Due;
import io.tidewater.store.DueQueue;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A part of the {@link WorkerPool}'s memory, and the jobs that wait for it. A job holds its memory until its bucket has
 * taken its files, so one of several buckets gets half at most, and its further jobs step aside for the others'.
 */
final class Room {
    private final DueQueue<Job> queue = new DueQueue<>();
    private final Map<WorkerPool.Route, DueQueue<Job>> asides = new LinkedHashMap<>();
    private final Map<Integer, Long> heldByBucket = new HashMap<>();
    private final long sizeBytes;
    private long heldBytes;
    private int encoding;

    Room(long sizeBytes) {
        this.sizeBytes = sizeBytes;
    }

    long sizeBytes() {
        return sizeBytes;
    }

    void add(Job job, Due due) {
        queue.add(job, due, job.shareOfTurn());
    }

    void remove(Job job) {
        queue.remove(job);
        asides.values().forEach(aside -> aside.remove(job));
    }

    int queued() {
        return queue.size() + asides.values().stream().mapToInt(DueQueue::size).sum();
    }

    int placeOf(Job job) {
        return queue.placeOf(job) + asideFor(job).placeOf(job);
    }

    /** Counts memory in or out, and jobs that have yet to be encoded. */
    void count(int bucket, long moreBytes, int moreEncoding) {
        heldByBucket.merge(bucket, moreBytes, Long::sum);
        heldBytes += moreBytes;
        encoding += moreEncoding;
    }

    /** The queue whose first job may start now, if there is one. */
    @Nullable
    DueQueue<Job> next(Predicate<Job> hasWorker) {
        Predicate<Job> mayStart = hasWorker.and(job -> !exceedsShare(job));
        while (!queue.isEmpty() && !mayStart.test(queue.first())) {
            Job job = queue.first();
            asideFor(job).add(job, queue.firstDue(), job.shareOfTurn());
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
        return next != null && fits(next.first()) ? next : null;
    }

    private boolean exceedsShare(Job job) {
        long own = heldFor(job);
        return job.bucket() != Job.ANY_BUCKET && own > 0 && own + job.bytes() > sizeBytes / 2;
    }

    /** One that is too large starts in an empty room, or beside files that only wait for one other bucket. */
    private boolean fits(Job job) {
        return heldBytes == 0
                || heldBytes + job.bytes() <= sizeBytes
                || (encoding == 0 && heldFor(job) == 0 && heldByBucket.containsValue(heldBytes));
    }

    private long heldFor(Job job) {
        return heldByBucket.getOrDefault(job.bucket(), 0L);
    }

    private DueQueue<Job> asideFor(Job job) {
        return asides.computeIfAbsent(job.route(), _ -> new DueQueue<>());
    }
}
