package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.format.Envelope;
import io.tidewater.core.format.Levels;
import io.tidewater.simulator.cluster.Holder;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Until the level rises, the last release must be able to read all that is stored. */
class EarlierLevelTest {
    @AutoClose
    private final Story story = Story.atLevel(Levels.LOWEST, Story.hasty(), 1);

    @ParameterizedTest
    @ValueSource(ints = {0, 3, 20})
    void anEmptyOrSmallOrStagedCommitLeavesNothingNewer(int rows) {
        story.await(story.await(Holder.open(story.cluster, story.client, Story.ORDERS, "job"))
                .commit(rows));
        story.cleanUp();

        assertThat(story.cluster.store().objects().entrySet())
                .filteredOn(object -> object.getKey().matches(".*/(log|snapshots)/.*"))
                .map(object -> Envelope.versionAt(ByteBuffer.wrap(object.getValue())))
                .containsOnly(Levels.LOWEST);
    }
}
