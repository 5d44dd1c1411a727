package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.uploading;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.table.TableName;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.ShardStriping;
import io.tidewater.core.format.TableFolders;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.lake.ToyLake;
import io.tidewater.simulator.world.Fate;
import io.tidewater.simulator.world.SimulatedStore;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Rows that cannot move on take the room that a node's tables share. */
class FullBacklogTest {
    private static final Duration PROMPTLY = Duration.ofSeconds(30);

    @Test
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

            assertThat(story.state().packReferences().unmergedBytes()).isLessThan(32 * 8_000);
            assertKeepsWriting(story, bystander);
        }
    }

    @Test
    void rowsThatFillTheNodesBacklogAreMergedBeforeTheyReachTheMergeSize() {
        try (var story = new Story(Story.hasty().backlogBytes(100), 1)) {
            assertKeepsWriting(story, story.open("job"));
        }
    }

    @Test
    void rowsThatWaitForALostBucketLeaveMemoryForTheOthers() {
        try (var story = new Story(Story.hasty().shards(2).memoryBytes(2_000), 1)) {
            Client.Writer bystander = bystanderOnOneNode(story);
            int lost = bucketOf(story, Story.ORDERS);
            List<Client.Writer> stuck =
                    IntStream.range(0, 10).mapToObj(i -> story.open("job-" + i)).toList();

            story.cluster.store().cutBucket(lost, SimulatedStore.Cut.EVERYTHING, story.cluster.addresses(), Fate.FAILS);
            stuck.forEach(writer -> writer.append(50));
            story.pass(10);

            assertKeepsWriting(story, bystander);
        }
    }

    @Test
    void soDoRowsThatWaitForABucketThatStillAnswers() {
        try (var story = new Story(Story.hasty().shards(2).memoryBytes(500), 1)) {
            Client.Writer bystander = bystanderOnOneNode(story);
            int slow = bucketOf(story, Story.ORDERS);
            List<Client.Writer> stuck =
                    IntStream.range(0, 10).mapToObj(i -> story.open("job-" + i)).toList();

            story.hold(uploading(".pack")
                    .and(request -> ShardStriping.INSTANCE.stripeOf(request.key(), SimulatedStore.STRIPES) == slow));
            stuck.forEach(writer -> writer.append(60));
            story.pass(10);

            assertThat(story.state().packReferences().loggedBytes()).isGreaterThan(500);
            assertKeepsWriting(story, bystander);
        }
    }

    /** Stops all nodes but one, and opens a table whose log is not in the same bucket as that of the orders. */
    private static Client.Writer bystanderOnOneNode(Story story) {
        story.cluster.machines().stream().skip(1).forEach(machine -> story.await(machine.stop()));
        TableName spared = IntStream.range(0, 100)
                .mapToObj(i -> new TableName("shop", "t" + i))
                .filter(table -> bucketOf(story, table) != bucketOf(story, Story.ORDERS))
                .findFirst()
                .orElseThrow();
        story.await(story.client.createTable(spared, 1));
        return story.await(story.newClient().open(spared, "job"));
    }

    private static void assertKeepsWriting(Story story, Client.Writer writer) {
        for (int batch = 0; batch < 5; batch++) {
            CompletableFuture<Long> appended = writer.append(20);
            story.world.runUntil(appended::isDone, PROMPTLY);
            assertThat(appended).as("batch " + batch).isCompleted();
        }
    }

    private static int bucketOf(Story story, TableName table) {
        return ShardStriping.INSTANCE.stripeOf(
                Keys.logOf(
                        story.cluster.auditors().history().manifestOf(table, 0).shard()),
                SimulatedStore.STRIPES);
    }
}
