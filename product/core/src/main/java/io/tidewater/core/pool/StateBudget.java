package io.tidewater.core.pool;

import io.tidewater.core.lease.StateMemory;
import io.tidewater.core.memory.MemoryPool;

/**
 * Bounds the memory of a node's tables, schemas, streams, keys and tombstones. Past half the budget every tablet gets the same quota. It
 * starts at an eighth of the budget and shrinks with the room that is left, so the tablets that hold most are refused first, and a small one
 * can always grow about as large as those that are filling the node.
 */
final class StateBudget {
    private static final int QUOTAS_IN_THE_BUDGET_AT_FIRST = 8;

    /** With this power, even a thousand tablets that all fill their quota leave an eighth of the budget for new tables. */
    private static final int STEEPNESS = 4;

    /** The quota never falls below this fraction of what is left. */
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
            long left = Math.max(0, budgetBytes - memory.heldBytes());
            if (left > budgetBytes / 2) {
                return Long.MAX_VALUE;
            }
            double share = StrictMath.pow(2.0 * left / budgetBytes, STEEPNESS) / QUOTAS_IN_THE_BUDGET_AT_FIRST;
            // Each change of the quota is a record in every log, so it moves in powers of two.
            return Long.highestOneBit(Math.max((long) (share * budgetBytes), left / QUOTAS_IN_WHAT_IS_LEFT));
        }

        @Override
        public void close() {
            holds(0);
            closed = true;
        }
    }
}
