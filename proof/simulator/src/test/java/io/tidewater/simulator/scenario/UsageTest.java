package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.table.NamespaceUsage;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.format.UsageDay;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.world.Fate;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the nodes say that a namespace has used. */
class UsageTest {
    private final Story story = new Story();

    @BeforeEach
    void keepUsage() {
        story.cluster.machines().forEach(Machine::keepUsage);
    }

    @Test
    void rowsCountOnceThoughAStandbyAndANewOwnerApplyThemToo() {
        story.write(5);
        story.checkpoint();
        story.write(2);
        story.pass(61);

        story.restartOwner();
        story.write(1);

        assertThat(usage(1))
                .extracting(NamespaceUsage::rowsWritten, NamespaceUsage::rowsHeld)
                .containsExactly(8L, 8L);
    }

    @Test
    void figuresThatTheStoreRefusedAreStoredLater() {
        var outage = story.when(request -> request.puts() && request.key().startsWith(UsageDay.FOLDER), Fate.HELD);
        story.write(5);
        story.pass(130);
        outage.lift();
        story.pass(130);

        story.restartOwner();

        assertThat(usage(1).rowsWritten()).isEqualTo(5);
    }

    @Test
    void eachDayHasItsOwnFigures() {
        story.write(5);
        story.cluster.machines().forEach(machine -> machine.setClockError(Duration.ofDays(1)));
        story.pass(61);
        story.write(2);

        assertThat(usage(1).rowsWritten()).isEqualTo(2);
        assertThat(usage(2).rowsWritten()).isEqualTo(7);
    }

    private NamespaceUsage usage(int days) {
        story.pass(5);
        var reply = (Reply.Usage) story.await(story.ask(story.owner(), new Call.Usage(List.of("shop"), days)));
        assertThat(reply.unanswered()).isEmpty();
        return reply.namespaces().getFirst();
    }
}
