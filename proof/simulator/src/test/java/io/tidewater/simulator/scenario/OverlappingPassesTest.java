package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static io.tidewater.simulator.scenario.Story.uploading;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.runtime.Counters.Count;
import io.tidewater.simulator.lake.ToyLake;
import io.tidewater.simulator.world.Fate;
import io.tidewater.simulator.world.StoreRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A checkpoint's pass begins while the tablet's last one is still being stored. Each case runs on a home, and away from it. */
class OverlappingPassesTest {
    /** The data files that have been sent so far, in order. */
    private final List<String> files = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void theLaterFileIsStoredMeanwhileButCommittedSecond(int tablets) {
        try (var story = new Story(Story.hasty(), tablets)) {
            int last = tablets - 1;
            story.writeTo(last, 10);
            var slow = story.hold(theFirstFile());
            var first = story.newClient().checkpoint(ORDERS);
            story.untilHit(slow);
            story.writeTo(last, 5);
            var second = story.newClient().checkpoint(ORDERS);
            story.pass(2);

            assertThat(files).hasSize(2);
            assertThat(story.tablet(last).generations().mergedThrough()).isZero();

            slow.lift();
            story.await(first);
            story.await(second);
            assertThat(story.rowsInBase()).isEqualTo(15);
            assertThat(files).hasSize(2);
            assertThat(story.count(Count.PASSES_FAILED)).isZero();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void ifTheEarlierPassFailsBothAreMadeAgain(int tablets) {
        try (var story = new Story(Story.hasty(), tablets)) {
            int last = tablets - 1;
            story.writeTo(last, 10);
            var failing = story.when(theFirstFile(), Fate.FAILS);
            var first = story.newClient().checkpoint(ORDERS);
            story.untilHit(failing);
            story.writeTo(last, 5);
            var second = story.newClient().checkpoint(ORDERS);
            story.pass(2);
            assertThat(files).hasSize(2);

            story.await(first);
            story.await(second);
            assertThat(story.count(Count.PASSES_FAILED)).isEqualTo(2);
            assertThat(story.rowsInBase()).isEqualTo(15);
        }
    }

    private Predicate<StoreRequest> theFirstFile() {
        return uploading(ToyLake.DATA_SUFFIX).and(request -> {
            if (!files.contains(request.key())) {
                files.add(request.key());
            }
            return request.key().equals(files.getFirst());
        });
    }
}
