package io.tidewater.core.shard.state;

import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * An array that holds logged batches, and a count of its holders: the shard while it fills the array, each generation with a batch in
 * it, and each {@link RowLoan}. When the last lets go, the array returns to its pool. A holder that never lets go leaves the array to
 * the collector, which costs time and is always safe. Thread-safe.
 */
final class Slab {
    final byte[] array;
    private final @Nullable SlabPool pool;
    private final AtomicInteger holders = new AtomicInteger(1);

    /** Its maker is its first holder. */
    Slab(SlabPool pool) {
        this.array = pool.take();
        this.pool = pool;
    }

    /** An array that is never used again, so its holders are not counted. */
    Slab(byte[] array) {
        this.array = array;
        this.pool = null;
    }

    boolean isPooled() {
        return pool != null;
    }

    void hold() {
        if (pool != null) {
            requireHeld(holders.getAndUpdate(count -> count == 0 ? 0 : Math.incrementExact(count)));
        }
    }

    void letGo() {
        if (pool != null) {
            int before = holders.getAndUpdate(count -> Math.max(0, count - 1));
            requireHeld(before);
            if (before == 1) {
                pool.giveBack(array);
            }
        }
    }

    /** The count never leaves zero, so this proves that the array has held the same rows all along. */
    private static void requireHeld(int holders) {
        if (holders == 0) {
            throw new IllegalStateException("the memory of logged rows was given back while they were in use");
        }
    }
}
