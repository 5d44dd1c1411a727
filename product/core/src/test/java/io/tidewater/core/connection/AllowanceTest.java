package io.tidewater.core.connection;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.memory.Budget;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AllowanceTest {
    private static final int KIB = 1 << 10;

    private final GreedyClientsTest.Clock clock = new GreedyClientsTest.Clock();
    private final Budget pool = new Budget(1024 * KIB, 0);
    private final List<Integer> told = new ArrayList<>();

    private Allowance open() {
        return new Allowance(pool, 256 * KIB, clock, told::add);
    }

    @Test
    void itGrowsWhenItsClientHasToAskAndShrinksWhenUnused() {
        Allowance allowance = open();
        allowance.fellShortOf(100 * KIB);
        assertThat(allowance.covers(100 * KIB)).isTrue();

        for (int second = 0; second < 180; second++) {
            clock.advanceOneSecond();
        }

        assertThat(told).containsExactly(128 * KIB, 64 * KIB, 32 * KIB);
        assertThat(pool.bytes()).isZero();
    }

    @Test
    void allTogetherGrowByNoMoreThanThePoolHolds() {
        List<Allowance> all = Stream.generate(this::open).limit(100).toList();
        all.forEach(allowance -> allowance.fellShortOf(200 * KIB));

        assertThat(all.stream()
                        .mapToInt(allowance -> allowance.bytes() - 32 * KIB)
                        .sum())
                .isBetween(512 * KIB, 1024 * KIB);
        all.forEach(Allowance::release);
        assertThat(pool.bytes()).isZero();
    }
}
