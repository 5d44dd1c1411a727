package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.Counters.Count;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.cluster.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** One append that a node takes to its owner for a sender who sends it only once. */
class ForwardTest {
    @AutoClose
    final Story story = new Story();

    private final Machine owner = story.owner();
    private final Machine carrier = story.cluster.machines().stream()
            .filter(machine -> !machine.equals(owner))
            .findFirst()
            .orElseThrow();

    @Test
    void itFollowsTheShardToItsHeir() {
        Call.Append append = interceptedAppend();
        owner.pause();

        assertThat(story.await(forward(append))).isEqualTo(new Reply.Appended(5));
        assertThat(story.rows()).isEqualTo(5);
    }

    @Test
    void aStoredBatchIsNotReportedAsFencedWhenItsSecondCopyIs() {
        Call.Append append = interceptedAppend();
        story.cluster.network().cut(owner.address(), carrier.address());
        CompletableFuture<Reply> outcome = forward(append);
        story.until(() -> story.count(Count.ROWS) == 5);
        carrier.pause();
        story.await(story.newClient().open(ORDERS, "job"));
        owner.kill();
        carrier.wake();

        assertThat(story.await(outcome))
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.UNAVAILABLE));
        assertThat(story.rows()).isEqualTo(5);
    }

    private CompletableFuture<Reply> forward(Call.Append append) {
        return story.ask(carrier, new Call.Forward(append));
    }

    /** A writer's first batch, of five rows, which the writer itself never gets through. */
    private Call.Append interceptedAppend() {
        Client.Writer writer = story.open("job");
        List<Call<?>> seen = new ArrayList<>();
        story.cluster
                .network()
                .hold(request -> request.sender().equals(story.client.host()) && seen.addAll(request.calls()));
        var _ = writer.append(5);
        story.until(() -> !seen.isEmpty());
        return (Call.Append) seen.getFirst();
    }
}
