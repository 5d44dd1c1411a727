package io.tidewater.core.format.record;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A transaction's commit of whole parts, whose batches are in order. */
public record StagedCommit(
        String name, long token, long number, @Nullable String cursor, List<StagedBatch> batches) {
    public long rows() {
        return batches.stream().mapToLong(StagedBatch::rows).sum();
    }
}
