package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.wire.Call;
import io.tidewater.simulator.cluster.Machine;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** In a burst pings come late, so a node may send its calls through a third just as that one freezes. */
class FrozenRelayTest {
    @AutoClose
    final Story story = new Story();

    @Test
    void aCallDoesNotWaitForTheConnectionToAFrozenGoBetweenToTimeOut() {
        Machine owner = story.owner();
        Machine sender = story.peersOf(owner).getFirst();
        Machine between = story.peersOf(owner).getLast();
        story.cluster.network().cut(owner.address(), sender.address());
        story.world.runFor(Duration.ofMillis(600));
        story.await(sender.forwarder().call(new Call.DescribeTable(Story.ORDERS)));

        between.pause();
        var described = sender.forwarder().call(new Call.DescribeTable(Story.ORDERS));
        story.world.runFor(Duration.ofMillis(100));
        story.cluster.network().heal(owner.address(), sender.address());
        story.pass(1);

        assertThat(described).isCompleted();
    }
}
