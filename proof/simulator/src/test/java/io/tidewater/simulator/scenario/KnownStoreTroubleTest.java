package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static io.tidewater.simulator.scenario.Story.uploading;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.tidewater.api.table.TableName;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.runtime.Settings;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.lake.ToyLake;
import io.tidewater.simulator.world.Fate;
import io.tidewater.simulator.world.Hardware;
import io.tidewater.simulator.world.Wire;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Open bugs in which trouble with a part of the store reaches further, or lasts longer, than it need. */
class KnownStoreTroubleTest {
    @Test
    @ExpectedToFail(
            value = "A log leaves a bucket by a link in that bucket",
            withExceptions = MultipleFailuresError.class)
    void aLogLeavesABucketThatIsDown() {
        var story = new Story();
        Client.Writer writer = story.open("job");
        story.await(writer.append(1));
        int bucket = story.cluster.store().bucketOf(story.state().folder().log());
        story.when(request -> story.cluster.store().bucketOf(request.key()) == bucket, Fate.FAILS);

        var written = writer.append(1);
        story.pass(120);

        assertSoftly(fault -> fault.assertThat(written).isCompleted());
    }

    @Test
    @ExpectedToFail(
            value = "A table's files go to its own bucket, however narrow that bucket's link is",
            withExceptions = MultipleFailuresError.class)
    void aCheckpointDoesNotWaitForANarrowBucketWhileOthersAreWide() {
        var story = new Story(Story.hasty().packInterval(Duration.ofMinutes(10)), 1);
        story.cluster.setHardware(new Hardware(4, 1, Long.MAX_VALUE, 100), 1000);
        story.cluster.machines().forEach(Machine::kill);
        story.cluster.machines().forEach(Machine::start);
        story.pass(10);
        TableName table = createAwayFromTheLog(story);
        Client.Writer writer = story.await(story.client.open(table, "job"));
        Wire.Pair link = story.cluster.store().linkOf(bucketOf(story, table));
        link.narrowTo(16_000);

        // These rows make 160 kB of files, which is ten seconds of that link.
        var written = IntStream.range(0, 400).mapToObj(_ -> writer.append(50)).toList();
        story.pass(1);
        assertThat(written).as("the log is not held up").allMatch(CompletableFuture::isDone);
        var checkpoint = story.client.checkpoint(table);
        story.pass(4);
        boolean inTime = checkpoint.isDone();
        link.heal();
        story.await(checkpoint);

        assertSoftly(fault -> fault.assertThat(inTime).as("done within 4 s").isTrue());
    }

    @Test
    @ExpectedToFail(
            value = "The claim needs the key that the store has locked",
            withExceptions = MultipleFailuresError.class)
    void aShardIsTakenOverWhileTheStoreLocksTheKeyOfAHalfSentWrite() {
        var story = new Story();
        Client.Writer writer = story.open("job");
        var keys = new ArrayList<String>();
        var halfSent = story.when(
                story.logging(LogRecord.Append.class).and(request -> keys.add(request.key())), Fate.VANISHES);
        var written = writer.append(1);
        story.untilHit(halfSent);
        story.owner().kill();
        halfSent.lift();
        var lock = story.hold(request -> request.puts() && keys.contains(request.key()));
        story.untilHit(lock);

        story.pass(20);
        boolean servedMeanwhile = written.isDone();
        lock.lift();
        story.await(written);

        assertSoftly(fault ->
                fault.assertThat(servedMeanwhile).as("served within 20 s").isTrue());
    }

    @Test
    @ExpectedToFail(
            value = "The ledger knows only that the upload was committed, and not that its file has been deleted since",
            withExceptions = MultipleFailuresError.class)
    void aSecondCopyOfACommittedFileThatLandsAfterTheFileWasDeletedIsDeleted() {
        var story = new Story();
        story.write(1);
        var late = story.hold(uploading(ToyLake.DATA_SUFFIX));
        var checkpoint = story.client.checkpoint(ORDERS);
        story.untilHit(late);
        late.stopMatching();
        story.await(checkpoint);
        story.await(story.client.drop(ORDERS));
        story.until(() -> dataFilesIn(story).isEmpty());
        story.pass(2);

        late.lift();
        story.pass(180);

        assertSoftly(fault -> fault.assertThat(dataFilesIn(story)).isEmpty());
    }

