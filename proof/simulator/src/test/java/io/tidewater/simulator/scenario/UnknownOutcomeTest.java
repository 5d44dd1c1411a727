package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static io.tidewater.simulator.scenario.Story.sentBy;
import static io.tidewater.simulator.scenario.Story.uploading;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.wire.Call;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.world.Fate;
import java.time.Duration;
import java.util.ArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes to the store that fail, or whose sender cannot tell whether they did. */
class UnknownOutcomeTest {
    @AutoClose
    final Story story = new Story();

    @Test
    void nothingPassesALogWriteThatKeepsFailing() {
        // With a peer up, the owner would shed the shard before the store's retries had run out.
        var peers = story.peersOf(story.owner());
        peers.forEach(Machine::kill);
        Client.Writer first = story.open("first");
        Client.Writer second = story.open("second");
        story.pass(5);
        String position = story.state().keyAt(story.state().position() + 1);
        var failing = story.when(
                sentBy(story.owner()).and(put -> put.puts() && put.key().equals(position)), Fate.FAILS);
        var blocked = first.append(5);
        story.untilHit(failing);

        var behind = second.append(5);
        var checkpoint = story.client.checkpoint(ORDERS);
        story.pass(45);
        assertThat(blocked).isNotDone();
        assertThat(behind).isNotDone();
        assertThat(checkpoint).isNotDone();
        peers.forEach(Machine::start);
        story.restartOwner();

        story.await(blocked);
        story.await(behind);
        assertThat(story.rows()).isEqualTo(10);
    }

    @Test
    void logIsNotTrimmedBeforeItsSnapshotIsStored() {
        String snapshots = Keys.snapshotsOf(story.state().shard());
        var failing = story.when(request -> request.puts() && request.key().startsWith(snapshots), Fate.FAILS);
        story.write(5);
        story.untilHit(failing);
        story.pass(5);

        story.restartOwner();
        failing.lift();

        assertThat(story.rows()).isEqualTo(5);
    }

    @Test
    void logIsNotTrimmedPastRowsWhosePackFailed() {
        var failing = story.when(uploading("pack"), Fate.FAILS);
        story.write(5);
        story.pass(45);
        assertThat(failing.hits()).isPositive();
        failing.lift();
        story.cleanUp();

        story.owner().disk().wipe();
        story.restartOwner();

        assertThat(story.rows()).isEqualTo(6);
    }

    @ParameterizedTest
    @ValueSource(
            classes = {LogRecord.Append.class, LogRecord.Seal.class, LogRecord.Published.class, LogRecord.Claim.class})
    void writeThatIsStoredButReportedFailedCountsOnce(Class<? extends LogRecord> kind) {
        var ambiguous = story.when(story.logging(kind), Fate.LANDS_BUT_FAILS);

        story.write(5);
        story.checkpoint();
        story.restartOwner();
        story.cleanUp();

        assertThat(ambiguous.hits()).isPositive();
        assertThat(story.rowsInBase()).isEqualTo(5);
    }

    /** Log objects are never overwritten. The nearest thing is a successor that trims the object before it is read back. */
    @Test
    void commitThatIsTrimmedBeforeItsSenderReadsItBackCountsOnceAndKeepsItsFiles() {
        story.write(5);
        Machine old = story.owner();
        var commit = story.when(sentBy(old).and(story.logging(LogRecord.Merged.class)), Fate.LANDS_BUT_FAILS);
        story.client.checkpoint(ORDERS);
        story.untilHit(commit);
        story.freezeOwner();
        story.cleanUp();

        commit.lift();
        story.estrange(old);
        old.wake();
        story.pass(20);
        story.cluster.heal();

        assertThat(story.tablet(0).home().published()).containsExactly(1L);
        assertThat(story.rowsInBase()).isEqualTo(5);
    }

