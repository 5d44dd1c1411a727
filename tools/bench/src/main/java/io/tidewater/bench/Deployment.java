package io.tidewater.bench;

import io.tidewater.bench.workload.WorkloadFile;
import io.tidewater.blob.Profile;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The conditions under which a workload runs.
 *
 * @param tls tokens, and TLS from clients to nodes, between nodes and to the store
 * @param blob replaces the workload's profile
 * @param partitionBy replaces every table's partitioning
 * @param zones how many zones the nodes and the jobs are dealt to; 0 tells them none
 */
public record Deployment(
        boolean tls,
        @Nullable Profile blob,
        int buckets,
        @Nullable List<String> partitionBy,
        int zones) {
    public Deployment(boolean tls, @Nullable Profile blob, int buckets, @Nullable List<String> partitionBy) {
        this(tls, blob, buckets, partitionBy, 0);
    }

    /** What the workload's file says, and no more. */
    public static final Deployment PLAIN = new Deployment(false, null, 1, null);

    /** As the docs tell users to deploy. */
    public static final Deployment REAL = new Deployment(true, Profile.S3_STRICT, 8, List.of("day(due_at)"));

    WorkloadFile applyTo(WorkloadFile file) {
        WorkloadFile stored = blob == null ? file : file.withBlob(blob);
        return partitionBy == null ? stored : stored.withPartitionBy(partitionBy);
    }
}
