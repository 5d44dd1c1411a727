package io.tidewater.client.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.frame.Frame;
import io.tidewater.api.frame.Pipe;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.client.fake.FakeClock;
import io.tidewater.client.routing.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A cluster of one node, so that nobody is left to ask when another process takes its address. */
class LineageTest implements Pipe {
    private final FakeClock clock = new FakeClock(1);
    private final List<Frame> sent = new ArrayList<>();
    private final List<Dialer.Receiver> connections = new ArrayList<>();
    private final Links links = new Links(
            (address, receiver) -> {
                connections.add(receiver);
                return this;
            },
            clock);

    @Test
    void anotherClusterAtTheAddressGetsNoCall() {
        callThenDie(routes("ours", "first"));

        assertThat(callThenDie(routes("theirs", "second")))
                .failsWithin(Duration.ZERO)
                .withThrowableThat()
                .withMessageContaining("another cluster");
        assertThat(sent).isEmpty();
        assertThat(links.runAt("a")).isEqualTo("first");
    }

    @Test
    void theSameClusterIsFollowedThroughARestartAndARollBack() {
        callThenDie(routes("ours", "first"));

        callThenDie(routes("ours", "second"));
        assertThat(sent).singleElement().isInstanceOf(Frame.Request.class);
        assertThat(links.runAt("a")).isEqualTo("second");

        callThenDie(new Reply.Routes(List.of(), List.of("a")));
        assertThat(sent).singleElement().isInstanceOf(Frame.Request.class);
    }

    private static Reply.Routes routes(String cluster, String run) {
        return new Reply.Routes(List.of(), List.of("a"), List.of(run), cluster);
    }

    private CompletableFuture<List<Reply>> callThenDie(Reply.Routes greeting) {
        sent.clear();
        var call = links.send("a", List.of(new Call.GetStatus()));
        clock.runFor(Duration.ofMillis(1));
        Dialer.Receiver connection = connections.get(connections.size() - 1);
        connection.receive(new Frame.Hello("a", 0, greeting));
        clock.runFor(Duration.ofMillis(1));
        connection.closed(new Transport.ConnectionRefused("a"));
        return call;
    }

    @Override
    public void write(Frame frame) {
        sent.add(frame);
    }

    @Override
    public void flush() {}

    @Override
    public void close() {}
}
