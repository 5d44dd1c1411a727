package io.tidewater.core.connection;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.core.memory.Budget;
import io.tidewater.protocol.frame.Frame;
import io.tidewater.protocol.frame.Pipe;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What one token's connections can keep from everybody else. */
class GreedyClientsTest {
    private static final int MIB = 1 << 20;

    private final Clock clock = new Clock();
    private final Budget requests = new Budget(64 * MIB, 1000);
    private final Budget bindings = new Budget(16 * MIB, 0);
    private final List<Runnable> checks = new ArrayList<>();
    private final Sessions sessions =
            new Sessions(new Sessions.Port("n0", new RouteFeed(), requests, Budget.forPeers(), checks::add, 0), clock);

    @Test
    void asksBehindALargeAppendAreGrantedInTheirOrder() {
        var client = new Client("one");
        client.ask("clicks", 1, MIB);
        client.send(new Frame.Append(1, 0, 0, 0, null, new byte[MIB]));
        IntStream.rangeClosed(2, 9).forEach(id -> client.send(new Frame.Ask(id, 0, 10 * MIB)));

        checks.forEach(Runnable::run);

        // A client sends in order, so room for later batches alone would never be used.
        assertThat(client.granted).containsExactly(1, 2, 3, 4);
    }

    @Test
    void creditThatIsNotUsedLapsesThoughItsClientPings() {
        var idle = new Client("one");
        idle.ask("clicks", 1, 32 * MIB);
        assertThat(requests.bytes()).isEqualTo(32 * MIB);

        for (int second = 0; second < 32; second++) {
            idle.send(new Frame.Ping(2));
            clock.advanceOneSecond();
        }

        assertThat(requests.bytes()).isZero();
        assertThat(idle.append("clicks")).isInstanceOf(Reply.Appended.class);
    }

    @Test
    void oneCallAsLargeAsTheBudgetLeavesRoomForAnotherTable() {
        var client = new Client("one");
        client.ask("huge", 1, 64 * MIB);

        assertThat(client.append("other")).isInstanceOf(Reply.Appended.class);
    }

    @Test
    void aTokenThatAsksForManyTablesLeavesRoomForAnotherToken() {
        var greedy = new Client("one");
        for (int id = 1; id <= 1100; id++) {
            greedy.ask("t" + id, id, Math.max(1, (32 * MIB) >> Math.min(id - 1, 30)));
        }

        assertThat(new Client("two").append("other")).isInstanceOf(Reply.Appended.class);
    }

    @Test
    void connectionsEndOnceTheirTokensBindingsFillItsShare() {
        var refusal = Reply.Failure.of(ErrorCode.BAD_REQUEST, "x".repeat(600));
        List<Client> greedy =
                IntStream.range(0, 20).mapToObj(_ -> new Client("one")).toList();
        for (Client client : greedy) {
            IntStream.range(0, 1024).forEach(number -> client.send(new Frame.Invalid(number, true, refusal)));
        }
        var other = new Client("two");
        IntStream.range(0, 1024).forEach(number -> other.bind(number, "t" + number));

        assertThat(greedy).filteredOn(client -> !client.closed).hasSizeBetween(1, 6);
        assertThat(other.closed).isFalse();
        greedy.forEach(client -> client.session.closed());
        other.session.closed();
        assertThat(bindings.bytes()).isZero();
    }

    @Test
    void aTokenThatHoldsATablesCreditLeavesRoomForItsOtherWriters() {
        for (int bytes = 16 * MIB; bytes > 0; bytes /= 2) {
            new Client("one").ask("clicks", 1, bytes);
            new Client("one").ask("clicks", 1, bytes);
        }
        var elsewhere = new Client("two");
        elsewhere.ask("other", 1, 5 * MIB);
        assertThat(elsewhere.granted).containsExactly(1);
        elsewhere.session.closed();

        var beside = new Client("two");
        beside.ask("clicks", 1, 5 * MIB);

        assertThat(beside.granted).containsExactly(1);
    }

    private final class Client implements Pipe, Service {
        final List<Reply> replies = new ArrayList<>();
        final List<Integer> granted = new ArrayList<>();
        final Session session;
        boolean closed;

        Client(String token) {
            this.session = sessions.open(this, this, true);
            session.servesToken(token, bindings);
        }

        void send(Frame frame) {
            session.beginRead();
            session.receive(frame);
            session.endRead(false);
        }

        void bind(int number, String table) {
            send(new Frame.Bind(
                    number,
                    new Call.Append(
                            new TableName("web", table),
                            "id",
                            0,
                            "s",
                            1,
                            0,
                            0,
                            0,
                            null,
                            RowFormat.NATIVE,
                            new byte[0])));
        }

        void ask(String table, int id, int bytes) {
            bind(0, table);
            send(new Frame.Ask(id, 0, bytes));
        }

        Reply append(String table) {
            bind(0, table);
            send(new Frame.Append(9999, 0, 0, 0, null, new byte[1000]));
            return replies.getLast();
        }

        @Override
        public void write(Frame frame) {
            if (frame instanceof Frame.Answer answer) {
                replies.add(answer.reply());
            } else if (frame instanceof Frame.Go go) {
                granted.add(go.id());
            }
        }

        @Override
        public void flush() {}

        @Override
        public void close() {
            closed = true;
        }

        @Override
        public void check(Call<?> call) {}

        @Override
        public CompletableFuture<? extends Reply> answer(Call<?> call) {
            return CompletableFuture.completedFuture(new Reply.Appended(1));
        }
    }

    /** Tasks run on the calling thread, and every timer is due at the next second. */
    static final class Clock implements Scheduler {
        private final List<Runnable> timers = new ArrayList<>();
        private long nanos;

        void advanceOneSecond() {
            nanos += Duration.ofSeconds(1).toNanos();
            List<Runnable> due = List.copyOf(timers);
            timers.clear();
            due.forEach(Runnable::run);
        }

        @Override
        public void execute(Runnable task) {
            task.run();
        }

        @Override
        public long nanoTime() {
            return nanos;
        }

        @Override
        public long wallMillis() {
            return 0;
        }

        @Override
        public RandomGenerator random() {
            return new SplittableRandom(0);
        }

        @Override
        public Timer schedule(Duration delay, Runnable task) {
            timers.add(task);
            return () -> timers.remove(task);
        }
    }
}
