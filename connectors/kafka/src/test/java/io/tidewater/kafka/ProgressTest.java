package io.tidewater.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidewater.api.schema.Type;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each record is stored once, or the task stops, whatever happens to tasks, offsets, topics and tables. */
class ProgressTest extends SinkScenarios {
    @Test
    void recordsThatAreReadAgainAreStoredOnceThoughCompactionHasLeftGaps() {
        topic.writeIds(0, 5);
        worker().catchUp();
        topic.write(null);
        topic.writeIds(5, 8);
        topic.records.keySet().removeAll(List.of(1L, 4L, 6L));
        reset();

        worker().catchUp();

        assertThat(ids(table)).containsExactly(0L, 1L, 2L, 3L, 4L, 6L, 7L);
    }

    @Test
    void aZombieStoresNothingThatItHeld() {
        topic.writeIds(0, 3);
        FakeWorker zombie = worker().poll();
        topic.writeIds(3, 5);
        worker().catchUp();

        zombie.commit();

        assertThat(ids(table)).isEqualTo(upTo(5));
    }

    @Test
    void aZombieCommitsNoOffsetForRecordsThatNobodyHasStored() {
        topic.writeIds(0, 2);
        FakeWorker zombie = worker().catchUp();
        topic.writeIds(2, 5);
        zombie.poll();
        worker().pollBefore(3).commit();

        zombie.commit();

        assertThat(ids(table)).isEqualTo(upTo(3));
        assertThat(topic.committed).isLessThanOrEqualTo(3);
        worker().catchUp();
        assertThat(ids(table)).isEqualTo(upTo(5));
    }

    @Test
    void aTaskThatAZombieHasFencedReadsAgainFromWhatItHadStored() {
        FakeWorker zombie = worker();
        topic.writeIds(0, 2);
        FakeWorker owner = worker().catchUp();
        topic.writeIds(2, 8);
        owner.poll();
        zombie.pollBefore(5).commit();

        owner.commit();
        assertThat(topic.committed).as("before Connect has gone back").isEqualTo(2);
        owner.catchUp();

        assertThat(owner.rewinds).as("the last stored record").containsExactly(1L);
        assertThat(ids(table)).isEqualTo(upTo(8));
    }

    @ParameterizedTest
    @CsvSource({"3, true", "5, true", "9, true", "3, false", "9, false"})
    void aTopicThatIsMadeAgainIsStoredWhole(int length, boolean whileRunning) {
        topic.writeIds(0, 5);
        FakeWorker first = worker().catchUp();
        topic.makeAgain();
        topic.writeIds(5, 5L + length);

        (whileRunning ? first : worker()).catchUp();

        assertThat(ids(table)).isEqualTo(upTo(5 + length));
    }

    @Test
    void aConnectorThatStartsAtTheEndSkipsNothingOfATopicThatWasMadeAgainWhileItWasAway() {
        String latest = "consumer.override.auto.offset.reset=latest";
        FakeWorker first = worker(latest);
        topic.writeIds(0, 2);
        first.catchUp();
        topic.makeAgain();
        topic.writeIds(2, 5);

        worker(latest).catchUp();

        assertThat(ids(table)).isEqualTo(upTo(5));
    }

    @Test
    void aConnectorThatStartsAtTheEndSkipsNothingOfARemadeTopicThatFeedsAnotherTable() {
        String latest = "consumer.override.auto.offset.reset=latest";
        FakeWorker first = worker(byKind, latest);
        topic.write(Map.of("id", -1, "kind", "earlier"));
        first.catchUp();
        topic.makeAgain();
        writeClicks(0, 1);
        FakeWorker second = worker(byKind, latest);
        writeClicks(1, 2);

        second.catchUp();

        assertThat(ids(namespace + ".earlier")).containsExactly(-1L);
        assertThat(ids(table)).isEqualTo(upTo(2));
    }

    @Test
    void aDeadLetterWhoseOffsetAnUncleanElectionReusesDoublesNothing() {
        topic.writeIds(0, 1);
        topic.write("text");
        topic.writeIds(1, 2);
        worker(DEAD_LETTERS).catchUp();
        topic.electLeaderWith(1);
        topic.writeIds(2, 5);
        worker().catchUp();

        reset();
        worker().catchUp();

        assertThat(ids(table)).isEqualTo(upTo(5));
    }