    @Test
    void oneClaimantWinsAfterAllWereRefusedWithNothingStored() {
        story.write(5);
        story.pass(5);
        long end = story.state().position();
        var conflicts = story.when(story.logging(LogRecord.Claim.class), Fate.FAILS);
        Machine old = story.owner();
        old.kill();
        story.until(() -> conflicts.hits() >= 6);

        conflicts.lift();
        story.awaitOwnerOtherThan(old);

        assertThat(story.state().position()).isEqualTo(end + 1);
        assertThat(story.rows()).isEqualTo(5);
    }

    @ParameterizedTest
    @EnumSource(names = {"FAILS", "LANDS_LATE", "LANDS_UNANSWERED", "REPEATS"})
    void batchWhoseLogWriteWentWrongAppearsOnceAfterARestart(Fate fate) {
        Client.Writer writer = story.open("job");
        var troubled = story.when(sentBy(story.owner()).and(story.logging(LogRecord.Append.class)), fate);
        var append = writer.append(5);
        story.untilHit(troubled);
        var concurrentScan = story.newClient().scan(ORDERS, false);
        story.world.runFor(Duration.ofMillis(15));

        story.restartOwner();
        story.await(append);
        story.await(concurrentScan);
        story.until(() -> !story.cluster.store().hasStragglers());

        assertThat(story.rows()).isEqualTo(5);
    }

    @Test
    void storedBatchIsNotRefusedByAnOwnerThatLosesItsShardAndTakesItStraightBack() {
        Call<?> append = interceptAppend(story.open("job"));
        Machine old = story.owner();
        story.peersOf(old).getFirst().kill();
        story.pass(5);
        var unanswered = story.when(sentBy(old).and(story.logging(LogRecord.Append.class)), Fate.LANDS_UNANSWERED);
        var reply = story.ask(old, append);
        story.untilHit(unanswered);
        story.freezeOwner();
        Client other = story.newClient();
        story.await(other.open(ORDERS, "job"));
        for (int splits = 0; splits < 2; splits++) {
            var shard = story.state().shard();
            story.await(other.router().call(new Call.SplitShard(shard.start(), shard.name())));
        }
        assertThat(story.rows()).isEqualTo(5);

        var outage = story.when(sentBy(old).negate(), Fate.FAILS);
        story.pass(6);
        old.wake();

        assertThat(story.await(reply)).extracting("code").isEqualTo(ErrorCode.MOVED);
        story.until(() -> story.owner().equals(old));
        outage.lift();
    }

    /** The call that the writer would send for five rows. It reaches no node, and its client dies. */
    private Call<?> interceptAppend(Client.Writer writer) {
        var calls = new ArrayList<Call<?>>();
        var caught = story.cluster
                .network()
                .hold(request -> request.has(Call.Append.class) && calls.addAll(request.calls()));
        writer.append(5);
        story.untilHit(caught);
        caught.stopMatching();
        story.client.host().kill();
        return calls.getFirst();
    }

    @Test
    void mergeThatWasPublishedButNotRetiredIsNotPublishedAgainWithTheNext() {
        try (var wide = new Story(Story.hasty().shards(2), 2)) {
            for (int streams = 0; streams < 10; streams++) {
                wide.write(1);
            }
            var retirement = wide.when(wide.logging(LogRecord.Retired.class), Fate.VANISHES);
            wide.checkpoint();
            wide.untilHit(retirement);
            wide.cluster.ownerOf(ORDERS, 1).orElseThrow().kill();
            retirement.lift();

            for (int streams = 0; streams < 10; streams++) {
                wide.write(1);
            }
            wide.checkpoint();

            assertThat(wide.rowsInBase()).isEqualTo(20);
        }
    }

    @Test
    void nextOwnerMergesALongerRangeThanTheCommitThatIsStillInFlight() {
        story.write(5);
        var commit = story.hold(sentBy(story.owner()).and(story.logging(LogRecord.Merged.class)));
        Client abandoning = story.newClient();
        abandoning.checkpoint(ORDERS);
        story.untilHit(commit);
        abandoning.host().kill();
        story.restartOwner();

        story.write(5);
        story.checkpoint();
        commit.lift();
        story.pass(5);

        assertThat(story.rowsInBase()).isEqualTo(10);
    }
}
