package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static io.tidewater.simulator.scenario.Story.reading;
import static io.tidewater.simulator.scenario.Story.sentBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.runtime.Counters.Count;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.world.Fate;
import io.tidewater.simulator.world.Host;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Look-ups prove ownership by a shared read (rule R6). The auditors fail any answer that has no proof from after its request. */
class ProofByReadingTest {
    private static final Call.DescribeTable LOOK_UP = new Call.DescribeTable(ORDERS, true);

    @AutoClose
    private final Story story = new Story(Story.hasty().retention(Duration.ofSeconds(100)), 1);

    @Test
    void lookUpsThatKeepComingCostNoWrite() {
        story.pass(5);
        long writes = story.count(Count.LOG_OBJECTS);

        var answers = IntStream.range(0, 300)
                .mapToObj(_ -> {
                    story.world.runFor(Duration.ofNanos(300_000));
                    return story.ask(story.owner(), LOOK_UP);
                })
                .toList();

        assertThat(answers).allMatch(answer -> story.await(answer) instanceof Reply.Table);
        assertThat(story.count(Count.LOG_OBJECTS)).isEqualTo(writes);
    }

    @Test
    void anIdleTablesReceiptStillHasNineTenthsOfItsTime() {
        for (int look = 0; look < 10; look++) {
            story.pass(4);
            long asked = Host.FIRST_WALL_MILLIS + story.world.nowNanos() / 1_000_000;

            assertThat(story.await(story.client.router().call(LOOK_UP))
                            .receipt()
                            .readableUntilMillis())
                    .isGreaterThan(asked + 89_000);
        }
    }

    @Test
    void aDeposedOwnerAnswersNoLookUp() {
        Machine old = story.freezeOwner();
        story.estrange(old);
        story.write(1);
        story.checkpoint();
        old.wake();

        var answer = story.ask(old, LOOK_UP);
        story.pass(10);

        if (answer.getNow(null) instanceof Reply.Table table) {
            assertThat(table.receipt().published()).containsExactly(1L);
        }
        assertThat(old.count(Count.CLAIMS_LOST)).isPositive();
    }

    /** With the short retention of {@link FencingTest}, these same questions are proved by a write. */
    @ParameterizedTest
    @MethodSource("io.tidewater.simulator.scenario.FencingTest#questionsAboutNow")
    void aDeposedOwnerWhoseReceiptsAreFreshAnswersNothing(Call<?> question) {
        story.write(1);
        story.checkpoint();
        story.pass(3);
        Machine old = story.owner();
        long deposedFrom = old.host().wallMillis();
        story.estrange(old);
        story.awaitOwnerOtherThan(old);
        old.setClockError(Duration.ofMillis(deposedFrom - old.host().wallMillis()));

        Reply reply = story.await(story.ask(old, question));

        assertThat(reply).extracting("code").isEqualTo(ErrorCode.MOVED);
    }

    /** The successor's claim takes the position of the write, so the one after it stays free for ever. */
    @Test
    void theFreePositionBeyondADeposedOwnersLastWriteProvesNothing() {
        Client.Writer writer = story.open("writer");
        story.pass(3);
        Machine old = story.owner();
        var write = story.hold(story.logging(LogRecord.Append.class).and(sentBy(old)));
        var _ = writer.append(1);
        story.untilHit(write);
        old.pause();
        story.estrange(old);
        long pausedAt = old.host().wallMillis();
        story.awaitOwnerOtherThan(old);
        old.setClockError(Duration.ofMillis(pausedAt - old.host().wallMillis()));
        old.wake();

        var answer = story.ask(old, LOOK_UP);
        story.pass(1);
        write.lift();

        assertThat(story.await(answer)).extracting("code").isEqualTo(ErrorCode.MOVED);
    }

    @Test
    void aWriteThatWasSentBeforeALookUpIsNoProofForIt() {
        Client.Writer writer = story.open("writer");
        story.pass(3);
        String beyond = story.state().keyAt(story.state().position() + 2);
        var write = story.hold(story.logging(LogRecord.Append.class));
        var proof = story.hold(request -> request.key().equals(beyond));
        var appended = writer.append(1);
        story.untilHit(write);
        var answer = story.ask(story.owner(), LOOK_UP);
        story.world.runFor(Duration.ofMillis(20));

        write.lift();
        story.await(appended);
        story.world.runFor(Duration.ofMillis(50));

        assertThat(answer).isNotDone();
        proof.lift();
        assertThat(story.await(answer)).isInstanceOf(Reply.Table.class);
    }

    @Test
    void aReadThatFailsGivesWayToAWrite() {
        story.pass(5);
        long next = story.state().position() + 1;
        story.when(reading(story.state().keyAt(next)).and(sentBy(story.owner())), Fate.FAILS);

        assertThat(story.await(story.ask(story.owner(), LOOK_UP))).isInstanceOf(Reply.Table.class);
        assertThat(story.state().position()).isGreaterThanOrEqualTo(next);
    }

    @Test
    void aWriteAnswersThoseWhoseReadHangs() {
        Client.Writer writer = story.open("writer");
        story.pass(5);
        var read = story.hold(
                reading(story.state().keyAt(story.state().position() + 1)).and(sentBy(story.owner())));
        var answer = story.ask(story.owner(), LOOK_UP);
        story.untilHit(read);

        story.await(writer.append(1));
        story.world.runFor(Duration.ofMillis(50));

        assertThat(answer).isCompleted();
    }
}
