package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static io.tidewater.simulator.scenario.Story.sentBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.snapshot.Snapshot;
import io.tidewater.core.runtime.Counters.Count;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.world.StoreRequest;
import io.tidewater.simulator.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Owners that do not know that they have been replaced. */
class FencingTest {
    @AutoClose
    final Story story = new Story();

    @Test
    void ownerWokenAWeekAfterItsLogWasTrimmedAcknowledgesNothing() {
        Client.Writer writer = story.open("job");
        story.await(writer.append(5));
        story.pass(5);
        Machine old = story.freezeOwner();
        story.write(5);
        story.checkpoint();
        story.cleanUp();
        story.world.leap(Duration.ofDays(7));
        story.pass(10);

        story.estrange(old);
        story.confine(story.client, old);
        var late = writer.append(5);
        story.pass(1);
        old.wake();
        story.pass(20);

        assertThat(late).isNotDone();
        assertThat(old.count(Count.CLAIMS_LOST)).isEqualTo(1);
        story.cluster.heal();
        story.await(late);
        assertThat(story.rows()).isEqualTo(16);
    }

    @Test
    void ownerFrozenJustBeforeItsCommitCommitsNothingAfterATakeoverMergesAndACleanUp() {
        Client.Writer writer = story.open("job");
        story.await(writer.append(5));
        Machine old = story.owner();
        var commit = story.hold(sentBy(old).and(story.logging(LogRecord.Merged.class)));
        story.confine(story.client, old);
        var checkpoint = story.client.checkpoint(ORDERS);
        story.untilHit(commit);
        var append = writer.append(5);
        story.freezeOwner();

        for (int merges = 0; merges < 3; merges++) {
            story.write(2);
            story.checkpoint();
        }
        story.cleanUp();
        var base = story.tablet(0).home().base();
        story.estrange(old);
        commit.lift();
        old.wake();
        story.pass(20);

        assertThat(checkpoint).isNotDone();
        assertThat(append).isNotDone();
        assertThat(old.count(Count.PASSES)).isZero();
        assertThat(story.tablet(0).home().base()).isEqualTo(base);
        assertThat(story.rowsInBase()).isEqualTo(11);
    }

