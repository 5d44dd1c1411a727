package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.runtime.Counters.Count;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.world.Hardware;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class FullLinkTest {
    private static final int WRITERS = 40;
    private static final int ROWS = 60;

    @AutoClose
    private final Story story = new Story(Story.hasty().packInterval(Duration.ofMinutes(10)), 1);

    @Test
    void onlyAFullLinkHasTheLogCompressedAndTheNextOwnerReplaysIt() {
        story.cluster.setHardware(new Hardware(4, 1, Long.MAX_VALUE, 100), 1000);
        story.cluster.machines().forEach(Machine::kill);
        story.cluster.machines().forEach(Machine::start);
        story.pass(10);
        List<Client.Writer> writers = IntStream.range(0, WRITERS)
                .mapToObj(i -> story.open("job-" + i))
                .toList();
        appendInTurn(writers);
        assertThat(story.count(Count.LOG_OBJECTS_ON_FULL_LINK)).isZero();

        story.owner().host().storeLink().narrowTo(5_000);
        appendInTurn(writers);
        assertThat(story.count(Count.LOG_OBJECTS_ON_FULL_LINK)).isPositive();

        story.restartOwner();
        assertThat(story.rows()).isEqualTo(2 * WRITERS * ROWS);
    }

    private void appendInTurn(List<Client.Writer> writers) {
        var appends = new ArrayList<CompletableFuture<?>>();
        for (Client.Writer writer : writers) {
            appends.add(writer.append(ROWS));
            story.world.runFor(Duration.ofMillis(20));
        }
        appends.forEach(story::await);
    }
}
