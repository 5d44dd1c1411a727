package io.tidewater.core.connection;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.core.memory.Budget;
import io.tidewater.core.runtime.ManualLoop;
import io.tidewater.protocol.frame.Frame;
import io.tidewater.protocol.frame.Pipe;
import io.tidewater.protocol.frame.ProtocolVersion;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** When the acknowledgements of appends that came together are written to their socket. */
class HeldAcknowledgementsTest {
    private final ManualLoop loop = new ManualLoop();
    private final Budget budget = new Budget(1 << 20, 100);
    private final RouteFeed feed = new RouteFeed();
    private final Sessions sessions =
            new Sessions(new Sessions.Port("n0", feed, budget, budget, Runnable::run, 1 << 10), loop);
    private final List<CompletableFuture<Reply>> appends = new ArrayList<>();
    private final List<Long> writtenAtMillis = new ArrayList<>();

    @Test
    void theyShareAWriteAsSoonAsTheLastIsReady() {
        arrive(3, true);
        storeAt(100, 110, 140);
        assertThat(writtenAtMillis).containsExactly(140L);
    }

    @Test
    void aSlowLogDelaysTheOthersOnlyALittle() {
        arrive(3, true);
        storeAt(100, 110, 280);
        assertThat(writtenAtMillis).containsExactly(150L, 280L);
    }

    @Test
    void lateAppendsWaitLessAndStillShareWrites() {
        arrive(3, true);
        storeAt(190, 230, 240);
        assertThat(writtenAtMillis).containsExactly(215L, 240L);
    }

    @Test
    void inACrowdTheyWaitLongerForTheLast() {
        arriveInACrowd(3);

        storeAt(60, 120, 190);

        assertThat(writtenAtMillis).containsExactly(190L);
    }

    @Test
    void evenInACrowdTheyWaitOnlyUntilTheyAreLate() {
        arriveInACrowd(3);

        storeAt(60, 210, 290);

        assertThat(writtenAtMillis).containsExactly(200L, 235L, 290L);
    }

    @Test
    void aClientThatSendsOnWithoutWaitingIsNotHeldLongerInACrowd() {
        Session session = arriveInACrowd(2);
        session.beginRead();
        session.receive(new Frame.Append(3, 0, 3, 0, null, new byte[1]));
        session.endRead(false);

        storeAt(60, 190);

        assertThat(writtenAtMillis).containsExactly(110L, 190L);
    }

    @Test
    void oneThatWaitsForACancelledAppendIsNotForgotten() {
        Session session = arriveInACrowd(2);
        storeAt(60);

        session.receive(new Frame.Cancel(2));
        passUntil(290);

        assertThat(writtenAtMillis).containsExactly(100L);
    }

    @Test
    void aRelayIsNotKeptWaitingAsWell() {
        arrive(2, false);
        storeAt(100, 110);
        assertThat(writtenAtMillis).containsExactly(100L, 110L);
    }

    @Test
    void appendsThatNoBudgetCountsStillShowThatTheNodeIsCrowded() {
        arrive(2, true);
        passUntil(60);
        assertThat(budget.calls()).isZero();
        assertThat(sessions.unansweredCalls()).isEqualTo(2);

        storeAt(100, 110);
        passUntil(170);
        assertThat(sessions.unansweredCalls()).isZero();
    }

    @Test
    void aCrowdedClusterAsksForPatienceAndWritesFewerKeepAlives() {
        feed.setPatience(Duration.ofSeconds(3));
        arrive(1, true);
        passUntil(3100);
        assertThat(writtenAtMillis).containsExactly(1500L, 3000L);

        feed.setPatience(Duration.ZERO);
        passUntil(3700);
        assertThat(writtenAtMillis).endsWith(3300L, 3600L);
    }

    @Test
    void aClientOfTheFirstVersionGetsItsKeepAlivesInACrowdedClusterToo() {
        feed.setPatience(Duration.ofSeconds(3));
        arrive(1, true).speaks(ProtocolVersion.V1);
        passUntil(700);
        assertThat(writtenAtMillis).containsExactly(300L, 600L);
    }

    private Session arriveInACrowd(int count) {
        Session first = arrive(count, true);
        for (int other = 0; other < 40; other++) {
            arrive(1, true);
        }
        return first;
    }

    private Session arrive(int count, boolean fromAJob) {
        var ends = new Ends();
        Session session = sessions.open(ends, ends, fromAJob);
        writtenAtMillis.clear();
        session.beginRead();
        session.receive(new Frame.Bind(
                0,
                new Call.Append(
                        new TableName("a", "b"), "id", 0, "s", 1, 0, 0, 0, null, RowFormat.NATIVE, new byte[0])));
        for (int id = 1; id <= count; id++) {
            session.receive(new Frame.Append(id, 0, id, 0, null, new byte[1]));
        }
        session.endRead(false);
        return session;
    }

    private void storeAt(int... millis) {
        for (int i = 0; i < millis.length; i++) {
            passUntil(millis[i]);
            appends.get(i).complete(new Reply.Appended(i));
            loop.advance(0);
        }
    }

    private void passUntil(int millis) {
        loop.advance(millis - loop.millis);
    }

    private final class Ends implements Pipe, Service {
        @Override
        public void write(Frame frame) {}

        @Override
        public void flush() {
            writtenAtMillis.add(TimeUnit.NANOSECONDS.toMillis(loop.nanoTime()));
        }

        @Override
        public void close() {}

        @Override
        public void check(Call<?> call) {}

        @Override
        public CompletableFuture<? extends Reply> answer(Call<?> call) {
            appends.add(new CompletableFuture<>());
            return appends.getLast();
        }
    }
}
