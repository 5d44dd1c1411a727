package io.tidewater.simulator.scenario;

import static org.assertj.core.api.SoftAssertions.assertSoftly;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Open bugs in which nothing bounds a use of memory. */
class KnownMemoryTest {
    @Test
    @ExpectedToFail(
            value = "Tickets never expire, and any claim may be one's origin",
            withExceptions = MultipleFailuresError.class)
    void aShardsStateDoesNotGrowWithEveryChangeOfOwner() {
        var story = new Story();
        int changes = 20;
        for (int change = 0; change < changes; change++) {
            story.restartOwner();
            story.pass(3);
        }
        story.cleanUp();

        assertSoftly(
                fault -> fault.assertThat(story.manifest().snapshot().lineage()).hasSizeLessThan(changes));
    }
}
