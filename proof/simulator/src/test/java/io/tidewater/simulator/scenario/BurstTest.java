package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.runtime.Counters.Count;
import io.tidewater.core.runtime.Settings;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.lake.ToyLake;
import io.tidewater.simulator.world.Fate;
import io.tidewater.simulator.world.Network;
import io.tidewater.simulator.world.SimulatedStore;
import io.tidewater.simulator.world.StoreRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Many checkpoints at once. */
class BurstTest {
    private static final int CHECKPOINTS = 2_000;

    @Test
    void aNewOwnerAsksForTheRangesThatItLacksWhileTheirPassesAreQueued() {
        try (var story = new Story(Story.hasty().standby(false).workers(3).mergeAge(Duration.ofDays(365)), 1)) {
            List<TableName> tables = createWithRows(story, 60);
            story.pass(15);
            var reads = story.hold(request ->
                    request.verb() == StoreRequest.Verb.GET && request.key().endsWith(".pack"));
            Machine old = story.owner();
            old.kill();
            story.awaitOwnerOtherThan(old);

            var burst =
                    Futures.all(tables.stream().map(story.client::checkpoint).toList());
            story.pass(1);
            assertThat(reads.hits()).as("reads under way, with three workers").isGreaterThanOrEqualTo(60);
            assertThat(story.owner().disk().misses()).isGreaterThanOrEqualTo(60);
            reads.lift();
            assertThat(story.await(burst)).hasSize(60);
            assertThat(story.count(Count.PASSES_FAILED)).isZero();
        }
    }

    @Test
    void aStoppingNodeFinishesItsBurstBeforeItHandsTheShardOverButNotForLong() {
        try (var story = new Story(Story.hasty().workers(3).mergeAge(Duration.ofDays(365)), 1)) {
            List<TableName> tables = createWithRows(story, 60);
            Machine old = story.owner();
            var uploads = story.hold(Story.uploading(".data").and(Story.sentBy(old)));
            var burst =
                    Futures.all(tables.stream().map(story.client::checkpoint).toList());
            story.untilHit(uploads);

            CompletableFuture<Void> stopped = old.stop();
            story.pass(3);
            assertThat(story.owner()).isEqualTo(old);

            story.pass(5);
            assertThat(stopped).isCompleted();
            assertThat(story.await(burst)).hasSize(60);
        }
    }

    @Test
    void aNewOwnerCopiesThePacksThatItLacksBeforeABurstNeedsThem() {
        try (var story = new Story(Story.hasty().mergeAge(Duration.ofDays(365)), 1)) {
            List<TableName> tables = createWithRows(story, 5);
            story.pass(2);
            story.cluster.machines().forEach(Machine::kill);
            story.cluster.machines().forEach(Machine::start);
            story.pass(15);

            var reads = story.hold(Story.reading(".pack"));
            var burst =
                    Futures.all(tables.stream().map(story.client::checkpoint).toList());
            story.pass(2);

            assertThat(burst).isCompleted();
            reads.lift();
        }
    }

    @Test
    void aMergeThatFellDueInAnOutageWaitsUntilTheNewOwnerHasCaughtUp() {
        try (var story = new Story(Story.hasty().mergeAge(Duration.ofMinutes(1)), 1)) {
            story.write(5);
            story.cluster.machines().forEach(Machine::kill);
            story.pass(70);
            var merges = story.hold(Story.uploading(".data"));
            story.cluster.machines().forEach(Machine::start);
            story.until(() -> story.count(Count.TAKEOVERS) > 0);

            story.pass(2);
            assertThat(merges.hits()).isZero();
            story.pass(3);
            assertThat(merges.hits()).isPositive();
            merges.lift();
        }
    }

    @Test
    void tablesThatABurstLeftRawGetOneRoundEachOnceTheyRest() {
        try (var story = new Story(Story.hasty().workers(3).mergeAge(Duration.ofSeconds(20)), 1)) {
            List<TableName> tables = createWithRows(story, 12);
            Predicate<TableName> isRaw = table -> ToyLake.isRaw(story.cluster
                    .auditors()
                    .history()
                    .tablet(table, 0)
                    .home()
                    .base()
                    .metadataKey());
            story.await(
                    Futures.all(tables.stream().map(story.client::checkpoint).toList()));
            long raw = tables.stream().filter(isRaw).count();
            assertThat(raw).isPositive().isEqualTo(story.count(Count.PASSES_COPIED));

            story.pass(21);
            assertThat(story.count(Count.REWRITES))
                    .as("while more commits may come")
                    .isZero();
            story.restartOwner();
            story.pass(70);

            assertThat(tables).noneMatch(isRaw);
            assertThat(story.count(Count.REWRITES)).isEqualTo(raw);
        }
    }

    @Test
    void burstStaysWithinItsRequestBudgetWhileNodesAndTheStoreRefuseRequests() {
        var story = new Story(Settings.builder().shards(12), 1);
        List<TableName> tables = createWithRows(story, CHECKPOINTS);
        var requests = new AtomicInteger();
        story.cluster.network().observe(new Network.Observer() {
            @Override
            public void arrived(Network.Request request) {
                requests.addAndGet(request.sender().name().startsWith("client") ? 1 : 0);
            }
        });
        var refusals = story.cluster
                .network()
                .forge(
                        request -> (request.has(Call.Seal.class) || request.has(Call.Watch.class))
                                && story.world.dice().chance(0.1),
                        _ -> List.of(Reply.Failure.of(
                                story.world.dice().pick(List.of(ErrorCode.BUSY, ErrorCode.REPLAYING)),
                                "from a proxy")));
        story.cluster.store().setWeather(new SimulatedStore.Weather(80, 0.1, List.of(Fate.THROTTLED), 1000));
        story.cluster.setSlowestTask(50);
        long storeRequests = story.cluster.store().requests();

        List<CompletableFuture<Receipt>> burst = tables.stream()
                .map(table -> story.newClient().checkpoint(table))
                .toList();
        story.await(Futures.all(burst));

        assertThat(refusals.hits()).isGreaterThan(CHECKPOINTS / 10);
        assertThat(story.count(Count.PASSES_QUEUED)).isEqualTo(CHECKPOINTS);
        assertThat(requests.get()).isLessThanOrEqualTo(4 * CHECKPOINTS);
        // Each merge reads its parent version and stores a file and a version. The rest is retries and the log.
        assertThat(story.cluster.store().requests() - storeRequests).isLessThanOrEqualTo(5L * CHECKPOINTS);
    }

    private static List<TableName> createWithRows(Story story, int count) {
        List<TableName> tables = IntStream.range(0, count)
                .mapToObj(i -> new TableName("burst", "t" + i))
                .toList();
        story.await(Futures.all(tables.stream()
                .map(table -> story.client
                        .createTable(table, 1)
                        .thenCompose(_ -> story.client.open(table, "job"))
                        .thenCompose(writer -> writer.append(3)))
                .toList()));
        return tables;
    }
}
