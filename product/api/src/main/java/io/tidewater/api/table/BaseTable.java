package io.tidewater.api.table;

import org.jspecify.annotations.Nullable;

/**
 * The pointer to one version of a table's Iceberg metadata. Keys are relative to the store.
 *
 * @param manifestListKey absent, like the snapshot, until the table has rows
 * @param wantsMaintenance whether enough small files or manifests have gathered to be worth rewriting
 * @param sequence the snapshot's Iceberg sequence number; 0 if there is no snapshot, or if format 1 stored the pointer
 * @param sequencesToSkip how many numbers the next snapshot leaves out, since versions that were lost may have had them
 * @param purgeAtMillis when a round of maintenance must expire the snapshots that still reach erased rows
 */
public record BaseTable(
        String metadataKey,
        @Nullable String manifestListKey,
        @Nullable Long snapshotId,
        boolean wantsMaintenance,
        long sequence,
        @Nullable Long sequencesToSkip,
        @Nullable Long purgeAtMillis) {
    public BaseTable(
            String metadataKey,
            @Nullable String manifestListKey,
            @Nullable Long snapshotId,
            boolean wantsMaintenance,
            long sequence,
            @Nullable Long sequencesToSkip) {
        this(metadataKey, manifestListKey, snapshotId, wantsMaintenance, sequence, sequencesToSkip, null);
    }

    /** A version without rows. */
    public static BaseTable empty(String metadataKey) {
        return new BaseTable(metadataKey, null, null, false, 0, null);
    }

    public boolean lacksSequence() {
        return snapshotId != null && sequence == 0;
    }

    public BaseTable skipping(long sequences) {
        long all = sequences + (sequencesToSkip == null ? 0 : sequencesToSkip);
        return new BaseTable(metadataKey, manifestListKey, snapshotId, wantsMaintenance, sequence, all, purgeAtMillis);
    }
}
