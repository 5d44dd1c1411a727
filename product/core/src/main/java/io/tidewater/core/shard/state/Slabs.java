package io.tidewater.core.shard.state;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Where a busy shard keeps its logged batches. They live for seconds, so as small arrays each would be copied during a
 * pause of the collector, which leaves very large arrays where they are.
 */
final class Slabs {
    /** With its header it fills whole regions of the heap. */
    private static final int SLAB_BYTES = (8 << 20) - 64;

    /** A shard that holds less than this is not worth a slab, and a larger batch would waste the end of one. */
    private static final int SMALL_BYTES = 1 << 20;

    private static final ByteBuffer NONE = ByteBuffer.allocate(0);

    private ByteBuffer slab = NONE;

    /**
     * The batch or a copy of it, given how many bytes the shard holds already. One that is part of a larger array is always copied, since
     * it would keep all of a log object in memory, with the repeats and the refused rows that nobody counts.
     */
    ByteBuffer keep(ByteBuffer batch, long heldBytes) {
        int length = batch.remaining();
        int from = batch.arrayOffset() + batch.position();
        if (heldBytes < SMALL_BYTES || length > SMALL_BYTES) {
            return length == batch.array().length
                    ? batch
                    : ByteBuffer.wrap(Arrays.copyOfRange(batch.array(), from, from + length));
        }
        if (slab.remaining() < length) {
            slab = ByteBuffer.allocate(SLAB_BYTES);
        }
        ByteBuffer copy = slab.slice(slab.position(), length);
        slab.put(batch.array(), from, length);
        return copy;
    }

    /** The shard holds no batch any more. */
    void release() {
        slab = NONE;
    }
}
