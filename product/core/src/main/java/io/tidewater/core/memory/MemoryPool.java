package io.tidewater.core.memory;

import java.util.concurrent.atomic.AtomicLong;

/**
 * One use's part of a {@link NodeMemory}. It only counts: its user decides who waits. A user that holds nothing must go on whatever the
 * limit, and look again when it gives memory back, since no other pool will wake it. Thread-safe.
 */
public final class MemoryPool {
    private final AtomicLong spare;
    private final AtomicLong held = new AtomicLong();
    private final long sureBytes;
    private final long mostBytes;
    private final long heapBytes;

    /** @param spare what all pools may yet take beyond their sure parts */
    MemoryPool(AtomicLong spare, long sureBytes, long mostBytes, long heapBytes) {
        this.heapBytes = heapBytes;
        this.spare = spare;
        this.sureBytes = sureBytes;
        this.mostBytes = mostBytes;
    }

    /** A pool that shares with no other. */
    public static MemoryPool of(long bytes) {
        return new MemoryPool(new AtomicLong(), bytes, bytes, Long.MAX_VALUE);
    }

    /** Its limit while the node has memory to spare. */
    public long mostBytes() {
        return mostBytes;
    }

    /** The most that it should hold for one piece of work that cannot wait: halfway from its limit to the whole heap. */
    public long ceilingBytes() {
        return mostBytes / 2 + heapBytes / 2;
    }

    /** Its limit just now. */
    public long limitBytes() {
        return Math.clamp(Math.max(held.get(), sureBytes) + spare.get(), sureBytes, mostBytes);
    }

    public long heldBytes() {
        return held.get();
    }

    /** Negative if it holds too much. */
    public long freeBytes() {
        return limitBytes() - held.get();
    }

    public void add(long moreBytes) {
        long after = held.addAndGet(moreBytes);
        borrow(after - moreBytes, after);
    }

    public void holds(long bytes) {
        borrow(held.getAndSet(bytes), bytes);
    }

    private void borrow(long before, long after) {
        long more = Math.max(after, sureBytes) - Math.max(before, sureBytes);
        if (more != 0) {
            spare.addAndGet(-more);
        }
    }
}
