package io.tidewater.core.lease;

import io.tidewater.core.memory.DecodingMemory;
import io.tidewater.core.port.Lake.Effort;
import io.tidewater.core.runtime.Settings;
import io.tidewater.store.Due;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** The node's workers, and the queue in front of them, which is in order of due time and never refuses. */
public interface Workers {
    /** A job that has had nothing to compute for this long is waiting for a slow bucket. */
    Duration PATIENCE = Duration.ofSeconds(1);

    /** What a round of maintenance is taken to hold until it has written its files. */
    static long maintenanceBytes(Settings settings) {
        return settings.memoryBytes() / 8;
    }

    /** The buckets that a job reads from and writes to. */
    record Route(int from, int to) {
        /** That of every job of a cluster with one bucket. */
        public static final Route ONLY = new Route(Job.ANY_BUCKET, Job.ANY_BUCKET);

        public Set<Integer> buckets() {
            return equals(ONLY) ? Set.of() : Set.copyOf(List.of(from, to));
        }
    }

    /** Each kind of job has memory of its own, and so does not queue behind another kind for it. */
    enum Kind {
        PASS,
        /** A round of a base table that no caller waits for. */
        MAINTENANCE,
        /** A round that a delete or a commit waits for. */
        REMOVAL
    }

    interface Job {
        int ANY_BUCKET = -1;

        /** The memory that it will hold, until it ends or tells its worker better. */
        long bytes();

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

        /** It must not change while the job is queued. */
        default Kind kind() {
            return Kind.PASS;
        }

        CompletableFuture<?> run(Worker worker);
    }

    /** A job's place among those that may read and encode at once. Its slices may be given to it on any thread. */
    interface Worker extends Executor {
        /** For its uploads too. */
        Due due();

        /** For what it has yet to do. */
        void hasten(Due sooner);

        /** Whether it has a place, or a core has taken its first slice. Until then a checkpoint's pass is as good as queued. */
        boolean hasBegun();

        /** When a core took its first slice, by the loop's clock. */
        long begunNanos();

        /** How to make its next files, by what the node is short of now. Ask in the slice that makes them. */
        Effort effort();

        /** Corrects what the job is taken to hold. */
        void holds(long bytes);

        DecodingMemory.Lease leaseDecodingMemory();

        /** The store has kept it waiting with these rows decoded, so others should not wait for it. */
        void isHeldUpWith(DecodingMemory.Lease lease);

        /** The job waits for others, which may have its place until {@code over} completes on the loop. */
        void lendUntil(CompletableFuture<?> over);

        /** Only uploads and commits remain. */
        void encoded();

        /** Gives back all that the job has. The job's own end does so too. */
        void end();
    }

    /** Queues the job, or gives it another due time. */
    void enqueue(Job job, Due due);

    void remove(Job job);

    /** About how many jobs are ahead of this one. */
    int placeOf(Job job);

    /** Runs the slices of work that needs no worker, in one order with those of passes. Thread-safe. */
    Executor slices(Due due);

    /** Apart from the memory of passes, for which appends must not wait. Thread-safe. */
    DecodingMemory.Lease leasePackingMemory();

    /** Whether more checkpoints are queued or under way than there are workers. They then need every core. */
    boolean isInBurst();
}
