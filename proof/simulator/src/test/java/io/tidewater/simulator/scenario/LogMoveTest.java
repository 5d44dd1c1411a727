package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.sentBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.LogFolder;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.runtime.Counters.Count;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.cluster.LostLog;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.world.Fate;
import io.tidewater.simulator.world.Rule;
import io.tidewater.simulator.world.SimulatedStore;
import io.tidewater.simulator.world.StoreRequest;
import io.tidewater.simulator.world.StoreRequest.Verb;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Logs that change their bucket. */
class LogMoveTest {
    private static final ShardId SHARD = ShardId.root(0, 1);
    private static final LogFolder FIRST = LogFolder.firstOf(SHARD);

    @AutoClose
    final Story story = new Story();

    private final SimulatedStore store = story.cluster.store();
    private Client.Writer writer;

    @BeforeEach
    void fallQuiet() {
        writer = story.open("job");
        story.pass(27);
    }

    @Test
    void aLogLeavesASlowBucketWithItsPacksAndSnapshotsAndComesBackLater() {
        var slow = slowDown(0);
        writeFor(10);

        assertThat(bucket()).isOne();
        assertThat(story.world.runUntil(writer.append(1)::isDone, Duration.ofMillis(300)))
                .isTrue();
        writeFor(20);
        assertThat(store.bucketOf(story.state().packs().getLast().key())).isOne();
        assertThat(keysUnder(FIRST.snapshots())).isNotEmpty().allMatch(LogFolder::isMarker);
        assertThat(keysUnder(FIRST.log()))
                .isEqualTo(story.state().fences().stream()
                        .map(story.state()::keyAt)
                        .filter(key -> key.startsWith(FIRST.log()))
                        .toList());

        story.pass(120);
        assertThat(story.count(Count.LOG_MOVES)).isOne();
        slow.lift();
        story.pass(30);
        assertThat(bucket()).isZero();
        story.restartOwner();
        assertThat(story.rows()).isEqualTo(301);
    }

