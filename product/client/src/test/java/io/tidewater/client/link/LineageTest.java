package io.tidewater.client.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.client.fake.FakeClock;
import io.tidewater.protocol.frame.Frame;
import io.tidewater.protocol.frame.Pipe;
import io.tidewater.protocol.routing.Router;
import io.tidewater.protocol.routing.RouterOptions;
import io.tidewater.protocol.routing.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A cluster of one node, so that nobody is left to ask when another process takes its address. */
class LineageTest implements Pipe {
    private static final Reply.Routes TWO_NODES =
            new Reply.Routes(List.of(), List.of("a", "b"), List.of("a1", "b1"), "ours");
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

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
    void aCallFailsOnceOnlyAnotherClusterHasAnsweredForTheConnectTimeout() {
        var router =
                new Router(List.of("a"), links, clock, RouterOptions.defaults().withConnectTimeout(TIMEOUT));
        callThenDie(routes("ours", "first"));

        var call = router.ask(new Call.GetStatus());
        greetFor(TIMEOUT.minusSeconds(1), routes("theirs", "second"));
        assertThat(call).isNotDone();
        greetFor(Duration.ofSeconds(2), routes("theirs", "second"));

        assertThat(call).failsWithin(Duration.ZERO).withThrowableThat().withMessageContaining("another cluster");
    }

    @Test
    void butNotIfItsOwnHasAnsweredMeanwhile() {
        var router =
                new Router(List.of("a"), links, clock, RouterOptions.defaults().withConnectTimeout(TIMEOUT));
        callThenDie(routes("ours", "first"));

        var call = router.ask(new Call.GetStatus());
        greetFor(Duration.ofSeconds(1), routes("theirs", "second"));
        greetFor(TIMEOUT.multipliedBy(2), routes("ours", "third"));

        assertThat(call).isNotDone();
    }

    @Test
    void aTokenThatOneAddressRefusesIsInDoubtOnlyAfterHalfAMinute() {
        callThenDie(TWO_NODES);
        for (int i = 0; i < 15; i++) {
            assertThat(codeWhenTurnedAwayBy("a")).isEqualTo(ErrorCode.UNAVAILABLE);
            clock.runFor(Duration.ofSeconds(2));
        }

        assertThat(codeWhenTurnedAwayBy("a")).isEqualTo(ErrorCode.UNAUTHENTICATED);
        clock.runFor(Duration.ofMinutes(1));
        assertThat(codeWhenTurnedAwayBy("a")).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void oneThatEveryNodeRefusesIsWrongAtOnce() {
        callThenDie(TWO_NODES);

        codeWhenTurnedAwayBy("a");

        assertThat(codeWhenTurnedAwayBy("b")).isEqualTo(ErrorCode.UNAUTHENTICATED);
    }

    private ErrorCode codeWhenTurnedAwayBy(String address) {
        var call = links.send(address, List.of(new Call.GetStatus()));
        clock.runFor(Duration.ofMillis(1));
        connections.get(connections.size() - 1).closed(new TidewaterException(ErrorCode.UNAUTHENTICATED, "unknown"));
        clock.runFor(Duration.ofMillis(1));
        return call.handle((replies, thrown) -> TidewaterException.from(thrown).code())
                .join();
    }

    private void greetFor(Duration time, Reply.Routes greeting) {
        for (int step = 0; step < time.toMillis() / 100; step++) {
            clock.runFor(Duration.ofMillis(100));
            connections.get(connections.size() - 1).receive(new Frame.Hello("a", 0, greeting));
        }
    }

    @Test
    void theSameClusterIsFollowedThroughARestart() {
        callThenDie(routes("ours", "first"));

        callThenDie(routes("ours", "second"));
        assertThat(sent).singleElement().isInstanceOf(Frame.Request.class);
        assertThat(links.runAt("a")).isEqualTo("second");
    }

    @Test
    void nobodyIsAskedAboutAClusterWhoseNodesAllRefusedAndNowHaveNewRuns() {
        callThenDie(TWO_NODES);
        refuseAt("b");

        callThenDie(new Reply.Routes(List.of(), List.of("a", "b"), List.of("a2", "b2"), "ours"));

        assertThat(connections).hasSize(3);
        assertThat(links.runAt("b")).isEqualTo("b2");
    }

    @Test
    void aMemberThatHasNotRefusedIsAskedThoughTheGreetingNamesANewRunThere() {
        callThenDie(TWO_NODES);

        callThenDie(new Reply.Routes(List.of(), List.of("a", "b"), List.of("a2", "b2"), "ours"));

        assertThat(connections).hasSize(3);
        assertThat(sent).isEmpty();
    }

    @Test
    void aMemberThatRefusedIsAskedAboutAGreeterThatDoesNotListIt() {
        callThenDie(TWO_NODES);
        refuseAt("b");

        callThenDie(routes("ours", "a2"));

        assertThat(connections).hasSize(4);
        assertThat(sent).isEmpty();
    }

    private void refuseAt(String address) {
        var call = links.send(address, List.of(new Call.GetStatus()));
        clock.runFor(Duration.ofMillis(1));
        connections.get(connections.size() - 1).closed(new Transport.ConnectionRefused(address));
        assertThat(call).isCompletedExceptionally();
    }

    @Test
    void aNodeThatNamesNoRunsIsSentNothingAndTheCallSaysWhy() {
        var call = callThenDie(new Reply.Routes(List.of(), List.of("a"), null, null));

        assertThat(sent).isEmpty();
        assertThatThrownBy(call::join).hasMessageContaining("upgrade the nodes first");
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
