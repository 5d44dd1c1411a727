package io.tidewater.core.format.record;

/**
 * One batch of a part, as data files that no version holds yet.
 *
 * @param token that of the only holder who may commit it, or 0 if any may
 * @param listKey a {@link FileList}, so that a manifest's size does not depend on columns or partitions
 */
public record StagedBatch(String part, int index, long token, String listKey, long rows, long stagedAtMillis) {}
