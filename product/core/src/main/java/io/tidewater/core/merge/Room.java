package io.tidewater.core.merge;

import io.tidewater.core.merge.WorkerPool.Job;
import io.tidewater.store.Due;
import io.tidewater.store.DueQueue;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A part of the {@link WorkerPool}'s memory, and the jobs that wait for it. A job holds its memory until its bucket has
 * taken its files, so one of several buckets gets half at most, and its further jobs step aside for the others'.
 */
final class Room {
    private static final class Share {
        final DueQueue<Job> aside = new DueQueue<>();
        long heldBytes;
    }

    private final DueQueue<Job> queue = new DueQueue<>();
    private final Map<Integer, Share> shares = new TreeMap<>();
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
        shares.values().forEach(share -> share.aside.remove(job));
    }

    int queued() {
        return queue.size()
                + shares.values().stream().mapToInt(share -> share.aside.size()).sum();
    }

    int placeOf(Job job) {
        return queue.placeOf(job) + shareOf(job.bucket()).aside.placeOf(job);
    }

    /** Counts memory in or out, and jobs that have yet to be encoded. */
    void count(int bucket, long moreBytes, int moreEncoding) {
        shareOf(bucket).heldBytes += moreBytes;
        heldBytes += moreBytes;
        encoding += moreEncoding;
    }

    /** The queue whose first job may start now, if there is one. */
    @Nullable
    DueQueue<Job> next() {
        while (!queue.isEmpty() && exceedsShare(queue.first())) {
            Job job = queue.first();
            shareOf(job.bucket()).aside.add(job, queue.firstDue(), job.shareOfTurn());
            queue.remove(job);
        }
        DueQueue<Job> next = queue.isEmpty() ? null : queue;
        for (Share share : shares.values()) {
            if (!share.aside.isEmpty()
                    && !exceedsShare(share.aside.first())
                    && (next == null || share.aside.nextTurnNanos() <= next.nextTurnNanos())) {
                next = share.aside;
            }
        }
        return next != null && fits(next.first()) ? next : null;
    }

    private boolean exceedsShare(Job job) {
        long own = shareOf(job.bucket()).heldBytes;
        return job.bucket() != Job.ANY_BUCKET && own > 0 && own + job.bytes() > sizeBytes / 2;
    }

    /** One that is too large starts in an empty room, or beside files that only wait for one other bucket. */
    private boolean fits(Job job) {
        return heldBytes == 0
                || heldBytes + job.bytes() <= sizeBytes
                || (encoding == 0
                        && shareOf(job.bucket()).heldBytes == 0
                        && shares.values().stream().anyMatch(share -> share.heldBytes == heldBytes));
    }

    private Share shareOf(int bucket) {
        return shares.computeIfAbsent(bucket, _ -> new Share());
    }
}