    @ParameterizedTest(name = "while the taker waits for request {0}")
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 10, 12, 16, 24, 40})
    void writeToTheOldOwnerAtAnyStepOfAClaimIsRefusedOrAppearsOnce(int step) {
        Client.Writer writer = story.open("job");
        story.await(writer.append(5));
        Machine old = story.owner();
        var sent = new AtomicInteger();
        var taker = story.hold(sentBy(old)
                .negate()
                .and(request -> request.key().startsWith("shards/") && sent.incrementAndGet() >= step));
        story.confine(story.client, old);
        story.estrange(old);
        story.world.runUntil(() -> taker.hits() > 0, Duration.ofSeconds(10));

        var append = writer.append(5);
        story.pass(1);
        taker.lift();
        story.awaitOwnerOtherThan(old);
        story.pass(1);

        assertThat(story.rows()).isEqualTo(append.isDone() ? 10 : 5);
        story.cluster.heal();
        story.await(append);
        assertThat(story.rows()).isEqualTo(10);
    }

    @Test
    void deposedOwnerThatKeepsRunningThroughTwoMoreTakeoversMovesNoMarkBack() {
        story.write(5);
        story.checkpoint();
        story.write(5);
        story.await(story.client.seal(ORDERS));
        Machine zombie = story.owner();
        story.estrange(zombie);
        // It never hears how its log writes end, so its timers, workers and sweeps all run on.
        story.hold(sentBy(zombie).and(request -> request.verb() == StoreRequest.Verb.PUT_IF_ABSENT));
        var compacted = story.ask(
                zombie, new Call.Compact(ORDERS, story.tablet(0).definition().id(), 0));
        story.awaitOwnerOtherThan(zombie);
        assertThat(compacted)
                .as("the table may have been dropped, for all that it knows")
                .isNotDone();

        for (int takeovers = 0; takeovers < 2; takeovers++) {
            story.write(5);
            story.checkpoint();
            story.restartOwner();
            story.pass(15);
        }
        story.cluster.heal();
        story.pass(15);

        assertThat(story.tablet(0).home().published()).containsExactly(4L);
        assertThat(story.rowsInBase()).isEqualTo(20);
    }

    static Stream<Call<?>> questionsAboutNow() {
        return Stream.of(
                new Call.Seal(ORDERS, null, 0, true),
                new Call.ReadTablet(ORDERS, null, 0, true),
                new Call.DescribeTable(ORDERS),
                new Call.ListTables(0, null, null, null, 10),
                new Call.DescribeTable(new TableName("shop", "made_since")));
    }

    @ParameterizedTest
    @MethodSource("questionsAboutNow")
    void deposedOwnerDoesNotAnswerFromItsOldStateEvenIfItsClockStoodStill(Call<?> question) {
        story.pass(10);
        story.rows();
        Machine old = story.owner();
        long deposedFrom = old.host().wallMillis();
        story.estrange(old);
        story.awaitOwnerOtherThan(old);
        old.setClockError(Duration.ofMillis(deposedFrom - old.host().wallMillis()));

        Reply reply = story.await(story.ask(old, question));

        assertThat(reply).extracting("code").isEqualTo(ErrorCode.MOVED);
    }

    @Test
    void fencedOwnerTellsEveryWaitingCallAtOnce() {
        story.write(5);
        var ticket = story.await(story.client.seal(ORDERS)).ticket();
        Machine old = story.owner();
        var log = story.hold(sentBy(old).and(request -> request.verb() == StoreRequest.Verb.PUT_IF_ABSENT));
        story.estrange(old);
        List<CompletableFuture<Reply>> waiting = List.of(
                story.ask(
                        old,
                        new Call.Watch(ORDERS, ticket.tableId(), 0, ticket.generations(), 30_000, ticket.origin())),
                story.ask(old, new Call.OpenStream(ORDERS, ticket.tableId(), 0, "job", "writer", 0)),
                story.ask(old, new Call.Seal(ORDERS, null, 0, true)),
                story.ask(old, new Call.ReadTablet(ORDERS, null, 0, true)));
        story.awaitOwnerOtherThan(old);

        log.lift();
        story.world.runFor(Duration.ofMillis(200));

        assertThat(waiting)
                .allSatisfy(
                        call -> assertThat(call.getNow(null)).extracting("code").isEqualTo(ErrorCode.MOVED));
    }

    @Test
    void idleOwnerWhoseSuccessorDiedUnheardOfStillMergesTheSuccessorsRows() {
        story.pass(60);
        Machine old = story.owner();
        story.estrange(old);
        story.freezeOwner();
        story.write(5);
        story.peersOf(old).forEach(Machine::kill);
        story.pass(30);

        story.cluster.heal();
        story.world.runFor(story.cluster.settings().mergeAge().multipliedBy(2));

        assertThat(story.tablet(0).generations().mergedThrough()).isOne();
        assertThat(story.rowsInBase()).isEqualTo(5);
        assertThat(story.tablet(0).home().published()).containsExactly(1L);
    }

    @Test
    void claimThatLandsInATrimmedHoleIsNotServed() {
        landAClaimInATrimmedHole(false);
    }

    /** Deletions have no order, so all that the claim was built on may still be there. Only the snapshot tells. */
    @Test
    void claimThatLandsInAPartlyTrimmedLogIsNotServed() {
        landAClaimInATrimmedHole(true);
    }

    private void landAClaimInATrimmedHole(boolean trimIsPartial) {
        story.write(5);
        Machine old = story.owner();
        var slowClaim = story.hold(story.logging(LogRecord.Claim.class));
        old.pause();
        story.untilHit(slowClaim);
        story.cluster.machines().forEach(Machine::pause);
        slowClaim.stopMatching();
        var foundation = new TreeMap<>(story.cluster.store().objects());
        foundation.keySet().removeIf(key -> !trimIsPartial || !key.startsWith(Keys.SHARDS) || Keys.isMark(key));
        // News of how far the log has come would stop the claimant too, and safety must not rest on that.
        story.estrange(old);
        old.wake();
        story.confine(story.client, old);
        Client.Writer writer = story.open("job");
        story.await(writer.append(4));
        long end = story.state().position();
        story.await(writer.append(1));
        story.until(
                () -> !story.cluster.store().objects().containsKey(story.state().keyAt(end)));

        foundation.forEach(story.cluster.store().direct()::put);
        slowClaim.lift();
        story.pass(1);
        story.cluster.machines().forEach(Machine::wake);
        story.pass(1);
        story.cluster.machines().forEach(machine -> story.ask(machine, new Call.Seal(ORDERS, null, 0, false)));
        story.pass(1);
        story.cluster.heal();
        story.pass(5);

        assertThat(story.world.coverage().timesOf("a claim landed in a trimmed hole"))
                .isPositive();
        for (Machine machine : story.cluster.machines()) {
            story.await(story.ask(machine, new Call.Seal(ORDERS, null, 0, false)));
        }
        story.write(5);
        assertThat(story.rows()).isEqualTo(15);
    }

    @Test
    void claimantThatMeetsADeadRivalsClaimInATrimmedHoleDoesNotBuildOnIt() {
        Machine owner = story.owner();
        var lastWrite = story.hold(story.logging(LogRecord.Packed.class));
        story.write(5);
        story.untilHit(lastWrite);
        String position = story.state().keyAt(story.state().position() + 1);
        List<Machine> rivals = story.peersOf(owner);
        var claims = rivals.stream()
                .map(rival -> story.hold(sentBy(rival).and(story.logging(LogRecord.Claim.class))))
                .toList();
        owner.pause();
        story.until(() -> claims.stream().anyMatch(claim -> claim.hits() > 0));
        int standby = claims.getFirst().hits() > 0 ? 0 : 1;
        var firstClaim = claims.get(standby);
        var secondClaim = claims.get(1 - standby);
        rivals.get(standby).kill();
        story.untilHit(secondClaim);

        lastWrite.lift();
        owner.wake();
        story.until(() -> story.state().position() == Keys.numberIn(position));
        // A second copy of that write may still be on its way, and would fill the hole.
        story.world.runFor(Duration.ofMillis(50));
        // An owner stores a snapshot of its log's very end only after a long run of records without rows.
        Snapshot atTheEnd = story.state().snapshot();
        story.cluster.store().direct().put(atTheEnd.key(), atTheEnd.encode()).join();
        // Trimming leaves this one object as a witness to the snapshot, but safety must not rest on that.
        story.cluster.store().direct().delete(List.of(position)).join();
        firstClaim.lift();
        story.until(() -> story.cluster.store().objects().containsKey(position));
        assertThat(story.world.coverage().timesOf("a claim landed in a trimmed hole"))
                .isPositive();
        secondClaim.lift();
        story.pass(5);

        assertThat(story.rows()).isEqualTo(5);
    }

    @Test
    void anOwnerThatWakesAfterItsSuccessorHasTrimmedDoesNotSayThatTheStoreLostAnything() {
        var told = new ArrayList<String>();
        try (var traced = new Story(Story.hasty(), 1, new World(1, told::add))) {
            traced.write(1);
            Client.Writer writer = traced.open("job");
            long before = traced.state().position();
            writer.append(1);
            traced.until(() -> traced.state().position() > before);
            Machine old = traced.freezeOwner();
            traced.estrange(old);
            traced.cleanUp();

            old.wake();
            traced.until(() -> old.count(Count.CLAIMS_LOST) > 0);
        }
        assertThat(told)
                .filteredOn(line -> line.contains("no longer serving"))
                .isNotEmpty()
                .noneMatch(line -> line.contains("the store has lost"));
    }
}
