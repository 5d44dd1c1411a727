package io.tidewater.core.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeMemoryTest {
    private static final MemoryUse.Sizes DEFAULTS = mebibytes(6656, 2048, 208, 208);

    private static MemoryUse.Sizes mebibytes(long heap, long rows, long requests, long metadata) {
        return new MemoryUse.Sizes(heap << 20, rows << 20, requests << 20, metadata << 20);
    }

    @ParameterizedTest
    @CsvSource({"6656, 2048, 208, 208", "256, 51, 8, 8", "256, 32, 32, 8", "6656, 4800, 208, 208", "1024, 50, 8, 380"})
    void poolsThatAllTakeWhatTheyCanInAnyOrderStayWithinTheHeap(long heap, long rows, long requests, long metadata) {
        var uses = new ArrayList<>(List.of(MemoryUse.values()));
        var random = new Random(1);
        for (int round = 0; round < 100; round++) {
            var memory = new NodeMemory(mebibytes(heap, rows, requests, metadata));
            Collections.shuffle(uses, random);
            List<MemoryPool> pools = uses.stream().map(memory::pool).toList();
            pools.forEach(pool -> pool.add(Math.max(0, pool.freeBytes())));

            assertThat(pools.stream().mapToLong(MemoryPool::heldBytes).sum() >> 20)
                    .isBetween(heap * 5 / 6 - 1, heap * 5 / 6);
            assertThat(memory.pool(MemoryUse.ROWS).heldBytes() >> 20).isGreaterThan(rows / 16);
        }
    }

    @Test
    void aPoolThatIsUsedAloneReachesItsLimitAndHasItAgainAfterAShortage() {
        var memory = new NodeMemory(DEFAULTS);
        MemoryPool rows = memory.pool(MemoryUse.ROWS);
        assertThat(rows.freeBytes()).isEqualTo(DEFAULTS.rows());

        memory.pool(MemoryUse.SCANS).holds(DEFAULTS.heap());
        assertThat(rows.freeBytes()).isEqualTo(DEFAULTS.rows() / 2);
        assertThat(memory.pool(MemoryUse.PACKING).freeBytes()).isEqualTo(DEFAULTS.rows() / 8);
        assertThat(memory.pool(MemoryUse.STANDBY).freeBytes()).isZero();

        memory.pool(MemoryUse.SCANS).holds(0);
        assertThat(rows.freeBytes()).isEqualTo(DEFAULTS.rows());
    }

    @Test
    void aBudgetHasLessRoomWhileTheNodeIsShort() {
        var memory = new NodeMemory(DEFAULTS);
        var budget = new Budget(DEFAULTS.requests(), 0);
        budget.drawFrom(memory.pool(MemoryUse.RELAYED));
        budget.shareOf("first").addBytes(DEFAULTS.requests() / 3);

        memory.pool(MemoryUse.SCANS).holds(DEFAULTS.heap());
        assertThat(budget.shareOf("second").tryAddBytes(1 << 20)).isFalse();
        memory.pool(MemoryUse.SCANS).holds(0);
        assertThat(budget.shareOf("second").tryAddBytes(1 << 20)).isTrue();
    }

    @Test
    void settingsThatCannotFitAreRefusedByName() {
        assertThatThrownBy(() -> new NodeMemory(mebibytes(1024, 2048, 32, 32)))
                .hasMessageContainingAll("row-memory (2048 MiB)", "come to 2144 MiB", "room for 853 MiB", "-Xmx");
    }
}
