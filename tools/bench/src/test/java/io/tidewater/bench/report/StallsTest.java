package io.tidewater.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.bench.history.FaultEvent;
import io.tidewater.bench.history.Latencies.Summary;
import java.util.List;
import org.junit.jupiter.api.Test;

class StallsTest {
    private static final List<FaultEvent> ROLL_AT_70 = List.of(new FaultEvent(0, 0, "roll", 0, 70, 20, null));

    @Test
    void aSecondIsSlowWhenItsAppendsP99IsOverOneSecond() {
        var stalls = Stalls.of(List.of(second(30, 1000), second(31, 2400), second(32, 1001)), List.of(), ROLL_AT_70);

        assertThat(stalls.slowSeconds()).containsExactly(31, 32);
        assertThat(stalls.worstSecondMs()).isEqualTo(2400);
    }

    @Test
    void onlyABurstThatEndedBeforeTheFirstFaultIsCalm() {
        var stalls = Stalls.of(List.of(), List.of(burst(62, 1400), burst(69, 3000), burst(150, 900)), ROLL_AT_70);

        assertThat(stalls.calmBurstMs()).isEqualTo(1400);
        assertThat(stalls.worstBurstMs()).isEqualTo(3000);
        assertThat(Stalls.of(List.of(), List.of(burst(69, 3000)), ROLL_AT_70).calmBurstMs())
                .isNull();
    }

    private static Report.Second second(int number, double p99) {
        return new Report.Second(number, 1, waits(p99), null, null);
    }

    private static Report.BurstFigures burst(double atS, double p99) {
        Summary none = waits(0);
        return new Report.BurstFigures(0, 0, atS, waits(p99), none, none, none, none, none, none, 0);
    }

    private static Summary waits(double p99) {
        return new Summary(100, p99, p99, p99);
    }
}
