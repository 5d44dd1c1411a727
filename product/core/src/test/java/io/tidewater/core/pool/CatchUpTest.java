package io.tidewater.core.pool;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.runtime.Timing;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class CatchUpTest {
    private long seconds;
    private final CatchUp catchUp =
            new CatchUp(() -> Duration.ofSeconds(seconds).toNanos(), new Timing(Duration.ofSeconds(1)));

    @Test
    void aNodeThatIsBehindWithoutHavingTakenAShardHoldsNothingBack() {
        pass(10, true);

        assertThat(catchUp.isOn()).isFalse();
    }

    @Test
    void itLastsThroughLullsAndEndsOnceTheNodeStaysCalm() {
        catchUp.tookShard();
        for (int lull = 0; lull < 5; lull++) {
            pass(2, false);
            pass(1, true);
        }
        assertThat(catchUp.isOn()).isTrue();

        pass(3, false);
        assertThat(catchUp.isOn()).isFalse();
    }

    @Test
    void aNodeThatKeepsTakingShardsAndNeverCatchesUpDoesItsChoresHalfOfTheTime() {
        int held = 0;
        for (int second = 0; second < 25 + 500; second++) {
            catchUp.tookShard();
            held += catchUp.isOn() ? 1 : 0;
            pass(1, true);
        }

        assertThat(held).isEqualTo(25 + 250);
    }

    private void pass(int time, boolean behind) {
        for (int i = 0; i < time; i++) {
            seconds++;
            catchUp.tick(behind);
        }
    }
}
