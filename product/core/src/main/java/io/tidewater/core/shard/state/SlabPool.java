package io.tidewater.core.shard.state;

import java.lang.ref.WeakReference;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * A node's arrays for {@link Slab slabs}. A slab lives for about a pack interval, and the collector can find such an array dead only by
 * marking the whole heap. Using them again keeps the heap level, so no marking is needed (journal/decisions/speed/slabs-used-again.md).
 *
 * <p>The pool holds its idle arrays weakly. They are garbage to the collector, and need no room in the node's budgets. Thread-safe.
 */
public final class SlabPool {
    private static final int MOST_BYTES = 8 << 20;
    private static final int LEAST_BYTES = 1 << 10;

    /** Each busy shard has one slab that is partly empty, so a small node has small ones. */
    private static final int SLABS_IN_MEMORY = 32;

    /** With its header, an array fills whole regions of the heap. */
    private static final int HEADER_BYTES = 64;

    private final int slabBytes;
    private final Queue<WeakReference<byte[]>> idle = new ConcurrentLinkedQueue<>();

    public SlabPool(long rowMemoryBytes) {
        slabBytes = Integer.highestOneBit(Math.clamp(rowMemoryBytes / SLABS_IN_MEMORY, LEAST_BYTES, MOST_BYTES))
                - HEADER_BYTES;
    }

    /** For a program that is no node, and has no limit on its rows. */
    public SlabPool() {
        this(Long.MAX_VALUE);
    }

    int slabBytes() {
        return slabBytes;
    }

    /** The array may hold earlier rows. */
    byte[] take() {
        for (WeakReference<byte[]> next = idle.poll(); next != null; next = idle.poll()) {
            byte[] array = next.get();
            if (array != null) {
                return array;
            }
        }
        return new byte[slabBytes];
    }

    void giveBack(byte[] array) {
        idle.add(new WeakReference<>(array));
    }
}
