package io.tidewater.core.shard.state;

import java.nio.ByteBuffer;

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

    /** The batch or a copy of it, given how many bytes the shard holds already. */
    ByteBuffer keep(byte[] batch, long heldBytes) {
        if (heldBytes < SMALL_BYTES || batch.length > SMALL_BYTES) {
            return ByteBuffer.wrap(batch);
        }
        if (slab.remaining() < batch.length) {
            slab = ByteBuffer.allocate(SLAB_BYTES);
        }
        ByteBuffer copy = slab.slice(slab.position(), batch.length);
        slab.put(batch);
        return copy;
    }

    /** The shard holds no batch any more. */
    void release() {
        slab = NONE;
    }
}
