package io.tidewater.core.pool;

import io.tidewater.core.lease.StateMemory;
import io.tidewater.core.runtime.Settings;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the memory of a node's tables, schemas, streams and tombstones. Past half the budget each tablet gets a quota
 * that shrinks with the room that is left, so the large are refused long before the small.
 */
final class StateBudget {
    /** The heir of a dead node holds two budgets, and each snapshot is a copy. */
    private static final int SHARE_OF_ROW_MEMORY = 4;

    private static final long LEAST_BYTES = 16 << 20;
    private static final int QUOTAS_IN_WHAT_IS_LEFT = 256;

    private final long budgetBytes;
    private final Map<StateMemory, Long> held = new HashMap<>();

    StateBudget(Settings settings) {
        budgetBytes = Math.max(LEAST_BYTES, settings.memoryBytes() / SHARE_OF_ROW_MEMORY);
    }

    StateMemory lease() {
        var lease = new Lease();
        held.put(lease, 0L);
        return lease;
    }

    private final class Lease implements StateMemory {
        @Override
        public void holds(long bytes) {
            held.replace(this, bytes);
        }

        @Override
        public long quotaBytes() {
            long left = budgetBytes
                    - held.values().stream().mapToLong(Long::longValue).sum();
            return left > budgetBytes / 2
                    ? Long.MAX_VALUE
                    : Long.highestOneBit(Math.max(0, left) / QUOTAS_IN_WHAT_IS_LEFT);
        }

        @Override
        public void close() {
            held.remove(this);
        }
    }
}
