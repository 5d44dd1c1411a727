package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.reading;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.wire.Call;
import io.tidewater.core.format.Keys;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.world.Fate;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A planned move keeps writers waiting only for the end of the log to be read. */
class HandOverTest {
    @AutoClose
    private final Story story = new Story(Story.hasty().standby(false), 1);

    private final Client.Writer writer = story.open("job");

    @BeforeEach
    void awaitASnapshot() {
        story.await(writer.append(5));
        story.pass(15);
    }

    @Test
    void theOwnerServesWhileItsSuccessorReadsAndThoseRowsAreKept() {
        Machine owner = story.owner();
        var snapshot = story.hold(reading(Keys.snapshotsOf(story.state().shard())));
        CompletableFuture<Void> stopped = owner.stop();
        story.untilHit(snapshot);

        var written = writer.append(5);
        story.pass(1);
        assertThat(written).isCompleted();
        assertThat(story.owner()).isEqualTo(owner);

        snapshot.lift();
        story.await(stopped);
        story.await(writer.append(5));
        assertThat(story.rows()).isEqualTo(15);
    }

    @Test
    void aSnapshotThatTheSuccessorHasPassedDoesNotMakeItReadAgain() {
        Machine owner = story.owner();
        String snapshots = Keys.snapshotsOf(story.state().shard());
        var saving = story.hold(request -> request.puts() && request.key().startsWith(snapshots));
        story.await(writer.append(5));
        story.untilHit(saving);
        story.await(writer.append(5));
        var prepare = new Call.PrepareShard(story.state().shard().name());
        story.peersOf(owner).forEach(peer -> story.await(story.ask(peer, prepare)));

        // The next snapshot would lie beyond what they have read.
        saving.stopMatching();
        story.hold(request -> request.puts() && request.key().startsWith(snapshots));
        saving.lift();
        story.pass(1);
        var rereading = story.when(reading(snapshots), Fate.SUCCEEDS);
        owner.kill();

        story.await(writer.append(5));
        assertThat(rereading.hits()).isZero();
        assertThat(story.rows()).isEqualTo(20);
    }

    @Test
    void aSuccessorThatNeverGetsReadyKeepsNobodyFromStopping() {
        var snapshot = story.hold(reading(Keys.snapshotsOf(story.state().shard())));
        CompletableFuture<Void> stopped = story.owner().stop();
        story.pass(5);
        assertThat(stopped).isCompleted();

        snapshot.lift();
        assertThat(story.rows()).isEqualTo(5);
    }
}
