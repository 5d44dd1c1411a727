package io.tidewater.core.format.snapshot;

import org.jspecify.annotations.Nullable;

/**
 * One stream of a tablet.
 *
 * @param writer names the open that got the token
 * @param savedAt where in the stream the cursor was saved
 */
public record StreamEntry(
        String name,
        String writer,
        long token,
        long epoch,
        long nextOffset,
        Place savedAt,
        @Nullable String cursor) {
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

    public StreamEntry heldBy(String newWriter, long newToken, long newEpoch) {
        return new StreamEntry(name, newWriter, newToken, newEpoch, nextOffset, savedAt, cursor);
    }
}
