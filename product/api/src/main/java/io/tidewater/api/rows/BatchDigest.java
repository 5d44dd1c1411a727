package io.tidewater.api.rows;

import io.tidewater.api.schema.Schema;

/**
 * Hashes of a batch's values, by which other rows at the same offsets are told from a repeat. Equal values give equal
 * hashes, whatever format or encoding they came in, so hashes that differ prove that the rows do. They are stored, so how
 * they are worked out must never change.
 *
 * <p>The low half of each covers the floating-point values, which a widening changes: the text 0.1 is not the same number
 * as a float and as a double. The high half covers all else, and is the same until a column is dropped. It knows text and bytes by
 * their CRC-32C, which is the same for all values of one length that end in their own, so the low half has a second hash of those.
 *
 * @param all of every row, in order
 */
public record BatchDigest(long all, long firstRow, long lastRow) {
    /** For a batch that has passed {@link BatchCodec#validate}. */
    public static BatchDigest of(Schema schema, byte[] batch) {
        return new BatchHasher(batch, BatchHasher.Texts.BY_TWO_HASHES).hash(schema);
    }

    /**
     * What a stream's batch has from level 5, which is several times quicker to work out for text. Only {@link #all} differs from
     * {@link #of}, and only if the batch has text or bytes between its first and last rows.
     */
    public static BatchDigest ofJoinedTexts(Schema schema, byte[] batch) {
        return new BatchHasher(batch, BatchHasher.Texts.JOINED).hash(schema);
    }

    /** Without the second hash, as a cluster stored them before level 4. */
    public static BatchDigest beforeLevel4(Schema schema, byte[] batch) {
        return new BatchHasher(batch, BatchHasher.Texts.BY_CHECKSUM).hash(schema);
    }

    /** Whether two of these hashes, with no drop between their schemas, prove that their rows differ. */
    public static boolean differ(long one, long other, boolean sameFloatTypes) {
        return sameFloatTypes ? one != other : one >>> Integer.SIZE != other >>> Integer.SIZE;
    }

    /** Joins the hashes of two batches in either order, and keeps the halves apart. */
    public static long sum(long one, long other) {
        return (((one >>> Integer.SIZE) + (other >>> Integer.SIZE)) << Integer.SIZE)
                | Integer.toUnsignedLong((int) one + (int) other);
    }

    /** A hash of two numbers, of which the first may be such a hash. */
    public static long chain(long first, long second) {
        return BatchHasher.mix(BatchHasher.mix(first) + second);
    }
}
