package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.TableFolders;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.memory.Budget;
import io.tidewater.core.runtime.Counters;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.world.Fate;
import io.tidewater.simulator.world.Rule;
import io.tidewater.simulator.world.SimulatedStore;
import io.tidewater.simulator.world.StoreRequest;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Whatever makes no progress shows in the status with its cause, and leaves it when it gets on. */
class StallTest {
    @Test
    void aMergeWhoseUploadHangsWithoutFailing() {
        try (var story = new Story()) {
            story.write(3);
            var hang = story.hold(Story.uploading(".metadata"));
            var checkpoint = story.client.checkpoint(ORDERS);
            story.pass(20);
            assertThat(stalls(story)).isEmpty();
            story.pass(20);
            assertThat(stalls(story)).anyMatch(stall -> stall.what().equals("merging shop.orders"));

            hang.lift();
            story.await(checkpoint);
            story.pass(5);
            assertThat(stalls(story)).isEmpty();
        }
    }

    @Test
    void eachTableTellsOfItsOwnThoughTheStatusHasRoomForFew() {
        try (var story = new Story()) {
            List<TableName> stuck = IntStream.range(0, 8)
                    .mapToObj(i -> TableName.parse("shop.stuck" + i))
                    .toList();
            for (TableName table : stuck) {
                story.await(story.client.createTable(table, 1));
                story.await(story.client.open(table, "job").thenCompose(writer -> writer.append(1)));
            }
            var hang = story.hold(Story.uploading(".metadata"));
            stuck.forEach(story.client::checkpoint);
            story.pass(40);
            assertThat(stuck)
                    .allSatisfy(table -> assertThat(viewOf(story, table).stall())
                            .extracting(NodeStatus.Stall::what)
                            .isEqualTo("merging " + table));
            assertThat(viewOf(story, ORDERS).stall()).isNull();

            hang.lift();
            story.until(() ->
                    stuck.stream().allMatch(table -> viewOf(story, table).stall() == null));
        }
    }

    @Test
    void aLargeBatchThatTheStoreDoesNotTake() {
        try (var story = new Story(Story.hasty().mergeBytes(600), 1)) {
            var hang = story.hold(Story.uploading(".pack"));
            var large = story.open("backfill").append(40);
            story.pass(100);
            assertThat(viewOf(story, ORDERS).stall())
                    .extracting(NodeStatus.Stall::what)
                    .isEqualTo("storing a large batch of " + ORDERS);

            hang.lift();
            story.await(large);
            story.pass(45);
            assertThat(stalls(story)).isEmpty();
        }
    }

    private static Reply.TabletView viewOf(Story story, TableName table) {
        return (Reply.TabletView) story.await(story.ask(story.owner(), new Call.ReadTablet(table, null, 0, false)));
    }

    @Test
    void aSchemaChangeThatAnotherShardDoesNotTake() {
        try (var story = new Story(Story.hasty().shards(2), 2)) {
            story.hold(story.logging(LogRecord.Install.class));
            story.client.addColumn(ORDERS);
            story.pass(45);
            assertThat(stalls(story))
                    .extracting(NodeStatus.Stall::what)
                    .contains("giving every tablet the schema of shop.orders");
        }
    }

    @Test
    void aChoreThatKeepsFailingIsToldWithItsFailure() {
        try (var story = new Story()) {
            story.when(Story.uploading(".pack"), Fate.FAILS);
            story.write(3);
            story.pass(120);
            assertThat(stalls(story)).anyMatch(stall -> stall.cause().contains("500 from the store"));
        }
    }

    @Test
    void aLogThatCannotBeTrimmed() {
        try (var story = new Story()) {
            String snapshots = Keys.snapshotsOf(story.state().shard());
            var refusal = story.when(request -> request.puts() && request.key().startsWith(snapshots), Fate.FAILS);
            story.write(3);
            story.pass(120);
            assertThat(stalls(story)).anyMatch(stall -> stall.what().startsWith("trimming the log of shard"));

            refusal.lift();
            story.pass(5);
            assertThat(stalls(story)).isEmpty();
        }
    }

    @Test
    void maintenanceThatKeepsFailing() {
        try (var story = new Story()) {
            var refusal = story.when(request -> request.puts() && request.key().contains("all."), Fate.FAILS);
            while (refusal.hits() == 0) {
                story.write(1);
                story.checkpoint();
            }
            story.pass(120);
            assertThat(stalls(story)).anyMatch(stall -> stall.what().equals("maintaining shop.orders"));

            refusal.lift();
            story.until(() -> story.count(Counters.Count.REWRITES) > 0);
            story.pass(5);
            assertThat(stalls(story)).isEmpty();
        }
    }

