package io.tidewater.bench.history;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The system at one whole second of a run.
 *
 * @param usage absent unless the bench runs the cluster
 * @param backlog absent when no node answered in time
 */
public record Sample(
        int second, @Nullable Usage usage, @Nullable Backlog backlog, Strain strain) {
    /**
     * Signs that the harness could not keep up, counted from time 0.
     *
     * @param loadFullMs for how long the load processes had no cores to spare
     * @param blobFullMs the same for the blob service; 0 unless the bench runs it
     */
    public record Strain(long loadFullMs, long blobFullMs) {}

    /** CPU times and requests count up from the cluster's start, through restarts. */
    public record Usage(
            List<Double> nodeCpuSeconds,
            List<Long> nodeRssMb,
            long nodePeakRssMb,
            double blobCpuSeconds,
            double loadCpuSeconds,
            StoreRequests requests,
            long lateAnswers,
            long objects,
            long storedBytes,
            Traffic traffic) {}

    /** The bytes that have crossed between zones, on jobs' connections and on those between nodes. */
    public record Traffic(long jobBytes, long nodeBytes) {
        public static final Traffic NONE = new Traffic(0, 0);

        public Traffic plus(Traffic other) {
            return new Traffic(jobBytes + other.jobBytes, nodeBytes + other.nodeBytes);
        }

        public Traffic minus(Traffic other) {
            return new Traffic(jobBytes - other.jobBytes, nodeBytes - other.nodeBytes);
        }

        /** At AWS's price: a cent for each GiB that leaves a zone, and another for entering the next. */
        public double dollars() {
            return (jobBytes + nodeBytes) * 0.02 / (1 << 30);
        }
    }

    /** The nodes' requests. A HEAD counts as a GET, whose price it has. */
    public record StoreRequests(long put, long get, long list, long delete, long throttled) {
        public static final StoreRequests NONE = new StoreRequests(0, 0, 0, 0, 0);

        public StoreRequests plus(StoreRequests other) {
            return add(other, 1);
        }

        public StoreRequests minus(StoreRequests other) {
            return add(other, -1);
        }

        public long total() {
            return put + get + list + delete;
        }

        /** At S3 Standard's prices. */
        public double dollars() {
            return (put + list) * 0.005 / 1000 + get * 0.0004 / 1000;
        }

        private StoreRequests add(StoreRequests other, int sign) {
            return new StoreRequests(
                    put + sign * other.put,
                    get + sign * other.get,
                    list + sign * other.list,
                    delete + sign * other.delete,
                    throttled + sign * other.throttled);
        }
    }

    /** Summed over the nodes. Passes are {@code queued} whether triggered or due in the background. */
    public record Backlog(long unmergedBytes, double oldestUnmergedS, int queued, int running, int committing) {}
}
