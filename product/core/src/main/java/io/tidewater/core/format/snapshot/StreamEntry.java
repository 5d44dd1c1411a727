package io.tidewater.core.format.snapshot;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import io.tidewater.core.format.record.SavedDigest;
import org.jspecify.annotations.Nullable;

/**
 * One stream of a tablet.
 *
 * @param writer names the open that got the token
 * @param savedAt where in the stream the cursor was saved
 * @param lastBatch absent if the stream has no rows, or its last were logged before format 3
 * @param firstRow absent if the stream has no rows, or its first was logged before format 3
 */
public record StreamEntry(
        String name,
        String writer,
        long token,
        long epoch,
        long nextOffset,
        Place savedAt,
        @Nullable String cursor,
        @Nullable LastBatch lastBatch,
        @Nullable FirstRow firstRow) {
    /**
     * Puts one token's cursors in the order in which they were sent. An empty batch leaves no gap, so later batches
     * can overtake it, and the order of arrival will not do.
     *
     * @param offset where the batch ends
     * @param sequence 0 for a batch with rows, which comes before the empty ones at its end
     */
    public record Place(long offset, long sequence) {
        public boolean isBefore(Place other) {
            return offset != other.offset ? offset < other.offset : sequence < other.sequence;
        }
    }

    /** The last batch that had rows. It ends at the stream's next offset. */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    @JsonPropertyOrder({"rows", "schema_id", "digest"})
    public record LastBatch(int rows, int schemaId, SavedDigest digest) {}

    /** The row at offset 0, where a writer begins that has forgotten its stream. */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    @JsonPropertyOrder({"schema_id", "hash"})
    public record FirstRow(int schemaId, long hash) {}

    public StreamEntry heldBy(String newWriter, long newToken, long newEpoch) {
        return new StreamEntry(name, newWriter, newToken, newEpoch, nextOffset, savedAt, cursor, lastBatch, firstRow);
    }
}
