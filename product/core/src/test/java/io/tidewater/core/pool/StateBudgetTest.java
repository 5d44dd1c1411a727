package io.tidewater.core.pool;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.lease.StateMemory;
import io.tidewater.core.memory.MemoryPool;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StateBudgetTest {
    private static final long BUDGET = 512L << 20;

    @ParameterizedTest
    @ValueSource(ints = {4, 16, 64, 1024})
    void tabletsThatGrowUntilTheyAreRefusedLeaveOthersHalfAsMuch(int busyTablets) {
        StateMemory node = new StateBudget(MemoryPool.of(BUDGET)).lease();
        long each = 0;
        while (each < node.quotaBytes()) {
            each += 1024;
            node.holds(each * busyTablets);
        }

        assertThat(node.quotaBytes()).isGreaterThanOrEqualTo(each / 2 - 1024);
        assertThat(each * busyTablets).isLessThan(BUDGET / 8 * 7);
    }
}
