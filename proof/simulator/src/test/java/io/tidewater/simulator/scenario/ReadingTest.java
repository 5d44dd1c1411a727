package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static io.tidewater.simulator.scenario.Story.uploading;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.wire.Call;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.lake.ToyLake;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scans of a table with two tablets, while its rows move from the log to packs, to files and into the base table. */
class ReadingTest {
    @AutoClose
    final Story story = new Story(Story.hasty().shards(2).retention(Duration.ofSeconds(5)), 2);

    @BeforeEach
    void writeToBothTablets() {
        for (int streams = 0; streams < 10; streams++) {
            story.write(1);
        }
    }

    @Test
    void everyScanIsExactWhileEachStepFromLogToBaseIsHeld() {
        var steps = List.of(
                story.hold(uploading("pack")),
                story.hold(uploading(ToyLake.DATA_SUFFIX)),
                story.hold(uploading(ToyLake.METADATA_SUFFIX)),
                story.cluster.network().hold(request -> request.has(Call.Offer.class)));
        Client.Writer writer = story.open("job");
        int rows = 10;
        var checkpoint = story.newClient().checkpoint(ORDERS);

        for (var step : steps) {
            for (int i = 0; i < 20; i++) {
                story.await(writer.append(1));
                assertThat(story.rows()).isEqualTo(++rows);
            }
            step.lift();
        }

        story.await(checkpoint);
        assertThat(story.rows()).isEqualTo(rows);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void scanIsExactWhenAWholeMergeFallsBetweenTwoOfItsLooks(int looksBefore) {
        Client reader = story.newClient();
        int[] looks = {0};
        var nextLook = story.cluster
                .network()
                .hold(request -> request.sender().equals(reader.host())
                        && request.calls().getFirst() instanceof Call.Routed<?>
                        && looks[0]++ >= looksBefore);
        var scan = reader.scan(ORDERS, false);
        story.untilHit(nextLook);

        story.checkpoint();
        story.until(() -> story.tablet(1).generations().retiredThrough() == 1);
        nextLook.lift();

        assertThat(story.await(scan)).isEqualTo(10);
    }

    @Test
    void readerPausedAfterPlanningUntilItsFilesAreDeletedFailsRatherThanEndsShort() {
        story.pass(2);
        Client reader = story.newClient();
        var reads = story.hold(request -> request.sender().equals(reader.host()));
        var scan = reader.scan(ORDERS, false);
        story.untilHit(reads);
        reader.host().pause();

        story.checkpoint();
        story.cleanUp();
        reads.lift();
        reader.host().wake();
        story.until(scan::isDone);

        assertThat(scan.exceptionNow())
                .hasMessageContaining("run it again")
                .rootCause()
                .hasMessageContaining("is missing");
        assertThat(TidewaterException.from(scan.exceptionNow()).code()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(story.rows()).isEqualTo(11);
    }
}
