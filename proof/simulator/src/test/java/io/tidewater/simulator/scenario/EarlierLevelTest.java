package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.transaction.Part;
import io.tidewater.core.format.ClusterFile;
import io.tidewater.core.format.Envelope;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.Levels;
import io.tidewater.simulator.check.Batch;
import io.tidewater.simulator.cluster.Holder;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.world.Fate;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Until the level rises, the last release must be able to read all that is stored. */
class EarlierLevelTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 3, 20})
    void anEmptyOrSmallOrStagedCommitLeavesNothingNewer(int rows) {
        try (var story = Story.atLevel(Levels.LOWEST, Story.hasty(), 1)) {
            story.await(story.await(Holder.open(story.cluster, story.client, Story.ORDERS, "job"))
                    .commit(rows));
            story.cleanUp();

            assertThat(story.cluster.store().objects().entrySet())
                    .filteredOn(object -> object.getKey().matches(".*/(log|snapshots)/.*"))
                    .map(object -> Envelope.versionAt(ByteBuffer.wrap(object.getValue())))
                    .isNotEmpty()
                    .allMatch(version -> version <= Levels.LOWEST);
        }
    }

    /** A node asks for the level once in each failure timeout, and sees at once that a killed node has gone. */
    @Test
    void aNodeThatHasNotHeardOfTheRiseCommitsWhatAnotherStagedAfterIt() {
        try (var story =
                Story.atLevel(Levels.LOWEST, Story.hasty().shards(1).failureTimeout(Duration.ofSeconds(20)), 1)) {
            story.cluster.machines().forEach(machine -> upgrade(story, machine));
            story.write(1);
            Machine owner = story.owner();
            story.pass(10);
            story.peersOf(owner).forEach(machine -> upgrade(story, machine));
            ClusterFile before =
                    ClusterFile.read(story.cluster.store().objects().get(Keys.CLUSTER));
            story.cluster.store().seenByCommands().put(Keys.CLUSTER, Envelope.CLUSTER.write(before.at(Levels.NEWEST)));
            story.untilHit(story.when(
                    Story.sentBy(owner).and(request -> request.key().equals(Keys.CLUSTER)), Fate.SUCCEEDS));

            Holder job = story.await(Holder.open(story.cluster, story.client, Story.ORDERS, "job"));
            Batch rows = job.prepare(20);
            Part part = story.await(job.stage(story.client, rows, 0, 20));
            assertThat(story.tablet(0).staged().batches()).allMatch(batch -> batch.digest() != null);
            owner.kill();

            story.await(job.commit(rows, List.of(part)));
            assertThat(story.rows()).isEqualTo(21);
        }
    }

    private static void upgrade(Story story, Machine machine) {
        story.await(machine.stop());
        machine.install(Levels.NEWEST);
        machine.start();
        story.until(machine::hasMetPeers);
    }
}
