package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.uploading;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.runtime.Counters.Count;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.cluster.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Batches that go up beside the log. Here one of {@link #LARGE} rows is large, and one of a single row is not. */
class LargeBatchTest {
    private static final int LARGE = 40;

    @AutoClose
    final Story story = new Story(Story.hasty().mergeBytes(600).packInterval(Duration.ofSeconds(100)), 1);

    @Test
    void otherStreamsAndCheckpointsPassOneThatIsStillGoingUp() {
        Client.Writer backfill = story.open("backfill");
        var upload = story.hold(uploading(".pack"));
        var large = backfill.append(LARGE);
        story.untilHit(upload);

        story.write(1);
        story.checkpoint();

        assertThat(large).isNotDone();
        assertThat(story.rowsInBase()).isEqualTo(1);
        upload.lift();
        story.await(large);
        assertThat(story.rows()).isEqualTo(1 + LARGE);
    }

    @Test
    void aStreamsBatchesGoUpTogetherAndAreLoggedInTheirOrder() {
        Client.Writer writer = story.open("backfill");
        var first = story.hold(uploading(".pack"));
        var appends = new ArrayList<CompletableFuture<?>>(List.of(writer.append(LARGE)));
        story.untilHit(first);
        first.stopMatching();
        appends.addAll(List.of(writer.append(LARGE), writer.append(1), writer.append(LARGE)));

        story.until(() -> story.count(Count.LARGE_BATCHES) == 2);
        assertThat(story.rows()).isZero();
        first.lift();
        appends.forEach(story::await);

        assertThat(story.rows()).isEqualTo(3 * LARGE + 1);
        assertThat(story.count(Count.LARGE_BATCHES)).as("none was sent again").isEqualTo(3);
    }

    @Test
    void oneThatIsSentAgainJoinsTheCopyThatIsStillGoingUp() {
        Client.Writer writer = story.open("backfill");
        var upload = story.hold(uploading(".pack"));
        var large = writer.append(LARGE);
        story.untilHit(upload);

        story.cluster.network().cut(story.client.host().name(), story.owner().address());
        story.cluster.network().cut(story.owner().address(), story.client.host().name());
        story.cluster.network().forgetConnectionsOf(story.client.host());
        story.pass(20);
        story.cluster.network().heal();
        story.pass(5);
        upload.lift();
        story.await(large);
        story.pass(5);

        assertThat(story.count(Count.APPENDS)).as("copies that were answered").isGreaterThan(1);
        assertThat(story.count(Count.LARGE_BATCHES)).as("copies that went up").isEqualTo(1);
        assertThat(story.rows()).isEqualTo(LARGE);
    }

    @Test
    void oneWhoseOwnerIsReplacedBeforeItIsNamedIsStoredOnceAndLeavesNoOrphan() {
        Client.Writer writer = story.open("backfill");
        var naming = story.hold(story.logging(LogRecord.Uploaded.class));
        var large = writer.append(LARGE);
        story.untilHit(naming);
        naming.stopMatching();

        Machine old = story.freezeOwner();
        story.await(large);
        naming.lift();
        old.wake();
        story.checkpoint();
        story.cleanUp();

        assertThat(story.rowsInBase()).isEqualTo(LARGE);
    }
}
