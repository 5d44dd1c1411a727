package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.shard.state.ShardState;
import io.tidewater.core.shard.state.Tablet;
import io.tidewater.simulator.cluster.LostLog;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.world.Fate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A table has its home on one node and its second tablet on another. A call passes between them, an accepted loss undoes
 * what it rests on, and a node from before the loss then makes or answers it.
 */
class UndoneCallsTest {
    @AutoClose
    private final Story story = new Story(
            Story.hasty().shards(12).packInterval(Duration.ofDays(1000)).sweepInterval(Duration.ofSeconds(20)), 2);

    @BeforeEach
    void write() {
        assertThat(ownerOf(1)).isNotEqualTo(ownerOf(0));
        story.writeTo(1, 2);
    }

    @Test
    void aMergeThatWasUndoneIsNotPublished() {
        story.checkpoint();
        long kept = manifestOf(1).position();
        story.writeTo(1, 1);
        Call<?> offer = intercept(Call.Offer.class, () -> story.client.checkpoint(ORDERS));

        loseAfter(1, kept);
        deliver(offer, 0);

        story.writeTo(1, 5);
        story.checkpoint();
        assertThat(story.rowsInBase()).isEqualTo(7);
    }

    /** Other rows get the same stamps, so a follower that went on from that position would skip them. */
    @Test
    void aPositionThatWasUndoneIsRefused() {
        story.checkpoint();
        long kept = manifestOf(0).position();
        story.writeTo(0, 1);
        var undone = story.await(story.client.checkpoint(ORDERS)).position();

        loseAfter(0, kept);
        story.writeTo(0, 5);
        story.checkpoint();

        var table = story.tablet(0).definition();
        var base = story.tablet(0).home().base();
        assertThatThrownBy(() -> base.sequenceOf(table, undone, base.position(table)))
                .isInstanceOfSatisfying(
                        TidewaterException.class,
                        refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.BAD_POSITION));
    }

    @Test
    void aDropThatWasUndoneRemovesNoTablet() {
        long kept = manifestOf(0).position();
        Call<?> removal = intercept(Call.RemoveTablet.class, () -> story.client.drop(ORDERS));

        loseAfter(0, kept);
        deliver(removal, 1);

        assertThat(story.rows()).isEqualTo(2);
    }

    @Test
    void aSchemaThatWasUndoneReachesNoTablet() {
        long kept = manifestOf(0).position();
        Call<?> install = intercept(Call.InstallTablet.class, () -> story.client.addColumn(ORDERS));

        loseAfter(0, kept);
        deliver(install, 1);

        story.await(story.newClient().addColumn(ORDERS));
        assertThat(story.tablet(1).definition()).isEqualTo(story.tablet(0).definition());
    }

    @Test
    void aHomeWhoseVersionWasUndoneDoesNotCallTheMergePublished() {
        long kept = manifestOf(0).position();
        var retiring = story.when(story.logging(LogRecord.Retired.class), Fate.VANISHES);
        story.client.checkpoint(ORDERS);
        story.untilHit(retiring);
        Machine sleeper = ownerOf(0);
        sleeper.pause();

        accept(0, kept);
        story.peersOf(sleeper).forEach(Machine::kill);
        Tablet away = story.tablet(1);
        var answer = story.ask(
                sleeper,
                new Call.Offer(
                        ORDERS,
                        away.definition().id(),
                        List.copyOf(away.generations().merges()),
                        null,
                        null,
                        manifestOf(1).incarnation()));
        story.pass(1);
        sleeper.wake();

        assertThat(story.await(answer)).isInstanceOf(Reply.Failure.class);
    }

    /** The repair cannot know where the log ended, so the sleeper's next position may still be free. */
    @Test
    void aSleeperWhoseHistoryWasGivenUpAnswersNoLookUp() {
        try (var calm =
                new Story(Story.hasty().packInterval(Duration.ofDays(1000)).retention(Duration.ofSeconds(100)), 1)) {
            long kept = calm.state().position();
            for (int write = 0; write < 10; write++) {
                calm.write(1);
            }
            calm.pass(1);
            Machine sleeper = calm.owner();
            long end = calm.state().position();
            sleeper.pause();
            calm.peersOf(sleeper).forEach(Machine::kill);
            assertThat(new LostLog(calm.cluster).accept(calm.state().shard(), kept, end, kept + 1))
                    .isTrue();

            var answer = calm.ask(sleeper, new Call.DescribeTable(ORDERS, true));
            sleeper.wake();

            assertThat(calm.await(answer)).isInstanceOf(Reply.Failure.class);
        }
    }

    /** The first such call that the action leads to. None is delivered, then or later, but by {@link #deliver}. */
    private Call<?> intercept(Class<?> kind, Runnable action) {
        List<Call<?>> calls = new ArrayList<>();
        var held = story.cluster.network().hold(request -> request.has(kind) && calls.addAll(request.calls()));
        action.run();
        story.untilHit(held);
        held.stopMatching();
        story.client.host().kill();
        return calls.stream().filter(kind::isInstance).findFirst().orElseThrow();
    }

    private void loseAfter(int tablet, long kept) {
        accept(tablet, kept);
        story.cluster.machines().forEach(UndoneCallsTest::restart);
        story.rows();
    }

    private void accept(int tablet, long kept) {
        long end = manifestOf(tablet).position();
        assertThat(new LostLog(story.cluster).accept(manifestOf(tablet).shard(), kept, end, end))
                .isTrue();
    }

    private void deliver(Call<?> call, int tablet) {
        story.pass(15);
        story.await(story.ask(ownerOf(tablet), call));
    }

    private static void restart(Machine machine) {
        machine.kill();
        machine.start();
    }

    private ShardState manifestOf(int tablet) {
        return story.cluster.auditors().history().manifestOf(ORDERS, tablet);
    }

    private Machine ownerOf(int tablet) {
        return story.cluster.ownerOf(ORDERS, tablet).orElseThrow();
    }
}
