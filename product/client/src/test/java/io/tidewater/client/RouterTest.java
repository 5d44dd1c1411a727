package io.tidewater.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.cluster.Route;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.client.fake.FakeClock;
import io.tidewater.client.fake.FakeNodes;
import io.tidewater.protocol.routing.Router;
import io.tidewater.protocol.routing.RouterOptions;
import io.tidewater.protocol.routing.Transport;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RouterTest {
    private static final TableName CLICKS = TableName.parse("web.clicks");

    private final FakeClock clock = new FakeClock(1);
    private final FakeNodes nodes = new FakeNodes();
    private final Router router = new Router(
            List.of("a"),
            nodes,
            clock,
            RouterOptions.defaults().straightToOwners().withAppendLinger(Duration.ofMillis(2)));

    private static Call.Append append(long offset) {
        return new Call.Append(CLICKS, "t1", 0, "job", 1, offset, offset, 0, null, RowFormat.NATIVE, new byte[10]);
    }

    private void run(long millis) {
        clock.runFor(Duration.ofMillis(millis));
    }

    @Test
    void aDeadOwnerGetsFewRetriesHoweverManyCallsWaitAndItsStandbyGetsThemInOrder() {

        int connections = 0;
        for (int i = 0; i < 300; i++) {

            router.call(append(i));
            run(10);
            connections += nodes.requests.isEmpty() ? 0 : 1;
            nodes.requests.forEach(
                    request -> request.response().completeExceptionally(new Transport.ConnectionRefused("a")));
            nodes.requests.clear();
        }
        assertThat(connections).isLessThan(10);

        router.learn(FakeNodes.allOn("b"));
        run(0);

        assertThat(nodes.requests)
                .allMatch(request -> request.address().equals("b"))
                .extracting(request -> ((Call.Append) request.calls().get(0)).offset())
                .isEqualTo(LongStream.range(0, 300).boxed().toList());
    }

    @Test
    void aStandbyThatHasYetToNoticeTheDeathDoesNotSendCallsBackToTheFrozenOwner() {
        Transport withAFrozen =
                (address, calls) -> address.equals("a") ? new CompletableFuture<>() : nodes.send(address, calls);
        var told = new Router(
                List.of("a"), withAFrozen, clock, RouterOptions.defaults().straightToOwners());
        told.learn(FakeNodes.allOn("a"));
        var appended = told.call(append(0));
        run(5);
        told.learn(new Reply.Routes(FakeNodes.allOn("b").routes(), List.of("b"), List.of("b1"), "ours"));
        run(0);

        nodes.last().answer(new Reply.Failure(ErrorCode.MOVED, "at a", 0L, new Route("all", 0, HashSpace.SIZE, "a")));
        run(100);
        nodes.last().answer(new Reply.Appended(1));
        run(0);

        assertThat(appended).isCompleted();
    }

    @Test
    void aCallThatIsCancelledIsAbandonedAlone() {
        var first = router.call(append(0));
        var second = router.call(append(1));
        run(5);

        first.cancel(false);
        run(0);
        assertThat(nodes.requests)
                .extracting(request -> request.response().isCancelled())
                .containsExactly(true, false);

        second.cancel(false);
        run(5_000);
        assertThat(clock.idle()).isTrue();
    }

    @Test
    void aHintAboutHalfAShardLeavesTheOtherHalfWhereItWas() {
        long half = HashSpace.SIZE / 2;
        router.call(new Call.ListTables(half, null, null, null, 1));
        run(0);
        nodes.last()
                .answer(new Reply.Failure(ErrorCode.MOVED, "split", 0L, new Route("upper", half, HashSpace.SIZE, "b")));
        run(0);
        router.call(new Call.ListTables(half - 1, null, null, null, 1));
        run(0);

        assertThat(nodes.requests).extracting(FakeNodes.Request::address).containsExactly("a", "b", "a");
    }

    @Test
    void closingFailsCallsUnderWayAndLaterOnes() {
        var underWay = router.call(new Call.DescribeTable(CLICKS));
        var status = router.ask(new Call.GetStatus());
        run(0);

        router.close();
        var later = router.call(new Call.DescribeTable(CLICKS));
        run(0);

        assertThat(List.of(underWay, status, later)).allMatch(future -> future.isCompletedExceptionally());
        assertThat(nodes.requests)
                .hasSize(2)
                .allMatch(request -> request.response().isCancelled());
    }
}
