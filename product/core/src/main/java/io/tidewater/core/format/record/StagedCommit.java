package io.tidewater.core.format.record;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A transaction's commit of whole parts, whose batches are in order.
 *
 * @param replaces a hash of the filter by which it replaces rows, if it does
 */
public record StagedCommit(
        String name,
        long token,
        long number,
        @Nullable String cursor,
        List<StagedBatch> batches,
        @Nullable Long replaces) {
    public static @Nullable Long hashOf(@Nullable String filter) {
        return filter == null
                ? null
                : UUID.nameUUIDFromBytes(filter.getBytes(StandardCharsets.UTF_8))
                        .getMostSignificantBits();
    }

    public long rows() {
        return batches.stream().mapToLong(StagedBatch::rows).sum();
    }
}
