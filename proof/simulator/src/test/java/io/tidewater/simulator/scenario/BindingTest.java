package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.cluster.Machine;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A connection's binding remembers its tablet, and outlasts it. */
class BindingTest {
    @AutoClose
    final Story story = new Story();

    @Test
    void aWriterThatSleptWhileItsShardLeftAndCameBackAppendsToThePresentState() {
        Client.Writer writer = story.open("job");
        story.await(writer.append(5));
        Machine first = story.freezeOwner();
        story.write(2);
        first.wake();
        story.pass(5);
        story.peersOf(first).forEach(peer -> story.await(peer.stop()));
        story.until(() -> first.equals(story.owner()));

        story.await(writer.append(5));

        story.checkpoint();
        assertThat(story.rowsInBase()).isEqualTo(12);
    }

    @Test
    void aWriterOfADroppedTableIsRefusedThoughAnotherHasItsName() {
        Client.Writer writer = story.open("job");
        story.await(writer.append(5));
        story.await(story.client.drop(ORDERS));
        story.await(story.client.createTable(ORDERS, 1));

        var refusal = writer.append(5).handle((_, thrown) -> TidewaterException.from(thrown));

        assertThat(story.await(refusal).code()).isEqualTo(ErrorCode.NO_SUCH_TABLE);
        assertThat(story.rows()).isZero();
    }
}
