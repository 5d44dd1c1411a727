package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.cluster.Standing;
import io.tidewater.core.cluster.Timing;
import io.tidewater.simulator.world.Host;
import io.tidewater.simulator.world.World;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A node is full, with little load, among others that cope. */
class StandingTest {
    private final World world = new World(1, null);
    private final Timing timing = new Timing(Duration.ofMillis(1200));
    private final Standing standing = new Standing(new Host(world, "node"), timing, 4);
    private final long rated = standing.capacity();

    @Test
    void oneThatWaitsForTheStoreSoonOffersHalf() {
        stayFull(8, false);
        assertThat(standing.capacity()).isEqualTo(rated / 2);
    }

    @Test
    void oneWhoseCoresAreBusyOffersHalfOnlyOnceThatHasOutlastedAnyRecovery() {
        stayFull(50, true);
        assertThat(standing.capacity()).isEqualTo(rated);
        assertThat(standing.hasFailedLately()).isFalse();

        stayFull(15, true);
        assertThat(standing.capacity()).isEqualTo(rated / 2);
    }

    private void stayFull(int seconds, boolean coresAreBusy) {
        for (long tick = 0; tick < Duration.ofSeconds(seconds).dividedBy(timing.tick()); tick++) {
            world.runFor(timing.tick());
            standing.observe(Duration.ofSeconds(1), 0, true, coresAreBusy);
        }
    }
}
