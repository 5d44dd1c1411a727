package io.tidewater.core.format.record;

import io.tidewater.core.format.Since;
import org.jspecify.annotations.Nullable;

/**
 * One batch of a part, as data files that no version holds yet.
 *
 * @param token that of the only holder who may commit it, or 0 if any may
 * @param listKey a {@link FileList}, so that the size of a shard's state does not depend on columns or partitions
 * @param digest tells a repeat from other rows
 * @param stamp 32 bits that tell this staging from a later one of the same batch. Its part's name depends on them, so a restore keeps them
 * @param place in a table with a primary key, its place among the batches that are reserved for a job's commit
 */
public record StagedBatch(
        String part,
        int index,
        long token,
        String listKey,
        long rows,
        long stagedAtMillis,
        @Since(4) @Nullable StagedDigest digest,
        @Since(5) @Nullable Long stamp,
        @Since(5) @Nullable Integer place) {
    /** The hash of all its rows, as they were read in that schema. */
    public record StagedDigest(int schemaId, long hash) {
        public static @Nullable StagedDigest of(LogRecord.Append batch) {
            SavedDigest rows = batch.digest();
            return rows == null ? null : new StagedDigest(batch.schemaId(), rows.all());
        }
    }

    public StagedBatch ownedBy(long holder, @Nullable Integer placeInCommit) {
        return new StagedBatch(part, index, holder, listKey, rows, stagedAtMillis, digest, stamp, placeInCommit);
    }

    public StagedBatch(
            String part,
            int index,
            long token,
            String listKey,
            long rows,
            long stagedAtMillis,
            @Nullable StagedDigest digest,
            @Nullable Long stamp) {
        this(part, index, token, listKey, rows, stagedAtMillis, digest, stamp, null);
    }

    public StagedBatch(String part, int index, long token, String listKey, long rows, long stagedAtMillis) {
        this(part, index, token, listKey, rows, stagedAtMillis, null, null);
    }
}
