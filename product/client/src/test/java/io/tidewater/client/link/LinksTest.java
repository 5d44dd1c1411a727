package io.tidewater.client.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Deadlines;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.client.fake.FakeClock;
import io.tidewater.client.fake.FakeNodes;
import io.tidewater.protocol.frame.Frame;
import io.tidewater.protocol.frame.Pipe;
import io.tidewater.protocol.routing.Lanes;
import io.tidewater.protocol.routing.Transport;
import io.tidewater.protocol.routing.Transport.Health;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LinksTest {
    private static final int ALLOWANCE = 100;

    private final FakeClock clock = new FakeClock(1);
    private final List<Socket> sockets = new ArrayList<>();
    private final Links links = new Links(
            (address, receiver) -> {
                var socket = new Socket(receiver);
                sockets.add(socket);
                clock.execute(() -> socket.say(new Frame.Hello("a", ALLOWANCE, FakeNodes.allOn("a"))));
                return socket;
            },
            clock);

    private static final class Socket implements Pipe {
        final Dialer.Receiver receiver;
        final List<Frame> sent = new ArrayList<>();
        int flushed;

        Socket(Dialer.Receiver receiver) {
            this.receiver = receiver;
        }

        void say(Frame frame) {
            receiver.heard();
            receiver.receive(frame);
        }

        List<Integer> appendsSent() {
            return sent.stream()
                    .filter(Frame.Append.class::isInstance)
                    .map(frame -> ((Frame.Append) frame).id())
                    .toList();
        }

        @Override
        public void write(Frame frame) {
            sent.add(frame);
        }

        @Override
        public void flush() {
            flushed = sent.size();
        }

        @Override
        public void close() {}
    }

    @Test
    void aStreamKeepsItsOrderAcrossFormats() {
        append("job", ALLOWANCE + 1, RowFormat.NATIVE);
        append("job", 1, RowFormat.NATIVE_DOUBLES);
        List<Frame.Ask> asks = socket().sent.stream()
                .filter(Frame.Ask.class::isInstance)
                .map(Frame.Ask.class::cast)
                .toList();

        socket().say(new Frame.Go(asks.get(1).id()));
        socket().say(new Frame.Go(asks.get(0).id()));

        assertThat(socket().sent)
                .filteredOn(Frame.Append.class::isInstance)
                .extracting(frame -> ((Frame.Append) frame).stream())
                .containsExactly(0, 1);
    }

    @Test
    void aBusyRelayHoldsBatchesUntilTheirTimeOrAnyOtherFrame() {
        links.holdBatchesFor(() -> Duration.ofMillis(80));
        for (int few = 1; few < 16; few++) {
            append("job", 1);
            assertThat(socket().flushed)
                    .as("while few are under way")
                    .isEqualTo(socket().sent.size());
        }
        int before = socket().flushed;
        append("job", 1);
        clock.runFor(Duration.ofMillis(50));
        append("job", 1);
        clock.runFor(Duration.ofMillis(29));
        assertThat(socket().flushed).isEqualTo(before);
        clock.runFor(Duration.ofMillis(1));
        assertThat(socket().flushed).isEqualTo(before + 2);

        append("job", 1);
        links.send("a", List.of(new Call.GetStatus()));
        clock.runFor(Duration.ZERO);
        assertThat(socket().flushed).isEqualTo(before + 4);

        socket().say(new Frame.Allowance(1 << 20));
        append("job", 32 << 10);
        assertThat(socket().flushed).as("a full message").isEqualTo(before + 5);
    }

    @Test
    void aNodeThatAsksForPatienceIsLeftAloneForThatLong() {
        List<Transport.Health> health = new ArrayList<>();
        links.watch((address, now) -> health.add(now));
        append("job", 1);

        socket().say(new Frame.Patience(3000));
        clock.runFor(Duration.ofMillis(2900));
        assertThat(health).containsExactly(Transport.Health.UP);
        assertThat(socket().sent).noneMatch(Frame.Ping.class::isInstance);

        clock.runFor(Duration.ofMillis(400));
        assertThat(health).endsWith(Transport.Health.SILENT);
    }

    private CompletableFuture<List<Reply>> append(String stream, int bytes) {
        return append(stream, bytes, RowFormat.NATIVE);
    }

    private CompletableFuture<List<Reply>> append(String stream, int bytes, RowFormat format) {
        var table = TableName.parse("web.clicks");
        var sent = links.send(
                "a", List.of(new Call.Append(table, "t", 0, stream, 1, 0, 1, 0, null, format, new byte[bytes])));
        clock.runFor(Duration.ZERO);
        return sent;
    }

    private Socket socket() {
        return sockets.get(sockets.size() - 1);
    }

    /** Sends keep-alives until the call ends, for ten minutes at most, and gives the seconds that passed. */
    private long keepAlive(CompletableFuture<?> call, boolean answersPings) {
        long began = clock.wallMillis();
        for (int beat = 0; beat < 2_000 && !call.isDone(); beat++) {
            socket().say(new Frame.Alive(answersPings && socket().sent.removeIf(Frame.Ping.class::isInstance) ? 1 : 0));
            clock.runFor(Duration.ofMillis(300));
        }
        return (clock.wallMillis() - began) / 1000;
    }

    @Test
    void aStreamThatWaitsForCreditKeepsItsOrderAndHoldsUpNoOther() {
        append("large", ALLOWANCE + 1);
        append("large", 1);
        append("small", 1);
        socket().say(new Frame.Go(2));
        assertThat(socket().appendsSent()).containsExactly(3);

        socket().say(new Frame.Go(1));

        assertThat(socket().appendsSent()).containsExactly(3, 1, 2);
    }

    @Test
    void theNodeMayRaiseAndLowerTheAllowance() {
        append("a", 1);
        socket().say(new Frame.Allowance(3 * ALLOWANCE));
        append("a", 2 * ALLOWANCE);
        socket().say(new Frame.Allowance(ALLOWANCE));
        append("b", 1);

        assertThat(socket().appendsSent()).containsExactly(1, 2);
    }

    @Test
    void moreStreamsThanNumbersShareThem() {
        for (int i = 0; i <= Frame.STREAM_NUMBERS; i++) {
            append("job-" + i, 0);
        }
        socket().sent.clear();

        append("job-0", 0);

        assertThat(socket().sent)
                .hasSize(2)
                .first()
                .isInstanceOfSatisfying(
                        Frame.Bind.class, bind -> assertThat(bind.stream()).isOne());
    }

    @Test
    void aCallThatALiveNodeHasLostEndsWithARetrySignalAndNeverCostsTheConnection() {
        var lost = append("job", ALLOWANCE);

        assertThat(keepAlive(lost, true)).isBetween(120L, 240L);
        assertThat(lost).isCompletedWithValue(List.of(Reply.Failure.of(Deadlines.missed())));
        assertThat(socket().sent).contains(new Frame.Cancel(1));

        append("job", ALLOWANCE);
        assertThat(socket().appendsSent()).containsExactly(1, 2);
        assertThat(sockets).hasSize(1);
    }

    @Test
    void ofTheConnectionsThatAreLongUnusedTheNewestIsKept() {
        List<String> closed = new ArrayList<>();
        links.watch((address, health) -> {
            if (health == Health.BROKEN) {
                closed.add(address);
            }
        });
        var late = append("job", 1);
        for (String other : List.of("b", "c")) {
            links.send(other, List.of(new Call.GetStatus()));
            clock.runFor(Duration.ofMillis(100));
            socket().say(new Frame.Answer(1, new Reply.Done()));
        }
        sockets.add(sockets.remove(0));

        keepAlive(late, true);

        assertThat(closed).containsExactly("b");
    }

    @Test
    void aSeedThatIsAnotherNameForANodeSharesItsConnection() {
        links.send("load-balancer", List.of(new Call.GetStatus()));
        clock.runFor(Duration.ZERO);

        append("job", 1);

        assertThat(sockets).hasSize(1);
    }

    @Test
    void silenceIsToldAtOnceAndCostsTheConnectionLater() {
        List<Health> told = new ArrayList<>();
        links.watch((address, health) -> told.add(health));
        var unheard = append("job", 1);

        clock.runFor(Duration.ofSeconds(1));
        assertThat(told).containsExactly(Health.UP, Health.SILENT);
        assertThat(unheard).isNotDone();

        clock.runFor(Duration.ofSeconds(6));
        assertThat(unheard).isCompletedExceptionally();
    }

    @Test
    void aConnectionThatWasAcceptedKeepsItsPlaceInTheNodesQueue() {
        var queueing = new Links(
                (address, receiver) -> {
                    if (address.equals("swamped")) {
                        clock.execute(receiver::accepted);
                    }
                    return new Socket(receiver);
                },
                clock);
        var accepted = queueing.send("swamped", List.of(new Call.GetStatus()));
        var unreached = queueing.send("cut-off", List.of(new Call.GetStatus()));

        clock.runFor(Duration.ofSeconds(6));
        assertThat(unreached).isCompletedExceptionally();
        clock.runFor(Duration.ofSeconds(13));
        assertThat(accepted).isNotDone();
        clock.runFor(Duration.ofSeconds(2));
        assertThat(accepted).isCompletedExceptionally();
    }

    @Test
    void aConnectionThatCrawlsIsCalledSlowAndKept() {
        List<Health> told = new ArrayList<>();
        links.watch((address, health) -> told.add(health));
        var late = append("job", 1);

        assertThat(keepAlive(late, false)).isEqualTo(600);
        assertThat(told).containsExactly(Health.UP, Health.SLOW);
        keepAlive(late, true);

        assertThat(told).containsExactly(Health.UP, Health.SLOW, Health.UP);
        assertThat(sockets).hasSize(1);
    }

    @Test
    void roomIsAskedForRowsThatAreElsewhereAndTheyKeepTheirStreamsOrder() {
        var stream = new Call.Append(
                TableName.parse("web.clicks"), "t", 0, "job", 1, 0, 0, 0, null, RowFormat.NATIVE, new byte[0]);
        var granted = new CompletableFuture<Void>();
        append("job", ALLOWANCE + 1);
        var send = links.ask("a", stream, 7, () -> granted.complete(null), waiter());
        assertThat(socket().sent).last().isEqualTo(new Frame.Ask(2, 0, 7));

        socket().say(new Frame.Go(2));
        assertThat(granted).isDone();
        send.deliver(stream.withBatch(1, 2, null, stream.rows()), ByteBuffer.allocate(7));
        assertThat(socket().appendsSent()).isEmpty();
        socket().say(new Frame.Go(1));

        assertThat(socket().appendsSent()).containsExactly(1, 2);
    }

    @Test
    void lentRowsThatHaveToWaitAreCopied() {
        byte[] lent = {9, 1, 2, 9};
        links.send("a", head("job"), ByteBuffer.wrap(lent, 1, 2), null, waiter());
        Arrays.fill(lent, (byte) 0);
        clock.runFor(Duration.ZERO);

        assertThat(socket().sent).last().isEqualTo(new Frame.Append(1, 0, 0, 0, null, new byte[] {1, 2}));
    }

    @Test
    void aHintIsUsedOnlyWhileItsStreamHasThatNumberOnThatConnectionForThatBearer() {
        append("first", 1);
        Lanes.Hint hint = pass(head("job"), null);
        assertThat(pass(head("job"), hint)).isSameAs(hint);
        assertThat(lastAppendsBinding().stream()).isEqualTo("job");

        pass(head("job").sentBy("another"), hint);
        assertThat(lastAppendsBinding().bearer()).isEqualTo("another");

        IntStream.range(0, Frame.STREAM_NUMBERS).forEach(i -> pass(head("other" + i), null));
        hint = pass(head("job"), hint);
        assertThat(lastAppendsBinding().stream()).isEqualTo("job");

        socket().receiver.closed(new TidewaterException(ErrorCode.UNAVAILABLE, "reset"));
        append("first", 1);
        pass(head("job"), hint);
        assertThat(lastAppendsBinding().stream()).isEqualTo("job");
    }

    private static Call.Append head(String stream) {
        return new Call.Append(
                TableName.parse("web.clicks"), "t", 0, stream, 1, 0, 0, 0, null, RowFormat.NATIVE, new byte[0]);
    }

    private static Lanes.Waiter waiter() {
        return new Links.FutureWaiter(new CompletableFuture<>());
    }

    private Lanes.Hint pass(Call.Append head, Lanes.Hint hint) {
        return links.send("a", head, ByteBuffer.allocate(0), hint, waiter()).hint();
    }

    /** The stream that the node would take the latest append for. */
    private Call.Append lastAppendsBinding() {
        List<Frame> sent = sockets.get(sockets.size() - 1).sent;
        int number = ((Frame.Append) sent.get(sent.size() - 1)).stream();
        return sent.stream()
                .filter(frame -> frame instanceof Frame.Bind bind && bind.stream() == number)
                .map(frame -> (Call.Append) ((Frame.Bind) frame).shared())
                .reduce((earlier, later) -> later)
                .orElseThrow();
    }

    @Test
    void aLostAskEndsWhileAnotherStreamGetsCredit() {
        var lost = append("lost", ALLOWANCE + 1);

        for (int id = 2; id < 14; id++) {
            append("busy", ALLOWANCE + 1);
            keepAlive(clock.sleep(Duration.ofSeconds(25)), true);
            socket().say(new Frame.Go(id));
            socket().say(new Frame.Answer(id, new Reply.Appended(id)));
        }

        assertThat(lost).isCompletedWithValue(List.of(Reply.Failure.of(Deadlines.missed())));
    }

    @Test
    void anAppendIsNotLostWhileThoseBeforeItAreBeingGranted() {
        var asked = IntStream.range(0, 12)
                .mapToObj(any -> append("job", ALLOWANCE + 1))
                .toList();

        for (int id = 1; id <= asked.size(); id++) {
            keepAlive(clock.sleep(Duration.ofSeconds(25)), true);
            socket().say(new Frame.Go(id));
            socket().say(new Frame.Answer(id, new Reply.Appended(id)));
        }

        clock.runFor(Duration.ZERO);
        assertThat(asked.get(11)).isCompletedWithValue(List.of(new Reply.Appended(12)));
    }
}
