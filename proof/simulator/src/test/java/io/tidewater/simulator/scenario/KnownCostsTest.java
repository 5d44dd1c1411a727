package io.tidewater.simulator.scenario;

import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.tidewater.core.format.TableFolders;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Open bugs that cost only requests. */
class KnownCostsTest {
    @Test
    @ExpectedToFail(
            value = "N163: a new owner looks for every base table's files",
            withExceptions = MultipleFailuresError.class)
    void anIdleTableIsNotReadWhenItsShardChangesOwner() {
        try (var story = new Story()) {
            story.write(1);
            story.checkpoint();
            var reads = story.hold(Story.reading(TableFolders.ALL));

            story.restartOwner();
            story.pass(60);

            assertSoftly(fault -> fault.assertThat(reads.hits()).isZero());
        }
    }
}
