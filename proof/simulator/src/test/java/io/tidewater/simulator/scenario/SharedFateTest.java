package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.table.TableName;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.ShardStriping;
import io.tidewater.core.format.TableFolders;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.runtime.Settings;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.lake.ToyLake;
import io.tidewater.simulator.world.Fate;
import io.tidewater.simulator.world.SimulatedStore;
import io.tidewater.simulator.world.StoreRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The promise TheRestFinishes: calls that never end hold up no call for anything else. */
class SharedFateTest {
    @Test
    void aTableWhoseMetadataIsLostStopsNoOtherTablesOffers() {
        try (var story = new Story(Story.hasty(), 2)) {
            var healthy = new TableName("shop", "healthy");
            story.await(story.client.createTable(healthy, 2));
            story.writeTo(1, 3);
            String stream = firstOf("job-", name -> HashSpace.tabletOf(name, 2) == 1);
            Client.Writer writer = story.await(story.client.open(healthy, stream));
            story.await(writer.append(3));
            String metadata = story.tablet(0).home().base().metadataKey();
            story.when(
                    request -> request.verb() == StoreRequest.Verb.GET
                            && request.key().equals(metadata),
                    Fate.FAILS);

            // Both tables have a merge to offer when the new owner starts.
            var stuck = story.newClient().checkpoint(ORDERS);
            story.pass(2);
            var slow = story.hold(Story.uploading(".metadata"));
            story.newClient().checkpoint(healthy);
            story.pass(1);
            slow.stopMatching();
            story.restartOwner();
            story.pass(20);
            story.await(writer.append(3));

            assertEndsWithinSeconds(story, story.newClient().checkpoint(healthy), 5);
            assertThat(story.await(story.newClient().scan(healthy, true))).isEqualTo(6);
            assertThat(stuck).isNotDone();
        }
    }

    @Test
    void aSealThatTheStoreNeverTakesHoldsUpNoAppendOfTheSameClientToTheSameNode() {
        try (var story = new Story(Story.hasty().shards(12), 1)) {
            ShardId lost = story.state().shard();
            Machine owner = story.owner();
            var neighbour = new TableName("shop", firstOf("table", name -> {
                var table = new TableName("shop", name);
                return !lost.contains(HashSpace.positionOf(table, 0))
                        && story.cluster.ownerOf(table, 0).orElseThrow().equals(owner);
            }));
            story.await(story.client.createTable(neighbour, 1));
            Client.Writer writer = story.await(story.client.open(neighbour, "job"));
            Client.Writer unlucky = story.open("job");
            story.when(request -> request.key().startsWith(Keys.logOf(lost)), Fate.VANISHES);

            // These two arrive in one read, so their acknowledgements would leave in one write.
            unlucky.append(1);
            assertEndsWithinSeconds(story, writer.append(1), 1);

            var stuck = story.client.checkpoint(ORDERS);
            for (int append = 0; append < 1_000; append++) {
                assertEndsWithinSeconds(story, writer.append(1), 5);
            }

            assertThat(stuck).isNotDone();
        }
    }

