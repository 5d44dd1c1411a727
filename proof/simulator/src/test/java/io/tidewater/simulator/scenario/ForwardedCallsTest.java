package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.wire.Call;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.simulator.cluster.Machine;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A node's own calls share its router with those that it forwards, and a request waits for its slowest call. */
class ForwardedCallsTest {
    @AutoClose
    final Story story = new Story(Story.hasty(), 2);

    @Test
    void schemaChangeDoesNotWaitForAForwardedCallThatWaitsForIt() {
        assertBothEnd(story.client.addColumn(ORDERS), LogRecord.Install.class, new Call.DescribeTable(ORDERS));
    }

    @Test
    void dropDoesNotWaitForAForwardedCallThatWaitsForIt() {
        var again = new Call.DropTable(ORDERS, story.tablet(0).definition().id());
        assertBothEnd(story.client.drop(ORDERS), LogRecord.Remove.class, again);
    }

    /** The home's call to the other tablet and the forwarded call time out together, and so are sent again together. */
    private void assertBothEnd(CompletableFuture<?> change, Class<? extends LogRecord> carried, Call.Routed<?> call) {
        Machine owner = story.owner();
        story.peersOf(owner).forEach(Machine::kill);
        var slow = story.hold(story.logging(carried));
        story.untilHit(slow);
        var forwarded = owner.forwarder().call(call);
        story.pass(12);

        slow.lift();

        assertThat(story.world.runUntil(() -> change.isDone() && forwarded.isDone(), Duration.ofSeconds(5)))
                .isTrue();
    }
}
