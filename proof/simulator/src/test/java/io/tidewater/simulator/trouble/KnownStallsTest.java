package io.tidewater.simulator.trouble;

import static io.tidewater.simulator.trouble.Figures.Tables.OTHERS;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.time.Duration;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** {@link TroubleTest}'s flood and slow node, in clusters that have less to spare. */
class KnownStallsTest {
    @Test
    @ExpectedToFail(
            value = "Nearly full nodes have no time left even to hold a flood back",
            withExceptions = MultipleFailuresError.class)
    void aFloodIntoAFewTablesOfNearlyFullNodesSparesTheRest() {
        var rig = new Rig(Collections.nCopies(3, 0.25), Rig.SEED);

        Figures figures = rig.run(() -> rig.load.surgeTo(4 * 3 * Load.STREAMS_PER_NODE));

        assertSoftly(fault -> fault.assertThat(figures.appendP99(OTHERS)).isLessThanOrEqualTo(2));
    }

    @Test
    @ExpectedToFail(
            value = "A starved node must lose twice as much as the median node does in its worst fifth of a second",
            withExceptions = MultipleFailuresError.class)
    void aStarvedNodeIsDrainedThoughTheOthersPauseBriefly() {
        var rig = new Rig(Collections.nCopies(3, 0.7), Rig.SEED);

        Figures figures = rig.run(() -> {
            // Out of step with each other, and with the nodes' samples.
            rig.node(0).crawl(Duration.ofMillis(530), Duration.ofMillis(100));
            rig.node(2).crawl(Duration.ofMillis(470), Duration.ofMillis(100));
            rig.world.after(
                    Duration.ofSeconds(5), () -> rig.node(1).crawl(Duration.ofMillis(40), Duration.ofMillis(60)));
        });

        assertSoftly(fault -> fault.assertThat(figures.relievedIn(rig.node(1))).isLessThanOrEqualTo(5 + 5));
    }
}