    @Test
    @ExpectedToFail(
            value = "An owner looks again for only its last 1,024 abandoned uploads",
            withExceptions = MultipleFailuresError.class)
    void anAbandonedUploadThatLandsAfterAThousandMoreIsDeleted() {
        var story = new Story();
        story.write(1);
        var sent = new ArrayList<String>();
        var late = story.hold(uploading(ToyLake.DATA_SUFFIX)
                .and(request -> sent.add(request.key()) && request.key().equals(sent.getFirst())));
        story.checkpoint();
        failToMerge(story, 60, 120);
        story.await(story.client.drop(ORDERS));
        story.pass(5);

        late.lift();
        story.until(() -> dataFilesIn(story).contains(sent.getFirst()));
        story.pass(180);

        assertSoftly(fault -> fault.assertThat(dataFilesIn(story)).doesNotContain(sent.getFirst()));
    }

    @Test
    @ExpectedToFail(
            value = "Put-if-absent is the only fence, and is probed only at the start",
            withExceptions = MultipleFailuresError.class)
    void aDeposedOwnersLateWriteBreaksNoPromiseOnAStoreThatIgnoresItsCondition() {
        var story = new Story(Settings.builder().shards(1).shardsPerNode(0), 1);
        Machine old = story.owner();
        Client job = story.newClient();
        story.confine(job, old);
        Client.Writer writer = story.await(job.open(ORDERS, "job"));
        var keys = new ArrayList<String>();
        var late = story.hold(
                Story.sentBy(old).and(story.logging(LogRecord.Append.class)).and(request -> keys.add(request.key())));
        writer.append(1);
        story.untilHit(late);
        story.estrange(old);
        story.freezeOwner();
        story.pass(1);

        // To the late write, a key that is missing is the same as a condition that is ignored.
        story.cluster.store().direct().delete(List.of(keys.getFirst()));
        story.cluster.auditors().history().windBack();
        late.lift();
        old.wake();
        Throwable broken = catchThrowable(() -> story.pass(5));

        assertSoftly(fault -> fault.assertThat(String.valueOf(broken)).doesNotContain("LostClaimCommitsNothing"));
        assertThat(broken).isNull();
    }

    private static TableName createAwayFromTheLog(Story story) {
        int ofLog = story.cluster.store().bucketOf(story.state().folder().log());
        for (int i = 0; ; i++) {
            var table = new TableName("shop", "other" + i);
            story.await(story.client.createTable(table, 1));
            if (bucketOf(story, table) != ofLog) {
                return table;
            }
        }
    }

    private static int bucketOf(Story story, TableName table) {
        var home = story.cluster.auditors().history().tablet(table, 0).home();
        return story.cluster.store().bucketOf(home.base().metadataKey());
    }

    /** Each try to merge one of these tables abandons an upload, which makes about ten a minute for each. */
    private static void failToMerge(Story story, int tables, int seconds) {
        List<TableName> broken = IntStream.range(0, tables)
                .mapToObj(i -> new TableName("shop", "broken" + i))
                .toList();
        for (TableName table : broken) {
            story.await(story.client.createTable(table, 1));
            story.await(story.client.open(table, "job").thenCompose(writer -> writer.append(1)));
            story.cluster.breakEncodingOf(table);
            story.client.checkpoint(table);
        }
        story.pass(seconds);
        broken.forEach(table -> story.await(story.client.drop(table)));
    }

    private static List<String> dataFilesIn(Story story) {
        return story.cluster.store().objects().keySet().stream()
                .filter(key -> key.endsWith(ToyLake.DATA_SUFFIX))
                .toList();
    }
}
