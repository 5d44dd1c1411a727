package io.tidewater.store.http;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.store.StoreTime;
import org.junit.jupiter.api.Test;

class StoreClockTest {
    private final StoreClock clock = new StoreClock();

    @Test
    void aSlowAnswerDoesNotWidenWhatAQuickOneShowed() {
        clock.heard(100_000, 0, 0);
        clock.heard(110_000, SECONDS.toNanos(1), SECONDS.toNanos(20));

        assertThat(clock.at(SECONDS.toNanos(20))).contains(new StoreTime(119_980, 121_020));
    }

    @Test
    void aStoreWhoseClockWasSetIsBelievedAtOnce() {
        clock.heard(100_000, 0, 0);
        clock.heard(50_000, SECONDS.toNanos(1), SECONDS.toNanos(1));

        assertThat(clock.at(SECONDS.toNanos(1))).contains(new StoreTime(50_000, 51_000));
    }
}