    @Test
    void smallAppendsThatFillEveryGapStarveNeitherALargeOneNorABacklog() {
        try (var story = new Story()) {
            story.cluster.setBudget(900, 0);
            story.cluster.machines().forEach(Machine::kill);
            story.cluster.machines().getFirst().start();
            var busy = new AtomicBoolean(true);
            for (int number = 0; number < 4; number++) {
                var table = new TableName("shop", "t" + number);
                story.await(story.client.createTable(table, 1));
                Client.Writer writer = story.await(story.newClient().open(table, "job"));
                IntStream.range(0, 16).forEach(_ -> keepWriting(writer, busy));
            }
            story.pass(1);

            var large = story.open("large").append(63);
            story.pass(20);
            assertThat(large).isCompleted();
            story.pass(20);
            assertThat(stalls(story)).isEmpty();
            busy.set(false);
        }
    }

    @Test
    void aLargeAppendForWhichOtherCallsLeaveNoRoom() {
        try (var story = new Story()) {
            story.cluster.setBudget(900, 0);
            story.cluster.machines().forEach(Machine::kill);
            Machine only = story.cluster.machines().getFirst();
            only.start();
            Client.Writer writer = story.open("large");
            Budget.Share stuck = only.requestMemory().shareOf("a call that never ends");
            stuck.addBytes(450);

            var large = writer.append(63);
            story.pass(20);
            assertThat(stalls(story)).isEmpty();
            story.pass(20);
            assertThat(large).isNotDone();
            assertThat(stalls(story)).singleElement().satisfies(stall -> {
                assertThat(stall.what()).isEqualTo("appending to shop.orders");
                assertThat(stall.cause()).contains("request-memory");
            });

            stuck.release();
            story.await(large);
            story.pass(5);
            assertThat(stalls(story)).isEmpty();
        }
    }

    @Test
    void ofTwoNodesOnOneAddressOneStops() {
        try (var story = new Story(Story.hasty().shards(6), 6)) {
            Machine first = story.owner();
            Machine twin = story.cluster.addTwinOf(first);

            boolean shown = false;
            for (int second = 0; second < 90; second++) {
                story.pass(1);
                shown |= stalls(story).stream().anyMatch(stall -> stall.cause().contains("another process"));
            }
            assertThat(shown).as("shown in the status").isTrue();
            story.pass(60);

            assertThat(List.of(first, twin))
                    .filteredOn(machine -> machine.host().dead())
                    .hasSize(1);
            first.kill();
            twin.kill();
            twin.start();
            story.pass(90);
            assertThat(stalls(story)).isEmpty();
            story.pass(60);
            assertThat(twin.host().dead()).isFalse();
            assertThat(stalls(story)).isEmpty();
            story.cluster.forget(first);
        }
    }

    @Test
    void aFrozenNodeThatWakesAfterItWasReplacedIsTheOneThatStops() {
        try (var story = new Story(Story.hasty().shards(6), 6)) {
            Machine first = story.freezeOwner();
            Machine replacement = story.cluster.addTwinOf(first);
            story.pass(30);

            first.wake();
            story.pass(150);

            assertThat(first.host().dead()).isTrue();
            assertThat(replacement.host().dead()).isFalse();
            assertThat(stalls(story)).isEmpty();
            story.cluster.forget(first);
        }
    }

    @Test
    void soIsOneThatCannotReachItsPeersAndBeatsFasterThanItsReplacement() {
        try (var story = new Story(Story.hasty().shards(6), 6)) {
            Machine first = story.freezeOwner();
            Machine replacement = story.cluster.addTwinOf(first);
            story.pass(30);
            story.cluster.network().hold(request -> request.sender().equals(first.host()));

            first.wake();
            story.pass(200);

            assertThat(replacement.host().dead()).isFalse();
            assertThat(first.host().dead()).isTrue();
            story.cluster.forget(first);
        }
    }

    @Test
    void soIsOneThatALoadBalancerStillSendsCallsTo() {
        try (var story = new Story(Story.hasty().shards(6), 6)) {
            Machine first = story.freezeOwner();
            Machine replacement = story.cluster.addTwinOf(first);
            story.pass(30);

            first.wake();
            for (int second = 0; second < 200 && !first.host().dead(); second++) {
                first.host().execute(() -> {
                    for (int table = 0; table < 20; table++) {
                        var call = new Call.DescribeTable(new TableName("shop", "t" + table));
                        first.host()
                                .cancelAfter(
                                        Duration.ofSeconds(1), first.forwarder().call(call));
                    }
                });
                story.pass(1);
            }

            assertThat(replacement.host().dead()).isFalse();
            assertThat(first.host().dead()).isTrue();
            story.cluster.forget(first);
        }
    }

