package io.tidewater.client.routing;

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
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A job that writes to the eight tablets of a table, each of which has an owner of its own. */
class BundlesTest {
    private static final TableName CLICKS = TableName.parse("web.clicks");
    private static final int SHARDS = 8;
    private static final Reply STORED = new Reply.Appended(1);

    private final FakeClock clock = new FakeClock(1);
    private final FakeNodes nodes = new FakeNodes(routes(UnaryOperator.identity()));
    private final Router router = new Router(List.of("a"), nodes, clock);

    BundlesTest() {
        router.call(new Call.DescribeTable(CLICKS));
        run(0);
        nodes.last().answer(Reply.Failure.of(ErrorCode.NO_SUCH_TABLE, "only the routes are wanted"));
        run(0);
    }

    @Test
    void smallAppendsToManyOwnersGoToTheSameOneOfThemEachTime() {
        var outcomes = flush(5, 100);
        var first = onlyRequest();
        assertThat(first.calls()).filteredOn(Call.Forward.class::isInstance).hasSize(4);
        assertThat(first.calls())
                .filteredOn(Call.Append.class::isInstance)
                .singleElement()
                .matches(call -> ownerOf((Call.Append) call).equals(first.address()));

        first.response().complete(Collections.nCopies(5, STORED));
        run(1_000);
        assertThat(outcomes).allSatisfy(outcome -> assertThat(outcome).isCompleted());
        flush(5, 100);
        assertThat(onlyRequest().address()).isEqualTo(first.address());
    }

    @Test
    void fewOwnersOrLargeBatchesOrQuickFlushesGoStraightToTheirOwners() {
        flush(3, 100);
        assertStraight(3);
        run(300);
        flush(5, 100_000);
        assertStraight(5);
        run(50);
        flush(5, 100);
        assertStraight(5);
    }

    @Test
    void aRefusedAppendGoesStraightToItsOwnerAndTheOthersAreDone() {
        var outcomes = flush(5, 100);
        var bundle = onlyRequest();
        int refused = bundle.calls().get(0) instanceof Call.Forward ? 0 : 1;
        List<Reply> replies = new ArrayList<>(Collections.nCopies(5, STORED));
        replies.set(refused, Reply.Failure.of(ErrorCode.BUSY, "full"));
        nodes.requests.clear();
        bundle.response().complete(replies);
        run(199);
        assertThat(nodes.requests).isEmpty();
        run(300);

        assertStraight(1);
        assertThat(outcomes).filteredOn(outcome -> !outcome.isDone()).containsExactly(outcomes.get(refused));
    }

    @Test
    void aBundleThatIsHeldUpGoesApart() {
        flush(5, 100);
        var bundle = onlyRequest();
        nodes.requests.clear();
        run(3_000);

        assertThat(bundle.response()).isCancelled();
        assertStraight(5);
    }

    @Test
    void aBundleStaysWhenAnotherShardMovesAndLeavesWhenItsOwnDoes() {
        flush(5, 100);
        var bundle = onlyRequest();
        nodes.requests.clear();
        run(750);
        nodes.polls.get(0).answer(routes(owner -> owner.equals(bundle.address()) ? owner : "new-" + owner));
        run(50);
        assertThat(nodes.requests).isEmpty();

        nodes.polls.get(nodes.polls.size() - 1).answer(routes(owner -> "new-" + owner));
        run(0);
        assertThat(bundle.response()).isCancelled();
        assertThat(onlyRequest().address()).isEqualTo("new-" + bundle.address());
        assertThat(onlyRequest().calls()).hasSize(5);
    }

    @Test
    void whenTheChosenOwnerIsDeadTheOtherAppendsDoNotWaitForIt() {
        flush(5, 100);
        var bundle = onlyRequest();
        nodes.requests.clear();
        bundle.response().completeExceptionally(new Transport.ConnectionRefused(bundle.address()));
        run(0);

        assertThat(onlyRequest().address()).isNotEqualTo(bundle.address());
        assertThat(onlyRequest().calls()).hasSize(4);
    }

    private List<CompletableFuture<Reply.Appended>> flush(int tablets, int bytes) {
        nodes.requests.clear();
        var outcomes = IntStream.range(0, tablets)
                .mapToObj(tablet -> router.call(new Call.Append(
                        CLICKS, "t1", tablet, "job-" + tablet, 1, 0, 1, 0, null, RowFormat.NATIVE, new byte[bytes])))
                .toList();
        run(0);
        return outcomes;
    }

    private FakeNodes.Request onlyRequest() {
        assertThat(nodes.requests).hasSize(1);
        return nodes.last();
    }

    private void assertStraight(int requests) {
        assertThat(nodes.requests)
                .hasSize(requests)
                .allSatisfy(request -> assertThat(request.calls())
                        .singleElement()
                        .isInstanceOfSatisfying(
                                Call.Append.class,
                                append -> assertThat(ownerOf(append)).isEqualTo(request.address())));
    }

    private static String ownerOf(Call.Append append) {
        return "node-" + append.position() / (HashSpace.SIZE / SHARDS);
    }

    private static Reply.Routes routes(UnaryOperator<String> rename) {
        long width = HashSpace.SIZE / SHARDS;
        List<Route> routes = IntStream.range(0, SHARDS)
                .mapToObj(i -> new Route("s" + i, i * width, (i + 1) * width, rename.apply("node-" + i)))
                .toList();
        return new Reply.Routes(routes, routes.stream().map(Route::address).toList());
    }

    private void run(long millis) {
        clock.runFor(Duration.ofMillis(millis));
    }
}