    @Test
    void recordsThatAreReadAgainAfterAnElectionBringNoDroppedTableBack() {
        writeKinds("rare", "gone", "gone", "clicks");
        worker(byKind).catchUp();
        client.dropTable(namespace + ".gone");
        topic.electLeaderWith(3);
        topic.write(Map.of("id", 4, "kind", "rare"));

        worker(byKind).poll().pollBefore(2).commit();
        worker(byKind).catchUp();

        assertThat(ids(namespace + ".rare")).containsExactly(0L, 4L);
        assertThatThrownBy(() -> client.describeTable(namespace + ".gone")).hasMessageContaining("gone");
    }

    @Test
    void aRestoreToBeforeACleanElectionReadsOnlyFromTheLastRecordThatItKept() {
        topic.writeIds(0, 3);
        worker().catchUp();
        Runnable restore = node.backUp(table);
        topic.electLeaderWith(topic.end);
        topic.writeIds(3, 5);
        worker().catchUp();
        restore.run();

        FakeWorker refilling = worker().catchUp();

        assertThat(refilling.firstSeek).isEqualTo(2);
        assertThat(refilling.rewinds).isEmpty();
        assertThat(ids(table)).isEqualTo(upTo(5));
    }

    @Test
    void aNewTopicIsStoredOnceThoughABrokerStillGivesTheOldId() {
        topic.writeIds(0, 2);
        FakeWorker worker = worker().catchUp();
        topic.makeAgain();
        topic.writeIds(2, 6);

        topic.outdated = true;
        worker.poll().commit().poll().poll().commit();
        topic.outdated = false;
        worker.catchUp();

        assertThat(ids(table)).isEqualTo(upTo(6));
    }

    @Test
    void aDroppedTableFailsTheTaskAndIsFilledAgainAfterAReset() {
        topic.writeIds(0, 2);
        FakeWorker first = worker().catchUp();
        client.dropTable(table);
        topic.writeIds(2, 3);
        assertThatThrownBy(first::catchUp).hasMessageContaining(table);
        assertThat(topic.committed).isEqualTo(2);
        assertThatEveryTaskStops("no longer has the stream");
        assertThatThrownBy(() -> client.describeTable(table))
                .as("its name stays free for a restore")
                .hasMessageContaining(table);

        reset();
        worker().catchUp();

        assertThat(ids(table)).isEqualTo(upTo(3));
    }

    @Test
    void refillingOneTableUndoesNoSkipInAnother() {
        List.of("clicks", "busy").forEach(kind -> topic.write(Map.of("id", topic.end, "kind", kind)));
        worker(byKind).catchUp();
        Runnable restore = node.backUp(namespace + ".busy");
        topic.write(Map.of("id", 2, "kind", "clicks"));
        topic.write("text");
        setOffset(4);
        topic.write(Map.of("id", 4, "kind", "busy"));
        worker(byKind).catchUp();
        restore.run();
        List.of("busy", "clicks").forEach(kind -> topic.write(Map.of("id", topic.end, "kind", kind)));

        worker(byKind).catchUp();

        assertThat(ids(namespace + ".busy")).containsExactly(1L, 4L, 5L);
        assertThat(ids(table)).containsExactly(0L, 6L);
    }

    /** An accepted loss fences the writer and takes its cursor back, in the same table. */
    @Test
    void aRunningTaskFollowsACursorThatHasGoneBack() {
        topic.writeIds(0, 2);
        FakeWorker worker = worker().catchUp();
        var stream = client.listStreams(table).getFirst();
        topic.writeIds(2, 5);
        worker.catchUp();
        client.delete(table, "id >= 2");
        client.await(node.open(table, stream.name()).saveCursor(stream.cursor()));
        topic.writeIds(5, 6);

        worker.catchUp();

        assertThat(ids(table)).isEqualTo(upTo(6));
    }

    @Test
    void aTableThatIsSeldomWrittenNeedsNoEarlierRecords() {
        List.of("rare", "clicks", "clicks").forEach(kind -> topic.write(Map.of("id", topic.end, "kind", kind)));
        worker(byKind).catchUp();
        topic.expireBefore(3);
        topic.write(Map.of("id", 3, "kind", "rare"));

        assertThat(worker(byKind).catchUp().rewinds).isEmpty();
        assertThat(ids(namespace + ".rare")).containsExactly(0L, 3L);
    }

