package io.tidewater.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class RushTest {
    private final Rush rush = new Rush(Duration.ofSeconds(4), 0);
    private long nowNanos;

    @Test
    void aBurstIsARushFromItsStartToItsEnd() {
        var changes = new ArrayList<Boolean>();
        rush.onChange(changes::add);
        assertThat(ticksInARush(true, 20)).isEqualTo(20);
        assertThat(ticksInARush(false, 20)).isZero();
        assertThat(changes).containsExactly(true, false);
    }

    @Test
    void lastingPressureLeavesOtherWorkFourFifthsOfTheTime() {
        assertThat(ticksInARush(true, 40)).isEqualTo(40);
        assertThat(ticksInARush(true, 1000)).isBetween(195, 205);
    }

    @Test
    void calmRefillsTheAllowanceButNotBeyondOneRush() {
        ticksInARush(true, 100);
        ticksInARush(false, 10_000);
        assertThat(ticksInARush(true, 41)).isEqualTo(40);
    }

    private int ticksInARush(boolean pressed, int ticks) {
        int on = 0;
        for (int i = 0; i < ticks; i++) {
            nowNanos += Duration.ofMillis(100).toNanos();
            rush.observe(pressed, nowNanos);
            on += rush.isOn() ? 1 : 0;
        }
        return on;
    }
}
