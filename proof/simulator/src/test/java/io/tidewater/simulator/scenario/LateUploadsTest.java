package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static io.tidewater.simulator.scenario.Story.uploading;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.simulator.lake.ToyLake;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Uploads that the store completes long after the nodes have first looked for them. The retention is one second. */
class LateUploadsTest {
    private static final String PACK = "rows.pack";

    @AutoClose
    final Story story = new Story();

    @Test
    void anUploadThatLandsLongAfterItsNodeDiedIsDeleted() {
        story.write(1);
        var late = story.hold(uploading(ToyLake.DATA_SUFFIX));
        var checkpoint = story.client.checkpoint(ORDERS);
        story.untilHit(late);
        late.stopMatching();
        story.restartOwner();
        story.await(checkpoint);
        story.pass(120);
        List<String> live = stored(ToyLake.DATA_SUFFIX);

        late.lift();
        story.pass(180);

        assertThat(stored(ToyLake.DATA_SUFFIX)).isEqualTo(live);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soIsOneThatItsOwnerGaveUp(boolean ownerChanges) {
        story.write(1);
        var sent = new ArrayList<String>();
        var late = story.hold(uploading(ToyLake.DATA_SUFFIX)
                .and(request -> sent.add(request.key()) && request.key().equals(sent.getFirst())));
        story.await(story.client.checkpoint(ORDERS));
        story.pass(30);
        if (ownerChanges) {
            story.restartOwner();
            story.pass(5);
        }

        late.lift();
        story.until(() -> stored(ToyLake.DATA_SUFFIX).contains(sent.getFirst()));
        story.pass(60);

        assertThat(stored(ToyLake.DATA_SUFFIX)).hasSize(1).doesNotContain(sent.getFirst());
    }

    @Test
    void soIsASecondCopyOfAPackThatWasDeletedLongAgo() {
        var late = story.hold(uploading(PACK));
        story.write(1);
        story.untilHit(late);
        late.stopMatching();
        story.until(() -> !story.state().packs().isEmpty());
        story.checkpoint();
        story.until(() -> stored(PACK).isEmpty());
        story.pass(30);

        late.lift();
        story.until(() -> !stored(PACK).isEmpty());
        story.pass(60);

        assertThat(stored(PACK)).isEmpty();
        assertThat(story.rows()).isOne();
    }

    private List<String> stored(String suffix) {
        return story.cluster.store().objects().keySet().stream()
                .filter(key -> key.endsWith(suffix))
                .toList();
    }
}
