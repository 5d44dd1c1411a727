package io.tidewater.core.pool;

import io.tidewater.core.lease.StateMemory;
import io.tidewater.core.memory.MemoryPool;

/**
 * Bounds the memory of a node's tables, schemas, streams and tombstones. Past half the budget each tablet gets a quota
 * that shrinks with the room that is left, so the large are refused long before the small.
 */
final class StateBudget {
    private static final int QUOTAS_IN_WHAT_IS_LEFT = 256;

    private final MemoryPool memory;

    StateBudget(MemoryPool memory) {
        this.memory = memory;
    }

    StateMemory lease() {
        return new Lease();
    }

    private final class Lease implements StateMemory {
        private long heldBytes;
        private boolean closed;

        @Override
        public void holds(long bytes) {
            if (!closed) {
                memory.add(bytes - heldBytes);
                heldBytes = bytes;
            }
        }

        @Override
        public long quotaBytes() {
            long budgetBytes = memory.mostBytes();
            long left = budgetBytes - memory.heldBytes();
            return left > budgetBytes / 2
                    ? Long.MAX_VALUE
                    : Long.highestOneBit(Math.max(0, left) / QUOTAS_IN_WHAT_IS_LEFT);
        }

        @Override
        public void close() {
            holds(0);
            closed = true;
        }
    }
}
