package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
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
import io.tidewater.simulator.world.Rule;
import io.tidewater.simulator.world.StoreRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An owner that has several writes in flight. */
class SegmentsTest {
    @AutoClose
    final Story story = new Story(Story.hasty().packInterval(Duration.ofMinutes(5)), 1);

    private Client.Writer writer;
    private Machine owner;

    @BeforeEach
    void fallQuiet() {
        writer = story.open("job");
        story.pass(30);
        owner = story.owner();
    }

    @Test
    void aWriteThatPassesALateOneIsAcknowledgedOnlyAfterIt() {
        var late = holdNextPosition();
        var appends = appendAroundAHole();
        story.world.runFor(Duration.ofMillis(100));

        assertThat(appends).noneMatch(CompletableFuture::isDone);
        late.lift();
        appends.forEach(story::await);
        assertThat(story.rows()).isEqualTo(5);
    }

    @Test
    void noWriteGoesBesideOneThatIsOnTime() {
        for (int i = 0; i < 200; i++) {
            writer.append(1);
            story.ask(owner, new Call.DescribeTable(ORDERS));
            story.world.runFor(Duration.ofMillis(5));
        }

        assertThat(story.world.coverage().timesOf("a write was sent early")).isZero();
    }

    @Test
    void aWriteBeyondATakeoversLinkIsNeverReadAndIsTrimmed() {
        String stray = story.state().keyAt(story.state().position() + 2);
        holdNextPosition();
        appendAroundAHole();
        story.client.host().kill();

        story.restartOwner();
        story.write(1);
        story.restartOwner();

        assertThat(story.rows()).isOne();
        story.pass(400);
        assertThat(story.cluster.store().objects()).doesNotContainKey(stray);
    }

    @Test
    void aDeposedOwnerProvesNothingByAWriteThatIsStoredBeyondTheLink() {
        story.estrange(owner);
        String beyond = story.state().keyAt(story.state().position() + 2);
        var lost = holdNextPosition();
        story.awaitOwnerOtherThan(owner);

        story.ask(owner, new Call.DescribeTable(ORDERS));
        story.untilHit(lost);
        CompletableFuture<Reply> answer = story.ask(owner, new Call.DescribeTable(ORDERS));
        story.until(() -> story.cluster.store().objects().containsKey(beyond));
        story.world.runFor(Duration.ofMillis(100));
        lost.lift();

        assertThat(story.await(answer)).extracting("code").isEqualTo(ErrorCode.MOVED);
    }

    @Test
    void anOwnerThatNeverPausesDoesNotStarveASlowerClaimant() {
        story.cluster.store().delay(story.logging(LogRecord.Claim.class), Duration.ofMillis(150));
        var claims = story.when(story.logging(LogRecord.Claim.class), Fate.SUCCEEDS);
        story.estrange(owner);

        while (story.owner().equals(owner) && claims.hits() < 20) {
            story.ask(owner, new Call.DescribeTable(ORDERS));
            story.world.runFor(Duration.ofMillis(5));
        }

        assertThat(claims.hits()).as("links sent").isBetween(3, 19);
    }

    /** The write that landed last is the first that winding back takes, and need not be among the last two of the log. */
    @Test
    void anOwnerNoticesThatTheStoreHasLostAWriteWhichLandedOutOfTurn() {
        String key = story.state().keyAt(story.state().position() + 1);
        var late = holdNextPosition();
        var appends = appendAroundAHole();
        late.lift();
        appends.forEach(story::await);
        var third = holdNextPosition();
        var beforeTheLoss = writer.append(1);
        story.untilHit(third);
        story.world.runFor(Duration.ofMillis(100));
        third.lift();
        story.await(beforeTheLoss);
        byte[] lost = story.cluster.store().objects().get(key);
        story.cluster.store().direct().delete(List.of(key));

        var afterTheLoss = writer.append(1);
        story.until(() -> afterTheLoss.isDone() || owner.count(Count.CLAIMS_LOST) > 0);

        story.cluster.store().direct().put(key, lost);
        assertThat(afterTheLoss).isNotDone();
    }

    private Rule<StoreRequest, Fate> holdNextPosition() {
        String next = story.state().keyAt(story.state().position() + 1);
        return story.hold(
                sentBy(owner).and(request -> request.puts() && request.key().equals(next)));
    }

    /** Two appends, of which only the second is stored so far. */
    private List<CompletableFuture<?>> appendAroundAHole() {
        String second = story.state().keyAt(story.state().position() + 2);
        CompletableFuture<?> first = writer.append(2);
        story.world.runFor(Duration.ofMillis(150));
        List<CompletableFuture<?>> appends = List.of(first, writer.append(3));
        story.until(() -> story.cluster.store().objects().containsKey(second));
        return appends;
    }
}