    @Test
    void aLoneNodeOutlivesTheLateHeartbeatsOfItsLastRun() {
        try (var story = new Story()) {
            Machine lone = story.owner();
            story.peersOf(lone).forEach(peer -> story.await(peer.stop()));
            Predicate<StoreRequest> beats = request -> request.puts() && Keys.isHeartbeat(request.key());
            var distinct = new HashSet<String>();
            var late = story.hold(Story.sentBy(lone)
                    .and(beats)
                    .and(request -> distinct.add(request.key() + Arrays.hashCode(request.bytes()))));
            story.until(() -> late.hits() >= 8 * SimulatedStore.STRIPES);
            lone.kill();
            lone.start();
            story.pass(5);

            // Its own heartbeats stay out of the way, so that it sees each of the late ones.
            var own = story.when(Story.sentBy(lone).and(beats), Fate.FAILS);
            for (int beat = 0; beat < 8; beat++) {
                late.release(SimulatedStore.STRIPES);
                story.pass(15);
            }
            own.lift();

            assertThat(lone.host().dead()).isFalse();
        }
    }

    @Test
    void aLongSweepIsNoStallWhileItGetsOn() {
        try (var story = withManyTables()) {
            var listings = story.hold(StallTest::listsAFolder);
            story.restartOwner();
            story.untilHit(listings);
            releaseSlowly(story, listings);
            assertThat(stalls(story)).isEmpty();

            story.pass(90);
            assertThat(stalls(story)).anyMatch(stall -> stall.what().startsWith("the upkeep of shard"));
        }
    }

    @Test
    void aLongSweepAfterAnOutageIsNoStallOnceItGetsFurtherThanBefore() {
        try (var story = withManyTables()) {
            var outage = story.when(StallTest::listsAFolder, Fate.FAILS);
            story.restartOwner();
            story.until(() -> hasStalledUpkeep(story));
            story.pass(30);
            var listings = story.hold(StallTest::listsAFolder);
            outage.lift();
            story.untilHit(listings);

            releaseSlowly(story, listings);

            assertThat(stalls(story)).isEmpty();
        }
    }

    @Test
    void aSweepThatAlwaysFailsAtTheSameFolder() {
        try (var story = withManyTables()) {
            var folders = new LinkedHashSet<String>();
            story.when(
                    request -> {
                        if (listsAFolder(request) && folders.size() < 10) {
                            folders.add(request.key());
                        }
                        return listsAFolder(request) && !folders.contains(request.key());
                    },
                    Fate.FAILS);
            story.restartOwner();
            story.pass(120);

            assertThat(hasStalledUpkeep(story)).isTrue();
        }
    }

    private static Story withManyTables() {
        var story = new Story();
        for (int i = 0; i < 80; i++) {
            story.await(story.client.createTable(new TableName("shop", "t" + i), 1));
        }
        return story;
    }

    private static boolean listsAFolder(StoreRequest request) {
        return request.verb() == StoreRequest.Verb.LIST && request.key().startsWith(TableFolders.ALL);
    }

    private static void releaseSlowly(Story story, Rule<?, ?> listings) {
        for (int step = 0; step < 12; step++) {
            story.pass(3);
            listings.release(Integer.MAX_VALUE);
        }
    }

    private static boolean hasStalledUpkeep(Story story) {
        return stalls(story).stream().anyMatch(stall -> stall.what().startsWith("the upkeep of shard"));
    }

    @Test
    void aBucketThatNoNodeCanUse() {
        try (var story = new Story()) {
            var outage = story.cluster
                    .store()
                    .cutBucket(1, SimulatedStore.Cut.EVERYTHING, story.cluster.addresses(), Fate.FAILS);
            story.pass(45);
            assertThat(stalls(story)).anyMatch(stall -> stall.what().startsWith("using the bucket "));

            outage.lift();
            story.pass(10);
            assertThat(stalls(story)).isEmpty();
        }
    }

    private static void keepWriting(Client.Writer writer, AtomicBoolean busy) {
        if (busy.get()) {
            writer.append(3).thenRun(() -> keepWriting(writer, busy));
        }
    }

    private static List<NodeStatus.Stall> stalls(Story story) {
        return story.await(story.client.router().ask(new Call.GetStatus())).nodes().stream()
                .flatMap(node -> node.stalled().oldest().stream())
                .toList();
    }
}