    @Test
    void tablesThatAreCreatedBesideALostBucketKeepTheirFilesInAnother() {
        try (var story = new Story(Story.hasty(), 1)) {
            story.when(
                    request -> ShardStriping.INSTANCE.stripeOf(request.key(), SimulatedStore.STRIPES) == 1,
                    Fate.VANISHES);
            List<TableName> tables = IntStream.range(0, 8)
                    .mapToObj(i -> new TableName("shop", "new" + i))
                    .toList();
            tables.forEach(table -> assertEndsWithinSeconds(story, story.client.createTable(table, 2), 60));
            story.write(1);
            story.pass(5);
            story.restartOwner();

            for (TableName table : tables) {
                story.await(story.client.open(table, "job").thenCompose(writer -> writer.append(3)));
                assertEndsWithinSeconds(story, story.newClient().checkpoint(table), 5);
            }
            assertThat(story.state().tablets())
                    .anyMatch(tablet -> tablet.definition().folderSalt() != null);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void passesThatWaitForALostLogKeepNoOtherShardsOutOfThePool(boolean overlapCommits) {
        try (var story = new Story(cramped().workers(3).overlapCommits(overlapCommits), 1)) {
            ShardId lost = story.state().shard();
            List<TableName> unlucky = fill(story, 80, table -> lost.contains(HashSpace.positionOf(table, 0)));
            TableName sound = fill(story, 1, table -> !lost.contains(HashSpace.positionOf(table, 0)))
                    .getFirst();
            var outage = story.when(request -> request.key().startsWith(Keys.logOf(lost)), Fate.FAILS);
            var stuck = unlucky.stream().map(story.client::checkpoint).toList();
            story.pass(2);

            assertEndsWithinSeconds(story, story.newClient().checkpoint(sound), 10);

            assertThat(stuck).noneMatch(CompletableFuture::isDone);
            outage.stopMatching();
            stuck.forEach(story::await);
        }
    }

    @Test
    void passesThatWaitForAThrottledBucketKeepNoOtherBucketsOutOfThePool() {
        try (var story = new Story(cramped(), 1)) {
            Map<Boolean, List<TableName>> bySlowness = fill(story, 160, _ -> true).stream()
                    .collect(Collectors.partitioningBy(table -> hasFilesInSecondBucket(story, table)));
            var outage = story.when(
                    request -> request.key().startsWith(TableFolders.ALL) && isInSecondBucket(request.key()),
                    Fate.THROTTLED);
            var stuck =
                    bySlowness.get(true).stream().map(story.client::checkpoint).toList();
            story.pass(2);

            assertEndsWithinSeconds(
                    story, story.newClient().checkpoint(bySlowness.get(false).getFirst()), 2);

            assertThat(stuck).anyMatch(checkpoint -> !checkpoint.isDone());
            outage.stopMatching();
            stuck.forEach(story::await);
        }
    }

    @Test
    void passesThatWaitToReadTheirPacksKeepNoOtherBucketsFromTheWorkers() {
        try (var story = new Story(Story.hasty().shards(2).workers(2), 1)) {
            Machine only = leaveOneNode(story);
            List<TableName> unlucky = fill(story, 30, table -> hasLogInSecondBucket(story, table));
            List<TableName> sound = fill(story, 4, table -> !hasLogInSecondBucket(story, table));
            story.pass(5);
            only.disk().wipe();

            var slowness = story.hold(
                    request -> !request.puts() && request.key().endsWith(".pack") && isInSecondBucket(request.key()));
            var stuck = unlucky.stream().map(story.client::checkpoint).toList();
            story.pass(1);

            sound.forEach(
                    table -> assertEndsWithinSeconds(story, story.newClient().checkpoint(table), 5));
            assertThat(stuck).noneMatch(CompletableFuture::isDone);
            slowness.lift();
            stuck.forEach(story::await);
        }
    }

    @Test
    void norDoTheyFillAnotherBucketsShareOfMemory() {
        // A table that had been merged by age would need no pack for its checkpoint.
        try (var story = new Story(cramped().shards(2).mergeAge(Duration.ofDays(10_000)), 1)) {
            Machine only = leaveOneNode(story);
            List<TableName> unlucky = fill(story, 120, table -> hasLogInSecondBucket(story, table));
            List<TableName> sound = fill(story, 4, table -> !hasLogInSecondBucket(story, table));
            story.pass(5);
            only.disk().wipe();

            var slowness = story.hold(
                    request -> !request.puts() && request.key().endsWith(".pack") && isInSecondBucket(request.key()));
            var stuck = unlucky.stream().map(story.client::checkpoint).toList();
            story.pass(1);

            sound.forEach(
                    table -> assertEndsWithinSeconds(story, story.newClient().checkpoint(table), 5));
            assertThat(stuck).noneMatch(CompletableFuture::isDone);
            slowness.lift();
            stuck.forEach(story::await);
        }
    }

    @Test
    void maintenanceThatWaitsForOneBucketHoldsUpNeitherPassesNorMaintenanceInAnother() {
        try (var story = new Story(Story.hasty().shards(2).workers(2), 1)) {
            leaveOneNode(story);
            Map<Boolean, List<TableName>> bySlowness = fill(story, 16, _ -> true).stream()
                    .collect(Collectors.partitioningBy(table -> hasFilesInSecondBucket(story, table)));
            var slowness = story.hold(request ->
                    !request.puts() && request.key().endsWith(ToyLake.DATA_SUFFIX) && isInSecondBucket(request.key()));

            bySlowness.get(true).forEach(table -> commitOftenEnoughForMaintenance(story, table));
            commitOftenEnoughForMaintenance(story, bySlowness.get(false).getFirst());
            story.pass(3);

            assertThat(slowness.hits()).isPositive();
            assertThat(story.count(Counters.Count.REWRITES)).isPositive();
        }
    }

    @Test
    void aRoundWhoseLogIsInALostBucketHoldsUpNoOtherShardsMaintenance() {
        try (var story = new Story(Story.hasty().shards(2).workers(2), 1)) {
            leaveOneNode(story);
            Map<Boolean, List<TableName>> byLostLog = fill(story, 16, _ -> true).stream()
                    .filter(table -> !hasFilesInSecondBucket(story, table))
                    .collect(Collectors.partitioningBy(table -> hasLogInSecondBucket(story, table)));
            var reads = story.hold(request -> !request.puts() && request.key().endsWith(ToyLake.DATA_SUFFIX));
            commitOftenEnoughForMaintenance(story, byLostLog.get(true).getFirst());
            story.until(() -> reads.hits() > 0);
            var outage = story.hold(request -> request.key().contains("/log/") && isInSecondBucket(request.key()));
            reads.lift();
            story.until(() -> outage.hits() > 0);

            commitOftenEnoughForMaintenance(story, byLostLog.get(false).getFirst());
            story.pass(10);

            assertThat(story.count(Counters.Count.REWRITES)).isPositive();
            outage.lift();
        }
    }

    private static boolean hasFilesInSecondBucket(Story story, TableName table) {
        return isInSecondBucket(story.cluster
                .auditors()
                .history()
                .tablet(table, 0)
                .home()
                .base()
                .metadataKey());
    }

    private static void commitOftenEnoughForMaintenance(Story story, TableName table) {
        Client.Writer writer = story.await(story.client.open(table, "more"));
        for (int commit = 0; commit < 4; commit++) {
            story.await(writer.append(1));
            assertEndsWithinSeconds(story, story.client.checkpoint(table), 5);
        }
    }

    private static Machine leaveOneNode(Story story) {
        story.cluster.machines().stream().skip(1).forEach(machine -> story.await(machine.stop()));
        story.pass(5);
        return story.cluster.machines().getFirst();
    }

    private static boolean hasLogInSecondBucket(Story story, TableName table) {
        return isInSecondBucket(Keys.logOf(
                story.cluster.auditors().history().manifestOf(table, 0).shard()));
    }

    /** A few dozen passes fill the pool's memory. */
    private static Settings.Builder cramped() {
        return Story.hasty().shards(6).memoryBytes(64 << 10);
    }

    /** Gives rows to so many new tables on the node that has {@link Story#ORDERS}. */
    private static List<TableName> fill(Story story, int count, Predicate<TableName> wanted) {
        List<TableName> tables = IntStream.range(0, 10_000)
                .mapToObj(i -> new TableName("shop", "table" + i))
                .filter(table -> story.cluster.ownerOf(table, 0).orElseThrow().equals(story.owner()))
                .filter(wanted)
                .limit(count)
                .toList();
        for (TableName table : tables) {
            story.await(story.client.createTable(table, 1));
            story.await(story.client.open(table, "job").thenCompose(writer -> writer.append(50)));
        }
        return tables;
    }

    private static boolean isInSecondBucket(String key) {
        return ShardStriping.INSTANCE.stripeOf(key, SimulatedStore.STRIPES) == 1;
    }

    private static String firstOf(String prefix, Predicate<String> wanted) {
        return IntStream.range(0, 1000)
                .mapToObj(i -> prefix + i)
                .filter(wanted)
                .findFirst()
                .orElseThrow();
    }

    private static void assertEndsWithinSeconds(Story story, CompletableFuture<?> operation, int seconds) {
        story.world.runUntil(operation::isDone, Duration.ofSeconds(seconds));
        assertThat(operation).isCompleted();
    }
}
