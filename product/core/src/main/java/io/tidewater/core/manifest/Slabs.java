package io.tidewater.core.manifest;

import java.nio.ByteBuffer;
import java.util.IdentityHashMap;

/**
 * Where a busy shard keeps its logged batches. They live for seconds, so as small arrays each would be copied during a
 * pause of the collector, which leaves very large arrays where they are.
 *
 * <p>One batch keeps its whole slab alive, so what has been packed or merged around it still takes memory.
 */
@SuppressWarnings("ByteBufferBackingArray") // An array only tells which slab a batch is in.
final class Slabs {
    /** With its header it fills whole regions of the heap. */
    private static final int SLAB_BYTES = (8 << 20) - 64;

    /** A shard that holds less than this is not worth a slab, and a larger batch would waste the end of one. */
    private static final int SMALL_BYTES = 1 << 20;

    /**
     * A shard that takes more than this is behind. A pass that then waits for a core would keep every slab that it has a
     * batch in, and the heap would fill with rows that were packed long ago.
     */
    private static final long MOST_BYTES = 256 << 20;

    private static final ByteBuffer NONE = ByteBuffer.allocate(0);

    private final IdentityHashMap<byte[], Use> uses = new IdentityHashMap<>();
    private ByteBuffer slab = NONE;
    private long deadBytes;

    private static final class Use {
        long liveBytes;
        long deadBytes;
    }

    /** The batches that have been let go of, in slabs that others keep alive. */
    long deadBytes() {
        return deadBytes;
    }

    /** The batch or a copy of it, given how many bytes the shard holds already. */
    ByteBuffer keep(byte[] batch, long heldBytes) {
        if (heldBytes < SMALL_BYTES || heldBytes > MOST_BYTES || batch.length > SMALL_BYTES) {
            return ByteBuffer.wrap(batch);
        }
        if (slab.remaining() < batch.length) {
            slab = ByteBuffer.allocate(SLAB_BYTES);
        }
        ByteBuffer copy = slab.slice(slab.position(), batch.length);
        slab.put(batch);
        uses.computeIfAbsent(slab.array(), _ -> new Use()).liveBytes += batch.length;
        return copy;
    }

    /** Lets go of a batch, which need not have come from {@link #keep}. */
    void free(ByteBuffer batch) {
        Use use = batch.hasArray() ? uses.get(batch.array()) : null;
        if (use != null) {
            use.liveBytes -= batch.capacity();
            use.deadBytes += batch.capacity();
            deadBytes += batch.capacity();
            if (use.liveBytes == 0) {
                deadBytes -= use.deadBytes;
                uses.remove(batch.array());
            }
        }
    }

    /** The shard holds no batch any more. */
    void release() {
        slab = NONE;
    }
}