    @Test
    void aConnectorThatStartsAtTheEndGoesOnFromItsCursorThoughItNeverCommitted() {
        String latest = "consumer.override.auto.offset.reset=latest";
        topic.writeIds(-2, 0);
        FakeWorker first = worker(latest);
        topic.writeIds(0, 2);
        first.catchUp();
        topic.forgetCommit();
        topic.writeIds(2, 4);
        FakeWorker second = worker(latest);
        topic.writeIds(4, 5);

        second.catchUp();

        assertThat(ids(table)).isEqualTo(upTo(5));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recordsThatReuseOffsetsAfterAnUncleanElectionAreStored(boolean whileRunning) {
        topic.writeIds(0, 5);
        FakeWorker first = worker().catchUp();
        topic.electLeaderWith(2);
        topic.writeIds(5, 10);

        // A running consumer goes back by itself to where the two logs part.
        first.offset(topic.partition, 2);
        (whileRunning ? first : worker()).catchUp();
        assertThat(ids(table)).isEqualTo(upTo(10));

        reset();
        worker().catchUp();
        assertThat(ids(table)).isEqualTo(upTo(10));
    }

    @ParameterizedTest
    @CsvSource({"2, 1", "2, 3", "2, 6", "0, 1"})
    void aRestoreToBeforeAnUncleanElectionLosesNoRecordThatReusedAnOffset(int kept, int reusing) {
        topic.writeIds(0, 5);
        worker().catchUp();
        Runnable restore = node.backUp(table);
        topic.electLeaderWith(kept);
        topic.writeIds(5, 5L + reusing);
        FakeWorker running = worker();
        running.offset(topic.partition, kept);
        running.catchUp();
        assertThat(ids(table)).isEqualTo(upTo(5 + reusing));
        restore.run();
        topic.writeIds(5L + reusing, 6L + reusing);

        worker().poll().pollBefore(1).commit();
        worker().catchUp();

        assertThat(ids(table)).isEqualTo(upTo(6 + reusing));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void aKillWhileARestoreToBeforeAnUncleanElectionIsMendedLosesNothing(int polls) {
        topic.writeIds(0, 5);
        worker().catchUp();
        Runnable restore = node.backUp(table);
        topic.electLeaderWith(2);
        topic.writeIds(5, 7);
        FakeWorker running = worker();
        running.offset(topic.partition, 2);
        running.catchUp();
        restore.run();
        topic.writeIds(7, 8);
        String note = topic.note;

        FakeWorker killed = worker().poll();
        upTo(polls).forEach(_ -> killed.pollBefore(polls).commit());
        topic.committed = 4;
        topic.note = note;
        worker().catchUp();

        assertThat(ids(table)).isEqualTo(upTo(8));
    }

    @Test
    void aRestoreToBeforeACleanElectionDoublesNothingAndUndoesNoSkip() {
        List.of("clicks", "busy", "busy").forEach(kind -> topic.write(Map.of("id", topic.end, "kind", kind)));
        setOffset(2);
        topic.write(Map.of("id", 3, "kind", "clicks"));
        worker(byKind).catchUp();
        Runnable restore = node.backUp(table);
        topic.electLeaderWith(topic.end);
        topic.write(Map.of("id", 4, "kind", "busy"));
        worker(byKind).catchUp();
        restore.run();
        topic.write(Map.of("id", 5, "kind", "clicks"));

        worker(byKind).catchUp();

        assertThat(ids(table)).containsExactly(3L, 5L);
        assertThat(ids(namespace + ".busy")).containsExactly(2L, 4L);
    }

    @Test
    void anUncleanElectionIsNoticedThoughAMarkerHasTheLastRecordsOffset() {
        topic.writeIds(0, 5);
        worker().catchUp();
        topic.electLeaderWith(2);
        topic.writeIds(5, 7);
        topic.end++;
        topic.writeIds(7, 9);

        worker().catchUp();

        assertThat(ids(table)).isEqualTo(upTo(9));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCleanElectionDoublesNothingThoughTheLastRecordIsGone(boolean expired) {
        topic.writeIds(0, 5);
        worker().catchUp();
        topic.electLeaderWith(5);
        topic.records.remove(4L);
        topic.expireBefore(expired ? 5 : 0);
        topic.writeIds(5, 7);

        worker().catchUp();

        assertThat(ids(table)).isEqualTo(upTo(7));
    }

    @Test
    void aSkippedRecordStaysOutAfterACleanElectionThoughTheLastRecordIsGone() {
        topic.write(Map.of("id", 0, "kind", "clicks"));
        worker(byKind).catchUp();
        topic.write(Map.of("id", 1, "kind", "clicks"));
        setOffset(2);
        topic.write(Map.of("id", 2, "kind", "busy"));
        worker(byKind).catchUp();
        topic.electLeaderWith(topic.end);
        topic.records.remove(2L);
        topic.write(Map.of("id", 3, "kind", "busy"));

        worker(byKind).catchUp();

        assertThat(ids(namespace + ".busy")).containsExactly(2L, 3L);
        assertThat(ids(table)).isEqualTo(upTo(1));
    }

    @Test
    void aCleanElectionHasNothingReadAgain() {
        topic.writeIds(0, 5);
        worker().catchUp();
        topic.electLeaderWith(5);
        topic.writeIds(5, 7);

        assertThat(worker().catchUp().rewinds).isEmpty();
        assertThat(ids(table)).isEqualTo(upTo(7));
    }

    @Test
    void anEarlierLeadersRecordsBeyondTheCursorStopTheTask() {
        topic.leaderEpoch = 1;
        topic.writeIds(0, 2);
        FakeWorker worker = worker().catchUp();
        topic.leaderEpoch = 0;
        topic.writeIds(2, 3);

        assertThatThrownBy(worker::catchUp).hasMessageContaining("two unclean leader elections");
    }

    @Test
    void brokersThatStillLackTheTopicAfterAMinuteFailTheTask() {
        topic.known = false;
        FakeWorker worker = worker().poll();

        worker.nanos += Duration.ofMinutes(2).toNanos();

        assertThatThrownBy(worker::poll).hasMessageContaining("have no topic clicks");
    }

    @Test
    void aTopicWithoutAnIdIsRefused() {
        topic.hasId = false;
        topic.writeIds(0, 1);

        assertThatEveryTaskStops("no id");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTopicThatGainsAnIdAfterTheLastReleaseStoredItStopsTheTask(boolean hasCommit) {
        topic.hasId = false;
        topic.writeIds(0, 3);
        storeAsTheLastRelease(table, 3, "3@0 #home.reading");
        commitAsTheLastRelease(3, "0;CHOSEN;0;0;0;id");
        topic.committed = hasCommit ? 3 : -1;
        topic.hasId = true;
        topic.writeIds(3, 5);
        assertThatEveryTaskStops("under another topic id");
        reset();
        assertThatEveryTaskStops("under another topic id");

        setOffset(3);
        worker().catchUp();
        reset();
        worker().catchUp();

        assertThat(ids(table)).isEqualTo(upTo(5));
    }

    @ParameterizedTest
    @CsvSource({
        "earliest, running, a record", "earliest, running, nothing", "earliest, running, a refused record",
        "earliest, restarted, a record", "earliest, uncommitted, a record", "latest, running, a record",
        "latest, running, nothing", "latest, running, a refused record", "latest, restarted, nothing"
    })
    void retentionThatOvertakesTheSinkStopsEveryTaskUntilTheOffsetIsSet(String start, String task, String then) {
        String offsetReset = "consumer.override.auto.offset.reset=" + start;
        FakeWorker first = worker(offsetReset);
        topic.writeIds(0, 2);
        first.poll().poll();
        if (!task.equals("running")) {
            first.commit();
        }
        if (task.equals("uncommitted")) {
            topic.forgetCommit();
        }
        topic.writeIds(2, then.equals("nothing") ? 4 : 6);
        topic.expireBefore(4);
        if (then.contains("refused")) {
            topic.refused.addAll(List.of(4L, 5L));
        }

        if (task.equals("running")) {
            assertThatThrownBy(() -> first.poll().commit().poll()).hasMessageContaining("offsets 2 to 3");
            first.commit();
        }
        assertThatEveryTaskStops("offset to 4 to go on without them", offsetReset);
        assertThat(ids(table)).isEqualTo(upTo(2));

        setOffset(4);
        worker(offsetReset).catchUp();
        assertThat(ids(table)).isEqualTo(then.equals("a record") ? List.of(0L, 1L, 4L, 5L) : upTo(2));
    }

    @Test
    void aMarkerThatRetentionDeletesFromAQuietPartitionIsNoGap() {
        topic.writeIds(0, 2);
        FakeWorker worker = worker().catchUp();
        topic.end++;
        worker.poll().commit().poll().commit();
        topic.expireBefore(3);
        topic.writeIds(2, 3);

        worker().catchUp();

        assertThat(ids(table)).isEqualTo(upTo(3));
    }

    @Test
    void aNewConnectorBeginsWithWhatKafkaStillHas() {
        topic.writeIds(0, 3);
        topic.expireBefore(2);

        worker().catchUp();

        assertThat(ids(table)).containsExactly(2L);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void anOffsetThatWasChangedBehindConnectsBackStopsEveryTaskUntilItIsSet(int offset) {
        topic.writeIds(0, 2);
        worker().catchUp();
        topic.writeIds(2, 5);
        topic.commit(offset);
        assertThatEveryTaskStops("offset to " + offset + " if that was meant, or to 2");

        setOffset(offset);
        worker().catchUp();

        assertThat(ids(table)).isEqualTo(offset == 1 ? upTo(5) : List.of(0L, 1L, 4L));
    }

    @Test
    void anOffsetBeyondTheEndIsRefusedAndChangesNothing() {
        topic.writeIds(0, 2);

        assertThatThrownBy(() -> setOffset(3)).hasMessageContaining("ends at offset 2");

        worker().catchUp();
        assertThat(ids(table)).isEqualTo(upTo(2));
    }

    @Test
    void aLateCommitForAnEarlierTopicSkipsNothing() {
        topic.writeIds(0, 5);
        worker().catchUp();
        String note = topic.note;
        topic.makeAgain();
        topic.writeIds(5, 12);
        topic.committed = 5;
        topic.note = note;

        worker().catchUp();

        assertThat(ids(table)).isEqualTo(upTo(12));
    }

    @Test
    void aRestoredTableIsRefilledThoughItGetsNoNewRecord() {
        loseFromTwoToFive();

        worker().catchUp();

        assertThat(ids(table)).isEqualTo(upTo(5));
        assertThat(worker().firstSeek).as("the refill is not repeated").isEqualTo(4);
    }

    @ParameterizedTest
    @CsvSource({"retention, begins at 3", "compaction, compaction may"})
    void aLossThatKafkaCannotFillStopsEveryTaskUntilTheOffsetIsSet(String cause, String words) {
        loseFromTwoToFive();
        topic.compacted = cause.equals("compaction");
        topic.expireBefore(topic.compacted ? 0 : 3);
        topic.records.remove(2L);
        assertThatEveryTaskStops(words);

        setOffset(2);
        worker().catchUp();

        assertThat(ids(table)).containsExactly(0L, 1L, 3L, 4L);
    }

    @Test
    void anOffsetThatIsSetAfterARestoreLeavesOutWhatThatLost() {
        loseFromTwoToFive();
        topic.writeIds(5, 6);
        setOffset(5);

        worker().pollBefore(5).commit();
        worker().catchUp();

        assertThat(ids(table)).containsExactly(0L, 1L, 5L);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void aRestoreAfterASkipIsRefilledWithoutTheSkippedRecords(boolean byField, boolean hasRun) {
        String[] route = byField ? new String[] {byKind} : new String[0];
        writeClicks(0, 1);
        worker(route).catchUp();
        Runnable restore = node.backUp(table);
        writeClicks(1, 2);
        worker(route).catchUp();
        writeClicks(2, 5);
        setOffset(4, route);
        if (hasRun) {
            worker(route).catchUp();
        }
        restore.run();

        worker(route).catchUp();

        assertThat(ids(table)).containsExactly(0L, 1L, 4L);
    }

    @Test
    void anOffsetThatIsSetPastStoredRecordsDoesNotSkipThemInARefill() {
        topic.writeIds(0, 1);
        worker().catchUp();
        Runnable restore = node.backUp(table);
        topic.writeIds(1, 3);
        worker().catchUp();
        topic.writeIds(3, 5);
        reset();
        setOffset(4);
        restore.run();

        worker().catchUp();

        assertThat(ids(table)).containsExactly(0L, 1L, 2L, 4L);
    }

    @Test
    void aResetStoresNoDeadLetterThatATableHasPassed() {
        client.createTable(table, "id long");
        topic.write(Map.of("id", 0, "url", "/"));
        topic.writeIds(1, 2);
        worker(DEAD_LETTERS).catchUp();
        client.addColumn(table, "url", Type.STRING);
        topic.write(Map.of("id", 0, "url", "/"));

        reset();
        worker().catchUp();

        assertThat(ids(table)).as("it was sent again").isEqualTo(upTo(2));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTableThatWasMadeAgainStopsEveryTaskUntilAReset(boolean afterTheReset) {
        topic.writeIds(0, 2);
        worker().catchUp();
        if (afterTheReset) {
            reset();
        }
        client.dropTable(table);
        client.createTable(table, "id long");
        if (!afterTheReset) {
            assertThatEveryTaskStops("offset to 0 to store them again, or to 2");
            reset();
        }

        worker().catchUp();

        assertThat(ids(table)).isEqualTo(upTo(2));
    }

    @Test
    void aDroppedTableThatGetsNoNewRecordStopsNoTaskAndStaysAwayInARefill() {
        writeKinds("clicks");
        worker(byKind).catchUp();
        Runnable restore = node.backUp(table);
        writeKinds("gone", "clicks");
        worker(byKind).catchUp();
        client.dropTable(namespace + ".gone");
        restore.run();

        worker(byKind).catchUp();

        assertThat(ids(table)).containsExactly(0L, 2L);
        assertThatThrownBy(() -> client.describeTable(namespace + ".gone")).hasMessageContaining("gone");
    }

    @Test
    void aPartitionMayFeedMoreTablesThanOneCursorCanList() {
        List<String> kinds = upTo(210).stream().map(n -> "t".repeat(100) + n).toList();
        writeKinds(kinds.toArray(String[]::new));
        worker(byKind).catchUp();
        assertThat(client.listStreams(namespace + ".kafka_progress")).hasSizeGreaterThan(2);
        writeKinds(kinds.toArray(String[]::new));
        worker(byKind).catchUp();

        for (int n : List.of(0, 100, 209)) {
            String remade = namespace + "." + kinds.get(n);
            Runnable restore = node.backUp(remade);
            client.dropTable(remade);
            client.createTable(remade, "id long, kind string");
            assertThatThrownBy(() -> worker(byKind)).hasMessageContaining(remade + " had records");
            restore.run();
        }
    }

    @Test
    void lostProgressStopsEveryTaskUntilTheOffsetIsSet() {
        topic.writeIds(0, 2);
        worker().catchUp();
        client.dropTable(namespace + ".kafka_progress");
        topic.writeIds(2, 3);
        assertThatEveryTaskStops("has no progress");

        setOffset(0);
        worker().catchUp();

        assertThat(ids(table)).isEqualTo(upTo(3));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestoreOfTheProgressAndItsTableLosesNothing(boolean progressIsOlder) {
        List<String> tables = List.of(table, namespace + ".kafka_progress");
        var restores = new ArrayList<Runnable>();
        for (String each : progressIsOlder ? tables.reversed() : tables) {
            topic.writeIds(topic.end, topic.end + 2);
            worker().catchUp();
            restores.add(node.backUp(each));
        }
        topic.writeIds(4, 6);
        worker().catchUp();
        restores.forEach(Runnable::run);

        worker().catchUp();

        assertThat(ids(table)).isEqualTo(upTo(6));
    }

    @Test
    void aRestoreOfTheProgressTooStopsEveryTaskIfCompactionMayHaveRemovedRecords() {
        topic.compacted = true;
        topic.writeIds(0, 2);
        worker().catchUp();
        List<Runnable> restores = List.of(node.backUp(table), node.backUp(namespace + ".kafka_progress"));
        topic.writeIds(2, 5);
        worker().catchUp();
        topic.records.remove(2L);
        restores.forEach(Runnable::run);
        assertThatEveryTaskStops("compaction may");

        setOffset(2);
        worker().catchUp();

        assertThat(ids(table)).containsExactly(0L, 1L, 3L, 4L);
    }

    @Test
    void aTokenForOneNamespaceKeepsTheProgressThere() {
        topic = new FakeTopic("owned.clicks");
        topic.writeIds(0, 2);

        worker("tidewater.table=${topic}", "tidewater.token=" + TestNode.OWNER).catchUp();

        assertThat(ids("owned.clicks")).isEqualTo(upTo(2));
        assertThat(client.listStreams("owned.kafka_progress")).isNotEmpty();
    }

    @Test
    void aProgressTableThatTheTokenMayOnlyReadIsPassedOver() {
        client.createTable("kafka.kafka_progress", "unused string");
        client.createTable("written.clicks", "id long");
        topic = new FakeTopic("written.clicks");
        topic.writeIds(0, 2);

        worker("tidewater.table=${topic}", "tidewater.token=" + TestNode.WRITER).catchUp();

        assertThat(ids("written.clicks")).isEqualTo(upTo(2));
    }

    @Test
    void aTopicThatATransformRenamesNeedsNoRightToTheTableOfItsFirstName() {
        topic = new FakeTopic("prod.views");
        topic.renamed = "owned.views";
        topic.writeIds(0, 2);

        worker(
                        "tidewater.table=${topic}",
                        "transforms=rename",
                        "tidewater.token=" + TestNode.OWNER,
                        "tidewater.progress.table=owned.progress")
                .catchUp();

        assertThat(ids("owned.views")).isEqualTo(upTo(2));
    }

    @Test
    void aSecondConnectorOfOneNameUsesTheProgressTableThatItNames() {
        client.createTable("written.twins", "id long");
        client.createTable("written.second", "unused string");
        String route = "tidewater.table=written.twins";
        String token = "tidewater.token=" + TestNode.WRITER;
        topic = new FakeTopic("twins");
        topic.writeIds(0, 2);
        worker(route, token).catchUp();
        moveToAMirror("twins");
        topic.writeIds(2, 4);
        assertThatEveryTaskStops("give it its own", route, token);

        String[] own = {route, token, "tidewater.progress.table=written.second"};
        setOffset(0, own);
        worker(own).catchUp();

        assertThat(ids("written.twins")).isEqualTo(upTo(4));
        assertThat(client.listStreams("written.second")).isNotEmpty();
    }

    @ParameterizedTest
    @CsvSource({"clicks, false, false", "clicks, true, false", "clicks, true, true", "first.clicks, false, true"})
    void aMirrorStopsEveryTaskUntilTheOffsetIsSetAndNoResetGoesBackPastThat(
            String name, boolean byField, boolean hasCommit) {
        String route = byField ? byKind : "tidewater.table=" + table;
        writeClicks(0, 5);
        worker(route).catchUp();
        FakeTopic first = topic;
        moveToAMirror(name);
        writeClicks(0, 5);
        topic.committed = hasCommit ? 4 : -1;
        topic.note = first.note;
        assertThatEveryTaskStops("another Kafka cluster", route);
        var _ = catchThrowable(() -> reset(route));
        assertThatEveryTaskStops("another Kafka cluster", route);

        setOffset(5, route);
        reset(route);
        writeClicks(5, 7);
        worker(route).catchUp();
        assertThat(ids(table)).isEqualTo(upTo(7));

        topic = first;
        writeClicks(5, 9);
        assertThatEveryTaskStops("another Kafka cluster", route);
        setOffset(7, route);
        reset(route);
        worker(route).catchUp();
        assertThat(ids(table)).isEqualTo(upTo(9));
    }

    @Test
    void aRestoreToBeforeAMoveStopsEveryTaskAndAResetDoublesNothing() {
        topic.writeIds(0, 5);
        worker().catchUp();
        Runnable restore = node.backUp(table);
        moveToAMirror("clicks");
        topic.writeIds(0, 7);
        setOffset(5);
        worker().catchUp();
        restore.run();
        assertThatEveryTaskStops("offset to 5 to store them again");

        reset();
        worker().catchUp();

        assertThat(ids(table)).isEqualTo(upTo(7));
    }

    /** An offset that is set excuses what the tables lack before it at that moment, and nothing else. */
    @ParameterizedTest
    @MethodSource("io.tidewater.kafka.ConnectLoopTest#seeds")
    void restoresResetsSkipsAndElectionsInAnyOrderLoseAndDoubleNothing(int seed) {
        var random = new SplittableRandom(seed);
        List<String> kinds = List.of("clicks", "rare");
        writeKinds("clicks", "rare");
        worker(byKind).catchUp();
        var restores = new ArrayList<>(
                kinds.stream().map(kind -> node.backUp(namespace + "." + kind)).toList());
        var excused = new HashSet<Long>();
        long id = 2;
        for (int round = 0; round < 40; round++) {
            for (int n = random.nextInt(3); n > 0; n--) {
                topic.write(Map.of("id", id++, "kind", kinds.get(random.nextInt(4) / 3)));
            }
            int chosen = random.nextInt(kinds.size());
            switch (random.nextInt(10)) {
                case 0 -> restores.set(chosen, node.backUp(namespace + "." + kinds.get(chosen)));
                case 1, 2 -> restores.get(chosen).run();
                case 3 -> reset(byKind);
                case 4 -> {
                    long offset = random.nextLong(topic.end + 1);
                    List<Long> stored = idsIn(kinds);
                    idsBefore(offset).stream()
                            .filter(each -> !stored.contains(each))
                            .forEach(excused::add);
                    setOffset(offset, byKind);
                }
                case 5 -> topic.electLeaderWith(topic.end);
                case 6 -> {
                    topic.write(Map.of("id", id++, "kind", "clicks"));
                    worker(byKind).catchUp();
                    topic.electLeaderWith(topic.end - 1);
                    topic.write(Map.of("id", id++, "kind", "rare"));
                    worker(byKind).catchUp();
                }
                default ->
                    worker(byKind).pollBefore(random.nextLong(2 * topic.end)).commit();
            }
        }
        topic.write(Map.of("id", id, "kind", "clicks"));
        worker(byKind).catchUp();

        var wanted = new ArrayList<>(idsBefore(topic.end));
        wanted.removeAll(excused);
        assertThat(idsIn(kinds)).doesNotHaveDuplicates().containsAll(wanted);
    }

    private List<Long> idsIn(List<String> kinds) {
        return kinds.stream()
                .flatMap(kind -> ids(namespace + "." + kind).stream())
                .toList();
    }

    private List<Long> idsBefore(long offset) {
        return topic.records.headMap(offset).values().stream()
                .map(record -> ((Number) ((Map<?, ?>) record.value()).get("id")).longValue())
                .toList();
    }

    /** The commit is the one that release 0.4 made for web.clicks, whose name the ledger holds as a hash. */
    @ParameterizedTest
    @CsvSource({"4, 3", "4, 4", "2, 4"})
    void aConnectorOfTheLastReleaseGoesOn(int stored, int committed) {
        String route = "tidewater.table=web.clicks";
        String progress = SinkSettings.PROGRESS_TABLE + "=" + namespace + ".progress";
        topic.writeIds(0, 6);
        storeAsTheLastRelease("web.clicks", stored, stored + "@0 7+2 #home.reading");
        commitAsTheLastRelease(committed, "0;CHOSEN;0;0;0;id,6ebl6emw=" + committed);

        worker(route, progress).catchUp();

        assertThat(ids("web.clicks")).isEqualTo(upTo(6));
        client.dropTable("web.clicks");
    }

    @Test
    void aResetOfAConnectorThatTheLastReleaseMovedToAMirrorDoublesNothing() {
        topic.writeIds(0, 5);
        storeAsTheLastRelease(table, 3, "0 ^3");
        commitAsTheLastRelease(3, "0;MIRROR;3;3;0;id");

        reset();
        worker().catchUp();

        assertThat(ids(table)).isEqualTo(upTo(5));
    }

    @ParameterizedTest
    @ValueSource(strings = {"CHOSEN", "OLD_COMMIT"})
    void aResetIsRefusedIfTheLastReleaseDidNotNoteWhatCameBeforeItsStart(String origin) {
        topic.writeIds(0, 5);
        storeAsTheLastRelease(table, 3, "3@0");
        commitAsTheLastRelease(3, "0;" + origin + ";3;3;0;id");
        worker().catchUp();
        client.dropTable(table);

        assertThatThrownBy(this::reset).hasMessageContaining("offset to 0 to store whatever the tables lack, or to 3");

        setOffset(0);
        reset();
        worker().catchUp();
        assertThat(ids(table)).isEqualTo(upTo(5));
    }

    @Test
    void aRecordThatWasSkippedUnderTheLastReleaseStaysOut() {
        topic.writeIds(0, 6);
        storeAsTheLastRelease(table, 2, "2@0");
        commitAsTheLastRelease(4, "0;CHOSEN;4;4;0;id");

        worker().catchUp();

        assertThat(ids(table)).containsExactly(0L, 1L, 4L, 5L);
    }

    /** The commit says only that such tables had no record from offset 4 on. */
    @Test
    void aTableThatTheLastReleasesCommitHadNoRoomForIsReadAgainFromItsCursor() {
        topic.writeIds(0, 5);
        storeAsTheLastRelease(table, 2, "2@0");
        commitAsTheLastRelease(4, "4;CHOSEN;0;0;0;id");

        worker().catchUp();

        assertThat(ids(table)).isEqualTo(upTo(5));
    }

    private void storeAsTheLastRelease(String name, int rows, String cursor) {
        client.createTable(name, "id long");
        client.await(node.open(name, "kafka:web:clicks-0:" + topic.id())
                .append(upTo(rows).stream().map(id -> Map.of("id", id)).toList(), cursor));
    }

    private void commitAsTheLastRelease(long offset, String ledger) {
        topic.committed = offset;
        topic.note = "tidewater:first:" + topic.id() + " " + offset + "@0 " + ledger + " 0";
    }

    private void moveToAMirror(String name) {
        topic = new FakeTopic(name);
        topic.makeAgain();
        topic.cluster = "second";
    }

    private void loseFromTwoToFive() {
        topic.writeIds(0, 2);
        worker().catchUp();
        Runnable restore = node.backUp(table);
        topic.writeIds(2, 5);
        worker().catchUp();
        restore.run();
    }

    private void writeClicks(long from, long to) {
        LongStream.range(from, to).forEach(id -> topic.write(Map.of("id", id, "kind", "clicks")));
    }

    /** Each record's id is its offset. */
    private void writeKinds(String... kinds) {
        List.of(kinds).forEach(kind -> topic.write(Map.of("id", topic.end, "kind", kind)));
    }

    private void assertThatEveryTaskStops(String why, String... settings) {
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThatThrownBy(() -> worker(settings).catchUp()).hasMessageContaining(why);
        }
    }
}
