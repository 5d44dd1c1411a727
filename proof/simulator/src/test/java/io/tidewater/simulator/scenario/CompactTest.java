package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static io.tidewater.simulator.scenario.Story.uploading;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.client.checkpoint.Checkpoints;
import io.tidewater.core.runtime.Counters.Count;
import io.tidewater.simulator.lake.ToyLake;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** {@code compact} joins a table's files, unless it is the second step of a checkpoint. */
class CompactTest {
    @AutoClose
    private final Story story = new Story(Story.hasty(), 2);

    private final Checkpoints checkpoints = new Checkpoints(story.client.router(), story.client.host());

    @Test
    void aWaitingCallerOutlivesTheOwner() {
        story.writeTo(0, 2);
        story.writeTo(1, 2);
        var round = story.hold(uploading("all" + ToyLake.DATA_SUFFIX));
        var compacted = checkpoints.compactFully(ORDERS);
        story.untilHit(round);
        story.pass(25);
        assertThat(compacted).isNotDone();

        story.restartOwner();
        round.lift();
        story.await(compacted);

        assertThat(story.count(Count.REWRITES)).isOne();
        assertThat(story.rowsInBase()).isEqualTo(4);
    }

    @Test
    void aRepeatFindsNothingToDo() {
        story.write(2);
        story.checkpoint();
        for (int repeat = 0; repeat < 3; repeat++) {
            story.await(checkpoints.compact(ORDERS));
            story.pass(10);
        }

        assertThat(story.count(Count.REWRITES)).isOne();
    }

    @Test
    void aCheckpointInThreeStepsPaysForNoRound() {
        story.writeTo(1, 2);
        story.checkpoint();
        story.writeTo(0, 2);
        var ticket = story.await(checkpoints.seal(ORDERS));
        story.await(checkpoints.compact(ORDERS));
        story.await(checkpoints.finish(ticket));
        story.pass(10);

        assertThat(story.count(Count.REWRITES)).isZero();
    }

    @Test
    void anEmptyTableIsCompactAlready() {
        story.await(checkpoints.compactFully(ORDERS));

        assertThat(story.count(Count.REWRITES)).isZero();
    }
}
