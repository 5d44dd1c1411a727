package io.tidewater.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.Limits;
import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.cluster.Route;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.client.fake.FakeClock;
import io.tidewater.client.fake.FakeNodes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RouterTest {
    private static final TableName CLICKS = TableName.parse("web.clicks");

    private final FakeClock clock = new FakeClock(1);
    private final FakeNodes nodes = new FakeNodes();
    private final Router router =
            new Router(List.of("a"), nodes, clock, RouterOptions.defaults().withAppendLinger(Duration.ofMillis(2)));

    private static Call.Append append(long offset, int bytes) {
        return append("job", offset, bytes);
    }

    private static Call.Append append(String stream, long offset, int bytes) {
        return new Call.Append(CLICKS, "t1", 0, stream, 1, offset, offset, 0, null, RowFormat.NATIVE, new byte[bytes]);
    }

    private void run(long millis) {
        clock.runFor(Duration.ofMillis(millis));
    }

    @Test
    void appendsAMillisecondApartShareARequest() {
        router.call(append(0, 10));
        run(1);
        router.call(append(1, 10));
        run(5);

        assertThat(nodes.requests)
                .singleElement()
                .satisfies(request -> assertThat(request.calls()).hasSize(2));
    }

    @Test
    void longPollsTravelApartFromQuickCallsAndRequestsAreBounded() {
        router.call(new Call.Watch(CLICKS, "t1", 0, List.of(1L), 10_000));
        for (int i = 0; i < 3; i++) {
            router.call(append("job-" + i, 0, Requests.MAX_ROW_BYTES / 2));
        }
        run(5);

        assertThat(nodes.requests).extracting(request -> request.calls().size()).containsExactly(2, 1, 1);
        assertThat(nodes.last().calls().get(0)).isInstanceOf(Call.Watch.class);
    }

    @Test
    void oneStreamsBacklogSharesARequestUpToTheSizeOfTheLargestBatch() {
        for (int i = 0; i < 5; i++) {
            router.call(append(i, Limits.MAX_BATCH_BYTES / 4));
        }
        run(5);

        assertThat(nodes.requests).extracting(request -> request.calls().size()).containsExactly(4, 1);
    }

    @Test
    void aDeadOwnerGetsFewRetriesHoweverManyCallsWaitAndItsHeirGetsThemInOrder() {
        List<Call<?>> made = new ArrayList<>();
        for (int i = 0; i < 300; i++) {
            Call.Append call = append(i, 10);
            made.add(call);
            router.call(call);
            run(10);
            nodes.last().response().completeExceptionally(new Transport.ConnectionRefused("a"));
        }
        assertThat(nodes.requests).hasSizeLessThan(10);

        nodes.polls.get(0).answer(FakeNodes.allOn("b"));
        run(0);

        assertThat(nodes.polls).extracting(FakeNodes.Request::address).containsExactly("b");
        assertThat(nodes.last().address()).isEqualTo("b");
        assertThat(nodes.last().calls()).isEqualTo(made);
    }

    @Test
    void silenceRaisesNoDoubtWhileAnswersAreSlowButDoesOnceTheyAreQuickAgain() {
        router.call(append(0, 10));
        run(2_000);
        nodes.last().answer(new Reply.Appended(1));
        nodes.polls.forEach(poll -> poll.answer(FakeNodes.allOn("a")));
        run(0);
        nodes.polls.clear();

        router.call(append(1, 10));
        run(2_000);
        assertThat(nodes.polls).isEmpty();

        nodes.last().answer(new Reply.Appended(2));
        run(20_000);
        router.call(append(2, 10));
        run(710);
        assertThat(nodes.polls).hasSize(1);
    }

    @Test
    void aPollListsOnlyTheRoutesInUseAndIsReplacedWhenAnotherComesIntoDoubt() {
        long width = HashSpace.SIZE / 64;
        List<Route> routes = LongStream.range(0, 64)
                .mapToObj(i -> new Route("s" + i, i * width, (i + 1) * width, "a"))
                .toList();
        var many = new FakeNodes(new Reply.Routes(routes, List.of("a", "b")));
        var job = new Router(List.of("a"), many, clock);

        job.call(new Call.SplitShard(3 * width, "s3"));
        run(710);
        job.call(new Call.SplitShard(9 * width, "s9"));
        run(710);

        assertThat(many.polls)
                .extracting(poll -> ((Call.GetRoutes) poll.calls().get(0)).doubted())
                .containsExactly(List.of(routes.get(3)), List.of(routes.get(3), routes.get(9)));
        assertThat(many.polls.get(0).response()).isCancelled();
    }

    @Test
    void aRequestIsAbortedOnlyWhenAllItsCallsAreCancelled() {
        var first = router.call(append(0, 10));
        var second = router.call(append(1, 10));
        run(5);

        first.cancel(false);
        run(0);
        assertThat(nodes.last().response()).isNotDone();
        second.cancel(false);
        run(0);

        assertThat(nodes.last().response()).isCancelled();
        run(1_000);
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
