package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.frame.Frame;
import io.tidewater.api.frame.Pipe;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.core.connection.Budget;
import io.tidewater.core.connection.RouteFeed;
import io.tidewater.core.connection.Session;
import io.tidewater.core.connection.Sessions;
import io.tidewater.simulator.world.Host;
import io.tidewater.simulator.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The writes that a node makes to a socket for appends that came together. */
class AcknowledgementsTest implements Pipe {
    private final World world = new World(1, null);
    private final Host node = new Host(world, "node");
    private final Budget budget = new Budget(1 << 20, 100);
    private final List<String> writes = new ArrayList<>();
    private final List<String> unflushed = new ArrayList<>();

    @Test
    void theyShareOneWrite() {
        sendAppendsThatTake(40, 180, 90);

        pass(170);
        assertThat(writes).isEmpty();
        pass(2_000);
        assertThat(writes).containsExactly("40 90 180");
        assertThat(budget.bytes()).isZero();
    }

    @Test
    void aSlowOneHoldsTheOthersBrieflyAndThenHasKeepAlives() {
        sendAppendsThatTake(40, 1_100, 280);

        pass(260);
        assertThat(writes).containsExactly("40");
        pass(30);
        assertThat(writes).containsExactly("40", "280");
        pass(2_000);
        assertThat(writes).containsExactly("40", "280", "alive", "alive", "1100");
    }

    private void pass(int millis) {
        world.runFor(Duration.ofMillis(millis));
    }

    /** Each has its time as its id and its offset. */
    private void sendAppendsThatTake(int... millis) {
        var sessions = new Sessions(new Sessions.Port("node", new RouteFeed(), budget, budget, node, 1 << 10), node);
        Session session = sessions.open(this, this::answer, false);
        writes.clear();
        session.beginRead();
        session.receive(new Frame.Bind(
                0, new Call.Append(Story.ORDERS, "id", 0, "job", 1, 0, 0, 0, null, RowFormat.NATIVE, new byte[0])));
        for (int each : millis) {
            session.receive(new Frame.Append(each, 0, each, 1, null, new byte[10]));
        }
        session.endRead(false);
    }

    private CompletableFuture<Reply> answer(Call<?> call) {
        return node.sleep(Duration.ofMillis(((Call.Append) call).offset())).thenApply(_ -> new Reply.Appended(0));
    }

    @Override
    public void write(Frame frame) {
        unflushed.add(frame instanceof Frame.Answer answer ? String.valueOf(answer.id()) : "alive");
    }

    @Override
    public void flush() {
        writes.add(String.join(" ", unflushed));
        unflushed.clear();
    }

    @Override
    public void close() {}
}
