package io.tidewater.simulator.trouble;

import static io.tidewater.simulator.trouble.Figures.Tables.OTHERS;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.time.Duration;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

class KnownStarvationTest {
    /** As in {@code scripts/trouble all-crawl}, the nodes are nearly full when calm, and are left just over a quarter of that. */
    @Test
    @ExpectedToFail(
            value = "Most of their time goes to work that stores no row",
            withExceptions = MultipleFailuresError.class)
    void busyNodesThatAllCrawlServeMostOfTheirLoad() {
        var rig = new Rig(Collections.nCopies(6, 0.25), Rig.SEED);

        Figures figures = rig.run(
                () -> rig.cluster.machines().forEach(node -> node.crawl(Duration.ofMillis(24), Duration.ofMillis(76))));

        assertSoftly(
                fault -> fault.assertThat(figures.served(OTHERS)).as("served").isGreaterThanOrEqualTo(0.6));
    }
}
