package io.tidewater.lake.iceberg;

import java.util.Objects;
import org.apache.iceberg.DataFile;
import org.jspecify.annotations.Nullable;

/**
 * A file as a new manifest lists it. A null sequence number is inherited from the snapshot that first lists the
 * manifest. The snapshot's id could be too, but PyIceberg would then overwrite the status with it.
 */
public record ManifestEntry(
        Status status,
        long snapshotId,
        @Nullable Long dataSequenceNumber,
        @Nullable Long fileSequenceNumber,
        DataFile file) {
    public enum Status {
        EXISTING(0),
        ADDED(1),
        DELETED(2);

        final int code;

        Status(int code) {
            this.code = code;
        }

        public int code() {
            return code;
        }
    }

    public static ManifestEntry appended(DataFile file, long snapshotId) {
        return new ManifestEntry(Status.ADDED, snapshotId, null, null, file);
    }

    /** A file that a round of maintenance on {@code base} has made. */
    public static ManifestEntry compacted(DataFile file, long snapshotId, Metadata base) {
        return new ManifestEntry(Status.ADDED, snapshotId, base.lastSequenceNumber(), null, file);
    }

    /** A file that a round of maintenance has read from a manifest and kept. */
    public static ManifestEntry kept(DataFile file, long addedBySnapshotId) {
        return listedBefore(Status.EXISTING, addedBySnapshotId, file);
    }

    /** A file that a round of maintenance has compacted away. */
    public static ManifestEntry replaced(DataFile file, long snapshotId) {
        return listedBefore(Status.DELETED, snapshotId, file);
    }

    /** The same file as dropped by that snapshot. This entry was first listed at {@code listedAt}. */
    public ManifestEntry droppedBy(long snapshot, long listedAt) {
        return new ManifestEntry(
                Status.DELETED,
                snapshot,
                dataSequenceNumber,
                Objects.requireNonNullElse(fileSequenceNumber, listedAt),
                file);
    }

    public ManifestEntry withoutStatistics() {
        return new ManifestEntry(status, snapshotId, dataSequenceNumber, fileSequenceNumber, file.copyWithoutStats());
    }

    private static ManifestEntry listedBefore(Status status, long snapshotId, DataFile file) {
        return new ManifestEntry(status, snapshotId, file.dataSequenceNumber(), file.fileSequenceNumber(), file);
    }
}
