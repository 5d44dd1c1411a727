package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Counters.Count;
import io.tidewater.simulator.lake.ToyLake;
import io.tidewater.simulator.world.Fate;
import io.tidewater.simulator.world.Rule;
import io.tidewater.simulator.world.StoreRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A home that has one tablet's merge, while the checkpoint that it serves also needs another's. */
class HeldVersionTest {
    private static final int TABLETS = 3;
    private static final Duration WITHIN_THE_HOLD = Duration.ofMillis(100);

    @AutoClose
    final Story story = new Story(Story.hasty(), TABLETS);

    private final List<String> dataFiles = new ArrayList<>();
    private final Rule<StoreRequest, Fate> secondMerge =
            story.hold(Story.uploading(ToyLake.DATA_SUFFIX).and(this::isAfterTheFirst));
    private final Rule<StoreRequest, Fate> versions =
            story.when(Story.uploading(ToyLake.METADATA_SUFFIX), Fate.SUCCEEDS);

    @BeforeEach
    void writeToBothTabletsAwayFromHome() {
        story.writeTo(1, 3);
        story.writeTo(2, 3);
    }

    @Test
    void itWaitsForTheOtherMergeAndPublishesBothAsSoonAsThatComes() {
        long before = story.count(Count.PUBLISHES);
        var checkpoint = story.client.checkpoint(Story.ORDERS);
        awaitFirstMerge();
        story.world.runFor(WITHIN_THE_HOLD);
        assertThat(versions.hits()).isZero();

        secondMerge.lift();
        story.world.runFor(WITHIN_THE_HOLD);
        assertThat(versions.hits()).isPositive();
        story.await(checkpoint);
        assertThat(story.count(Count.PUBLISHES) - before).isOne();
        assertThat(story.rowsInBase()).isEqualTo(6);
    }

    @Test
    void itDoesNotWaitLongForAMergeThatIsStuck() {
        var checkpoint = story.client.checkpoint(Story.ORDERS);
        awaitFirstMerge();
        story.world.runFor(Duration.ofMillis(500));

        assertThat(story.rowsInBase()).isEqualTo(3);
        assertThat(checkpoint).isNotDone();
    }

    @Test
    void itDoesNotWaitWhenNobodyWatches() {
        story.await(story.client.seal(Story.ORDERS));
        awaitFirstMerge();
        story.world.runFor(WITHIN_THE_HOLD);

        assertThat(versions.hits()).isPositive();
    }

    private void awaitFirstMerge() {
        story.until(() -> story.count(Count.PASSES) == 1);
    }

    private boolean isAfterTheFirst(StoreRequest upload) {
        dataFiles.add(upload.key());
        return !upload.key().equals(dataFiles.getFirst());
    }
}
