package io.tidewater.simulator.trouble;

import static io.tidewater.simulator.trouble.Figures.Tables.OTHERS;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.tidewater.simulator.cluster.Machine;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

class KnownStarvationTest {
    @Test
    @ExpectedToFail(value = "Nearly full nodes take long to serve again", withExceptions = MultipleFailuresError.class)
    void busyNodesThatAllRestartSoonTakeAppendsAgain() {
        // About half of the seeds meet the limit.
        for (long seed = Rig.SEED; seed < Rig.SEED + 12; seed++) {
            var rig = new Rig(Collections.nCopies(4, 0.25), seed);

            Figures figures = rig.run(() -> {
                rig.cluster.machines().forEach(Machine::kill);
                rig.cluster.machines().forEach(Machine::expectItsShards);
                rig.cluster.machines().forEach(Machine::start);
            });

            assertSoftly(fault -> fault.assertThat(figures.appendP99(OTHERS)).isLessThanOrEqualTo(5));
        }
    }

    @Test
    @ExpectedToFail(
            value = "A flood into most of a node's tables is not told from its ordinary load",
            withExceptions = MultipleFailuresError.class)
    void aFloodIntoMostTablesSparesTheRest() {
        var rig = new Rig(Collections.nCopies(3, 0.25), Rig.SEED);

        Figures figures = rig.run(() -> rig.load.floodMostTables(10));

        assertSoftly(fault -> fault.assertThat(figures.appendP99(OTHERS)).isLessThanOrEqualTo(2));
    }

    @Test
    @ExpectedToFail(
            value = "The cluster stays behind long after the nodes are back",
            withExceptions = MultipleFailuresError.class)
    void aBusyClusterRecoversOnceAThirdOfItsNodesHaveRestarted() {
        // Some seeds meet the limits by luck.
        for (long seed = Rig.SEED; seed < Rig.SEED + 8; seed++) {
            Figures figures = CascadeTest.restartAThird(new Rig(Collections.nCopies(6, 0.25), seed));

            assertSoftly(fault -> {
                fault.assertThat(figures.backIn()).as("back in").isLessThanOrEqualTo(40);
                fault.assertThat(figures.appendP99(OTHERS)).as("appends").isLessThanOrEqualTo(10);
            });
        }
    }
}
