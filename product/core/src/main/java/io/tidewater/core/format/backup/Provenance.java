package io.tidewater.core.format.backup;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Which cluster some tables come from, and when.
 *
 * @param clusterId absent for a cluster that only releases without identities have run
 * @param buckets the URLs that its nodes know, as far as it shows them, and those of the clusters that it was restored from
 * @param shards how many it had
 * @param asOfMillis when the backup began. Absent for a bucket that is read as it lies
 */
public record Provenance(
        @Nullable String clusterId,
        List<String> buckets,
        int shards,
        @Nullable Long asOfMillis) {
    public boolean isOfSameCluster(Provenance other) {
        return (clusterId == null || other.clusterId == null)
                ? buckets.getFirst().equals(other.buckets.getFirst())
                : clusterId.equals(other.clusterId);
    }

    public Provenance asOf(long millis) {
        return new Provenance(clusterId, buckets, shards, millis);
    }

    /** The one of its buckets that this URL is, lies in or holds. */
    public Optional<String> overlap(String url) {
        return buckets.stream()
                .filter(bucket -> bucket.startsWith(url) || url.startsWith(bucket))
                .findFirst();
    }
}
