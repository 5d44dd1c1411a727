package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static io.tidewater.simulator.scenario.Story.sentBy;
import static io.tidewater.simulator.scenario.Story.uploading;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.table.TableName;
import io.tidewater.core.Counters;
import io.tidewater.core.Settings;
import io.tidewater.core.layout.TableFolders;
import io.tidewater.core.record.LogRecord;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.lake.ToyLake;
import io.tidewater.simulator.world.Fate;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs in which trouble with a part of the store reaches further, or lasts longer, than it need. */
class KnownStoreTroubleTest {
    private static final Duration AMPLE = Duration.ofMinutes(2);

    @Test
    @ExpectedToFail(value = "K18: a slow answer counts as a sound link", withExceptions = AssertionError.class)
    void aNodeWithASlowLinkGivesWayToAPeerWithAFastOne() {
        try (var story = new Story(Settings.builder(), 1)) {
            story.await(story.peersOf(story.owner()).getFirst().stop());
            story.pass(30);
            Machine slow = story.owner();
            Client.Writer writer = story.open("steady");
            for (int round = 0; round < 60; round++) {
                var delay = story.hold(sentBy(slow));
                if (round % 5 == 0) {
                    writer.append(1);
                }
                story.pass(2);
                delay.lift();
            }

            assertThat(story.owner()).as("the owner after two slow minutes").isNotEqualTo(slow);
        }
    }

    @Test
    @ExpectedToFail(value = "K19: writes that succeed hide those that fail", withExceptions = AssertionError.class)
    void aNodeThatIsRefusedOnlySomeUploadsGivesWay() {
        try (var story = new Story()) {
            story.write(1);
            story.when(sentBy(story.owner()).and(uploading(ToyLake.DATA_SUFFIX)), Fate.FAILS);

            var checkpoint = story.client.checkpoint(ORDERS);
            story.world.runUntil(checkpoint::isDone, AMPLE);

            assertThat(checkpoint)
                    .as("a checkpoint that either peer could finish")
                    .isCompleted();
        }
    }

    @Test
    @ExpectedToFail(value = "K20: no limit holds for a whole table's backlog", withExceptions = AssertionError.class)
    void aTableThatCannotBeMergedLeavesRoomForTheOthers() {
        var settings = Story.hasty().mergeBytes(2_000).tabletBacklogBytes(8_000).backlogBytes(32 * 8_000);
        try (var story = new Story(settings, 48)) {
            var healthy = new TableName("shop", "healthy");
            story.await(story.client.createTable(healthy, 1));
            Client.Writer bystander = story.await(story.newClient().open(healthy, "job"));
            String broken = TableFolders.of(story.tablet(0).definition()).stem();
            story.when(
                    uploading(ToyLake.DATA_SUFFIX).and(request -> request.key().startsWith(broken)), Fate.FAILS);
            List<Client.Writer> writers = IntStream.range(0, 200)
                    .mapToObj(i -> story.open("job-" + i))
                    .toList();
            for (int round = 0; round < 8; round++) {
                writers.forEach(writer -> writer.append(50));
                story.pass(2);
            }

            CompletableFuture<Long> appended = bystander.append(1);
            story.world.runUntil(appended::isDone, Duration.ofSeconds(30));

            assertThat(appended).as("one row for a healthy table").isCompleted();
        }
    }

    @Test
    @ExpectedToFail(value = "new files go to an added bucket that is down", withExceptions = AssertionError.class)
    void tablesWithNothingInALostAddedBucketFinishTheirCheckpoints() {
        try (var story = new Story()) {
            List<TableName> tables = IntStream.range(0, 24)
                    .mapToObj(i -> new TableName("shop", "t" + i))
                    .toList();
            tables.forEach(table -> story.await(story.client.createTable(table, 1)));
            story.cluster.store().addBucket();
            story.pass(60);
            story.when(request -> request.key().matches(TableFolders.ALL + "\\w+-2/.*"), Fate.FAILS);

            var checkpoints = tables.stream()
                    .map(table -> story.client
                            .open(table, "job")
                            .thenCompose(writer -> writer.append(1))
                            .thenCompose(_ -> story.client.checkpoint(table)))
                    .toList();
            story.world.runFor(AMPLE);

            assertThat(checkpoints.stream().filter(CompletableFuture::isDone).count())
                    .as("checkpoints that ended")
                    .isEqualTo(tables.size());
        }
    }

    @Test
    @ExpectedToFail(value = "K21: a slow node is tried again with real shards", withExceptions = AssertionError.class)
    void aNodeThatStaysSlowIsNotGivenShardsAgainAndAgain() {
        try (var story = new Story(Settings.builder().shards(6).shardsPerNode(0), 32)) {
            List<Client.Writer> writers =
                    IntStream.range(0, 24).mapToObj(i -> story.open("job-" + i)).toList();
            story.hold(sentBy(story.owner()).and(story.logging(LogRecord.Append.class)));
            writeEveryFiveSeconds(story, writers, 12);
            long takeovers = story.count(Counters.Count.TAKEOVERS);

            writeEveryFiveSeconds(story, writers, 36);

            assertThat(story.count(Counters.Count.TAKEOVERS) - takeovers)
                    .as("moves after the first minute")
                    .isZero();
        }
    }

    private static void writeEveryFiveSeconds(Story story, List<Client.Writer> writers, int rounds) {
        for (int round = 0; round < rounds; round++) {
            writers.forEach(writer -> writer.append(1));
            story.pass(5);
        }
    }

    @Test
    @ExpectedToFail(value = "K31: nothing sweeps again after the last sweep", withExceptions = AssertionError.class)
    void anUploadThatLandsLongAfterItsNodeDiedIsDeleted() {
        var story = new Story();
        story.write(1);
        var late = story.hold(uploading(ToyLake.DATA_SUFFIX));
        var checkpoint = story.client.checkpoint(ORDERS);
        story.untilHit(late);
        late.stopMatching();
        story.restartOwner();
        story.await(checkpoint);
        story.pass(120);
        List<String> live = dataFilesIn(story);

        late.lift();
        story.pass(180);

        assertThat(dataFilesIn(story)).as("files after 180 retention periods").isEqualTo(live);
    }

    private static List<String> dataFilesIn(Story story) {
        return story.cluster.store().objects().keySet().stream()
                .filter(key -> key.endsWith(ToyLake.DATA_SUFFIX))
                .toList();
    }
}
