package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.runtime.Counters.Count;
import io.tidewater.simulator.cluster.Client;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Where a checkpoint's seal falls among appends that are not acknowledged yet. */
class SealOrderTest {
    @AutoClose
    final Story story = new Story();

    @Test
    void itFollowsRowsThatAreBeingStoredAndPassesThoseThatWait() {
        Client.Writer first = story.open("first");
        Client.Writer second = story.open("second");
        Client.Writer third = story.open("third");
        var storing = story.hold(story.logging(LogRecord.Append.class));
        var sent = first.append(3);
        story.untilHit(storing);
        var sentBeside = second.append(2);
        story.pass(1);
        var waiting = third.append(4);
        story.pass(1);
        var checkpoint = story.newClient().checkpoint(Story.ORDERS);
        story.until(() -> story.count(Count.SEALS) > 0);
        assertThat(story.count(Count.PASSES_QUEUED)).isZero();

        storing.lift();
        story.await(checkpoint);
        story.await(sent);
        story.await(sentBeside);
        story.await(waiting);
        assertThat(story.rowsInBase()).isEqualTo(5);
        assertThat(story.rows()).isEqualTo(9);
        assertThat(story.count(Count.PASSES_FAILED)).isZero();
    }
}
