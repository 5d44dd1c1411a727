package io.tidewater.core.shard.state;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Chooses where a shard keeps each logged batch. Batches live for seconds, so as small arrays each would be copied during a pause of the
 * collector. A busy shard therefore fills one large {@link Slab} after another, which the collector leaves where they are.
 */
final class Slabs {
    /** A shard that holds less than this fraction of a slab is not worth one, and a larger batch would waste the end of one. */
    private static final int SMALL_DIVISOR = 8;

    private final SlabPool pool;
    private @Nullable Slab filling;
    private int filled;

    Slabs(SlabPool pool) {
        this.pool = pool;
    }

    /**
     * Adds the batch or a copy of it to a generation's, given how many bytes the shard holds already. One that is part of a larger array
     * is always copied, since it would keep all of a log object in memory, with the repeats and the refused rows that nobody counts.
     */
    void keep(ByteBuffer batch, long heldBytes, LoggedBatches batches, long position, int schemaId, int rows) {
        int length = batch.remaining();
        int from = batch.arrayOffset() + batch.position();
        int small = pool.slabBytes() / SMALL_DIVISOR;
        if (heldBytes < small || length > small) {
            byte[] own = length == batch.array().length
                    ? batch.array()
                    : Arrays.copyOfRange(batch.array(), from, from + length);
            batches.add(position, schemaId, rows, new Slab(own), 0, length);
            return;
        }
        if (filling == null || pool.slabBytes() - filled < length) {
            release();
            filling = new Slab(pool);
        }
        System.arraycopy(batch.array(), from, filling.array, filled, length);
        batches.add(position, schemaId, rows, filling, filled, length);
        filled += length;
    }

    /** The next batch begins another slab. */
    void release() {
        if (filling != null) {
            filling.letGo();
            filling = null;
            filled = 0;
        }
    }
}