    @Test
    void itLeavesOneThatThrottlesMostWrites() {
        story.when(in(0).and(request -> request.puts() && story.world.dice().chance(0.85)), Fate.THROTTLED);

        writeFor(30);

        assertThat(bucket()).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noneMovesWhenEveryBucketIsSlow(boolean forItsOwnerAlone) {
        store.delay(forItsOwnerAlone ? sentBy(story.owner()) : _ -> true, Duration.ofSeconds(1));

        writeFor(30);
        story.cluster.heal();
        writeFor(10);

        assertThat(story.count(Count.LOG_MOVES)).isZero();
    }

    @Test
    void logsSpreadOverAddedBuckets() {
        try (var wide = new Story(Story.hasty().shards(4), 4)) {
            wide.write(5);
            wide.cluster.store().addBucket();
            wide.cluster.store().addBucket();
            wide.pass(120);

            assertThat(wide.cluster.auditors().history().manifests())
                    .map(state -> wide.cluster.store().bucketOf(state.folder().log()))
                    .containsExactly(0, 1, 2, 3);
            wide.cluster.machines().forEach(Machine::kill);
            wide.cluster.machines().forEach(Machine::start);
            assertThat(wide.rows()).isEqualTo(5);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTakeoverDoesNotNeedTheBucketThatTheLogHasLeft(boolean cold) {
        moveFrom(0);
        writeFor(5);
        story.when(in(0), Fate.VANISHES);

        (cold ? story.cluster.machines() : List.of(story.owner())).forEach(Machine::kill);
        story.cluster.machines().stream().filter(_ -> cold).forEach(Machine::start);

        assertThat(story.world.runUntil(writer.append(1)::isDone, Duration.ofSeconds(cold ? 30 : 3)))
                .isTrue();
    }

    @Test
    void writesThatALinkHasPassedAreSentAgainInTheirOrder() {
        slowDown(0);
        story.hold(in(0).and(story.logging(LogRecord.Append.class)));
        var first = writer.append(2);
        story.pass(1);
        var second = writer.append(3);

        story.until(() -> story.count(Count.LOG_MOVES) > 0);
        story.pass(1);

        assertThat(first).isCompleted();
        assertThat(second).isCompleted();
        assertThat(story.state().rowsAdded()).isEqualTo(5);
        assertThat(story.world.coverage().timesOf("replied offset_gap")).isZero();
    }

    @Test
    void aLinkThatFindsItsOwnersWriteThereGoesAfterIt() {
        slowDown(0);
        story.when(in(0).and(story.logging(LogRecord.Append.class)), Fate.LANDS_UNANSWERED);
        long position = story.state().position();

        story.await(writer.append(2));
        story.until(() -> story.count(Count.LOG_MOVES) > 0);

        assertThat(story.state().fences().getLast()).isGreaterThan(position + 1);
        assertThat(story.rows()).isEqualTo(2);
    }

    /** Deletions have no order, so the objects that the mover reads back may still be there. Only the snapshot tells. */
    @Test
    void aMoverWhoseLinkLandsInATrimmedHoleSendsNothingAgain() {
        Machine old = story.owner();
        String position = story.state().keyAt(story.state().position() + 1);
        var foundation = new TreeMap<>(store.objects().subMap(FIRST.log(), position));
        var slow = slowDown(0);
        var unanswered = story.when(sentBy(old).and(story.logging(LogRecord.Append.class)), Fate.LANDS_UNANSWERED);
        var links = story.hold(sentBy(old).and(story.logging(LogRecord.Claim.class)));
        writer.append(2);
        story.untilHit(links);
        slow.lift();
        unanswered.lift();
        story.hold(sentBy(old).and(story.logging(LogRecord.Append.class)));
        story.estrange(old);
        story.freezeOwner();
        story.write(1);
        story.until(() -> !store.objects().containsKey(position));

        foundation.forEach(store.direct()::put);
        story.hold(request -> request.verb() == Verb.DELETE);
        links.lift();
        old.wake();
        story.pass(5);

        assertThat(story.world.coverage().timesOf("a claim landed in a trimmed hole"))
                .isPositive();
        assertThat(old.count(Count.LOG_MOVES)).isZero();
    }

    @Test
    void aLateTrimOfTheOldBucketSparesALogThatHasComeBack() {
        var listing = story.hold(request -> bucket() == 1 && request.key().equals(FIRST.log()));
        moveFrom(0);
        story.untilHit(listing);
        var stillListing = story.hold(request -> request.key().equals(FIRST.log()));
        story.hold(request ->
                request.puts() && request.key().startsWith(FIRST.snapshots()) && !LogFolder.isMarker(request.key()));
        moveFrom(1);
        story.await(writer.append(1));

        listing.lift();
        stillListing.lift();
        story.pass(5);

        assertThat(store.objects())
                .containsKey(story.state().keyAt(story.state().position()));
    }

    @Test
    void aShardThatHasMovedSplitsAndIsClearedAwayFromBothBuckets() {
        moveFrom(0);
        int rows = story.rows();
        var parent = story.state();

        story.await(story.client.router().call(new Call.SplitShard(0, SHARD.name())));
        story.checkpoint();
        story.pass(10);
        story.cluster.machines().forEach(Machine::kill);
        story.cluster.machines().forEach(Machine::start);

        assertThat(story.rows()).isEqualTo(rows);
        assertThat(keysUnder(Keys.SHARDS + SHARD + "/"))
                .filteredOn(key -> !Keys.isMark(key) && !LogFolder.isMarker(key))
                .filteredOn(key -> parent.fences().stream().map(parent::keyAt).noneMatch(key::equals))
                .containsExactly(parent.folder().snapshot(parent.position() + 1));
    }

    @Test
    @ExpectedToFail(
            value = "Packs stay in the bucket that the log has left",
            withExceptions = MultipleFailuresError.class)
    void aTableWhoseLogAndFilesAreElsewhereIsNotHeldUpByTheSlowBucket() {
        TableName table = IntStream.range(0, 100)
                .mapToObj(number -> story.await(story.client.createTable(new TableName("shop", "t" + number), 1))
                        .name())
                .filter(name -> store.bucketOf(story.cluster
                                .auditors()
                                .history()
                                .tablet(name, 0)
                                .home()
                                .base()
                                .metadataKey())
                        == 1)
                .findFirst()
                .orElseThrow();
        story.await(story.client.open(table, "job").thenCompose(job -> job.append(1)));
        story.pass(5);
        slowDown(0);
        writeFor(60);
        assertThat(bucket()).isOne();
        var narrow = story.hold(in(0).and(Story.reading(".pack")));
        story.owner().kill();
        story.cluster.machines().forEach(machine -> machine.disk().wipe());
        story.await(writer.append(1));

        var checkpoint = story.client.checkpoint(table);
        story.pass(15);
        boolean doneMeanwhile = checkpoint.isDone();
        narrow.lift();
        story.await(checkpoint);

        assertSoftly(fault -> fault.assertThat(doneMeanwhile).isTrue());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void anOwnerWhoseLinkIsLostAcknowledgesNothingAfterTheLossIsAccepted(int laterWrites) {
        var snapshots = story.when(request -> request.puts() && request.key().contains("/snapshots/"), Fate.FAILS);
        var slow = slowDown(0);
        writer.append(1);
        story.until(() -> story.count(Count.LOG_MOVES) > 0);
        for (int i = 0; i < laterWrites; i++) {
            story.await(writer.append(1));
        }
        Machine old = story.owner();
        story.cluster.machines().forEach(Machine::pause);
        slow.lift();
        long link = story.state().fences().getLast();

        assertThat(new LostLog(story.cluster).accept(SHARD, link - 1, link, link))
                .isTrue();
        story.estrange(old);
        story.confine(story.client, old);
        old.wake();
        var late = writer.append(1);
        story.pass(3);

        assertThat(late).isNotDone();
        assertThat(old.count(Count.CLAIMS_LOST)).isOne();
        snapshots.lift();
        story.client.host().kill();
    }

    private void moveFrom(int bucket) {
        var slow = slowDown(bucket);
        long moves = story.count(Count.LOG_MOVES);
        for (int second = 0; second < 30 && story.count(Count.LOG_MOVES) == moves; second++) {
            writeFor(1);
        }
        slow.lift();
        story.await(writer.append(1));
        assertThat(bucket()).isNotEqualTo(bucket);
    }

    private Rule<StoreRequest, Duration> slowDown(int bucket) {
        return store.delay(in(bucket), Duration.ofSeconds(2));
    }

    private void writeFor(int seconds) {
        for (int i = 0; i < 10 * seconds; i++) {
            writer.append(1);
            story.world.runFor(Duration.ofMillis(100));
        }
    }

    private int bucket() {
        return store.bucketOf(story.state().folder().log());
    }

    private Predicate<StoreRequest> in(int bucket) {
        return request -> store.bucketOf(request.key()) == bucket;
    }

    private List<String> keysUnder(String prefix) {
        return store.objects().keySet().stream()
                .filter(key -> key.startsWith(prefix) && !Keys.isLogTrial(key))
                .toList();
    }
}
