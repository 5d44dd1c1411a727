package io.tidewater.api.rows;

import io.tidewater.api.schema.Schema;

/**
 * Hashes of a batch's values, by which other rows at the same offsets are told from a repeat. Equal values give equal
 * hashes, whatever format or encoding they came in, so hashes that differ prove that the rows do. They are stored, so how
 * they are worked out must never change.
 *
 * <p>The low half of each covers the floating-point values, which a widening changes: the text 0.1 is not the same number
 * as a float and as a double. The high half covers all else, and is the same until a column is dropped.
 *
 * @param all of every row, in order
 */
public record BatchDigest(long all, long firstRow, long lastRow) {
    /** For a batch that has passed {@link BatchCodec#validate}. */
    public static BatchDigest of(Schema schema, byte[] batch) {
        return new BatchHasher(batch).hash(schema);
    }

    /** Whether two of these hashes prove that their rows differ. */
    public static boolean differ(long one, long other, boolean sameSchema) {
        return sameSchema ? one != other : one >>> Integer.SIZE != other >>> Integer.SIZE;
    }
}
