package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.sentBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.runtime.Counters;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.lake.ToyLake;
import io.tidewater.simulator.world.Fate;
import io.tidewater.simulator.world.SimulatedStore;
import io.tidewater.simulator.world.StoreRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever happens to the placer or its map stops at most the rebalancing. */
class PlacerTest {
    private static final int SHARDS = 12;

    @AutoClose
    private final Story story = new Story(Story.hasty().shards(SHARDS), 32);

    @BeforeEach
    void awaitTheMap() {
        story.write(5);
        story.pass(5);
    }

    @Test
    void everyNodeNamesOnePlacerAndAClusterAtRestNeverTouchesTheMap() {
        var requests = story.when(PlacerTest::concernsTheMap, Fate.SUCCEEDS);
        story.write(5);
        story.checkpoint();
        story.pass(30);

        assertThat(requests.hits()).isZero();
        assertAgreed(story.cluster.machines());
    }

    @ParameterizedTest
    @ValueSource(strings = {"killed", "frozen", "stopped", "cut from its peers", "cut from the map's bucket"})
    void aPlacerThatFailsIsReplacedAndANewNodeGetsItsShare(String how) {
        Machine old = placer();
        Machine fresh = story.cluster.addMachine();
        switch (how) {
            case "killed" -> old.kill();
            case "frozen" -> old.pause();
            case "stopped" -> old.stop();
            case "cut from its peers" ->
                story.peersOf(old).forEach(peer -> {
                    story.cluster.network().cut(peer.address(), old.address());
                    story.cluster.network().cut(old.address(), peer.address());
                });
            default ->
                story.cluster
                        .store()
                        .cutBucket(0, SimulatedStore.Cut.EVERYTHING, List.of(old.address()), Fate.VANISHES);
        }
        story.pass(20);

        assertThat(placer()).isNotEqualTo(old);
        assertAgreed(story.peersOf(old));
        assertThat(shardsOf(fresh)).isEqualTo(SHARDS / 3);
    }

    @Test
    void aFrozenPlacersShardsAreTakenAsSoonAsAnyOthers() {
        Machine old = placer();
        old.pause();
        story.world.runFor(Duration.ofMillis(1_600));

        assertThat(shardsOf(old)).isZero();
    }

    @Test
    void aStandbyThatIsSlowItselfTakesTheOthersWordThatAFrozenOwnerIsDead() {
        Machine old = story.owner();
        story.peersOf(old).getFirst().lagBy(Duration.ofSeconds(1));
        story.pass(8);
        old.pause();
        story.world.runFor(Duration.ofMillis(1_800));

        assertThat(shardsOf(old)).isZero();
    }

    @Test
    void ofTwoPlacersTheOneWhoseMapLandsLateMovesNothing() {
        Machine old = placer();
        var late = story.hold(sentBy(old).and(PlacerTest::concernsTheMap));
        story.cluster.addMachine();
        story.untilHit(late);
        story.estrange(old);
        story.pass(15);
        assertThat(statusAt(old).placer()).isEqualTo(old.address());
        assertThat(placer()).isNotEqualTo(old);
        assertAgreed(story.peersOf(old));
        long takeovers = story.count(Counters.Count.TAKEOVERS);

        late.lift();
        story.pass(10);

        assertAgreed(story.peersOf(old));
        assertThat(story.count(Counters.Count.TAKEOVERS)).isEqualTo(takeovers);
        story.cluster.heal();
        story.pass(10);
        assertAgreed(story.cluster.machines());
    }

    @Test
    void aSlowPlacerThatCannotWriteTheMapIsDrainedByItsNeighbour() {
        Machine slow = placer();
        List<Client.Writer> writers = openWriters();
        story.hold(sentBy(slow).and(story.logging(LogRecord.Append.class).or(PlacerTest::concernsTheMap)));

        var written = appendTo(writers);
        story.pass(6);

        assertThat(shardsOf(slow)).isZero();
        assertThat(written).isCompleted();
        assertThat(statusAt(placer()).aside()).containsExactly(slow.address());
    }

    @Test
    void aLinkThatFailsSoonAfterEveryNodeWasBehindIsRelievedAsSoonAsEver() {
        List<Client.Writer> writers = openWriters();
        var shared = story.hold(story.logging(LogRecord.Append.class));
        appendTo(writers);
        story.pass(20);
        shared.lift();
        story.pass(6);

        Machine slow = story.owner();
        story.hold(sentBy(slow).and(story.logging(LogRecord.Append.class)));
        var written = appendTo(writers);
        story.pass(5);

        assertThat(shardsOf(slow)).isZero();
        assertThat(written).isCompleted();
    }

    @Test
    void aNodeThatIsBusyCatchingUpIsSparedForHalfAMinute() {
        List<Client.Writer> writers = openWriters();
        Machine slow = story.owner();
        slow.lagBy(Duration.ofMillis(50));
        story.hold(sentBy(slow).and(story.logging(LogRecord.Append.class)));
        var written = appendTo(writers);

        story.pass(30);
        assertThat(shardsOf(slow)).isEqualTo(SHARDS / 3);
        story.pass(6);
        assertThat(shardsOf(slow)).isZero();
        assertThat(written).isCompleted();
    }

    @Test
    void aStarvedNodeIsDrainedWithinTwoSecondsAndReturnsOnceItHasMended() {
        Machine slow = story.owner();
        slow.crawl(Duration.ofMillis(47), Duration.ofMillis(53));
        story.pass(2);
        assertThat(shardsOf(slow)).isZero();

        story.pass(45);
        assertThat(shardsOf(slow)).isZero();
        slow.heal();
        story.pass(15);
        assertThat(shardsOf(slow)).isEqualTo(SHARDS / 3);
    }

    @Test
    void aSinglePauseOrAMildCrawlDrainsNobody() {
        long takeovers = story.count(Counters.Count.TAKEOVERS);
        Machine slow = story.owner();
        slow.pause();
        story.pass(1);
        slow.wake();
        story.pass(2);
        slow.crawl(Duration.ofMillis(70), Duration.ofMillis(30));
        story.pass(8);

        assertThat(story.count(Counters.Count.TAKEOVERS)).isEqualTo(takeovers);
    }

    @Test
    void noShardMovesToANewNodeWhileCheckpointsWait() {
        List<TableName> tables = IntStream.range(0, 200)
                .mapToObj(i -> new TableName("burst", "t" + i))
                .toList();
        tables.forEach(table -> story.await(story.client.createTable(table, 1)));
        story.await(Futures.all(tables.stream()
                .map(table -> story.client.open(table, "job").thenCompose(writer -> writer.append(1)))
                .toList()));
        var uploads = story.hold(sentBy(story.owner()).and(Story.uploading(ToyLake.DATA_SUFFIX)));
        var receipts = Futures.all(tables.stream().map(story.client::checkpoint).toList());
        story.untilHit(uploads);

        Machine fresh = story.cluster.addMachine();
        story.pass(5);
        assertThat(shardsOf(fresh)).isZero();

        uploads.lift();
        story.await(receipts);
        story.until(() -> shardsOf(fresh) == SHARDS / 4);
    }

    @Test
    void aNodeThatIsQuickBetweenItsPausesIsDrained() {
        Machine slow = story.owner();
        slow.crawl(Duration.ofMillis(350), Duration.ofMillis(650));
        story.pass(5);

        assertThat(shardsOf(slow)).isZero();
    }

    @Test
    void aWatcherThatIsSlowItselfDelaysNoVerdict() {
        Machine second = story.cluster.addMachine();
        story.pass(10);
        Machine first = story.peersOf(second).getFirst();
        first.crawl(Duration.ofMillis(10), Duration.ofMillis(290));
        story.world.runFor(Duration.ofMillis(150));
        second.crawl(Duration.ofMillis(10), Duration.ofMillis(290));
        story.pass(5);

        assertThat(List.of(first, second)).map(this::shardsOf).containsOnly(0L);
    }

    private List<Client.Writer> openWriters() {
        return IntStream.range(0, 100).mapToObj(i -> story.open("job-" + i)).toList();
    }

    private static CompletableFuture<?> appendTo(List<Client.Writer> writers) {
        return Futures.all(writers.stream().map(writer -> writer.append(1)).toList());
    }

    @Test
    void aNodeThatAnswersPingsAtOnceAndRelayedAppendsLateIsDrained() {
        List<Client.Writer> writers = new ArrayList<>();
        Machine slow = story.peersOf(placer()).getFirst();
        story.await(slow.stop());
        story.cluster.setSettings(Story.hasty()
                .shards(SHARDS)
                .gather(Duration.ofSeconds(4))
                .packInterval(Duration.ofMinutes(1))
                .sweepInterval(Duration.ofSeconds(20))
                .build());
        slow.start();
        story.until(() -> shardsOf(slow) == SHARDS / 3);
        for (Machine relay : story.peersOf(slow)) {
            var job = new Client(story.cluster, "job-at-" + relay, List.of(relay.address()));
            story.confine(job, relay);
            writers.addAll(story.await(Futures.all(IntStream.range(0, 100)
                    .mapToObj(i -> job.open(Story.ORDERS, relay + "-" + i))
                    .toList())));
        }

        for (int second = 0; second < 12; second++) {
            writers.forEach(writer -> writer.append(1));
            story.pass(1);
        }

        assertThat(statusAt(placer()).aside()).containsExactly(slow.address());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void amongSlowNodesASilenceMustLastLongerButStillEndsInATakeover(boolean ofTheStore) {
        story.cluster.machines().forEach(machine -> machine.lagBy(Duration.ofSeconds(2)));
        story.pass(3);
        Machine silent = story.owner();
        if (ofTheStore) {
            story.hold(sentBy(silent));
        } else {
            silent.pause();
        }

        story.pass(6);
        assertThat(shardsOf(silent)).isEqualTo(SHARDS / 3);
        story.pass(20);
        assertThat(shardsOf(silent)).isZero();
    }

    @Test
    void nodesThatAreAllStarvedTakeNoPauseOfTwoSecondsForADeath() {
        Machine paused = story.owner();
        story.peersOf(paused).forEach(peer -> peer.crawl(Duration.ofMillis(20), Duration.ofMillis(80)));
        story.pass(2);

        paused.pause();
        story.pass(2);
        paused.wake();
        story.pass(1);

        assertThat(paused.count(Counters.Count.CLAIMS_LOST)).isZero();
    }

    @Test
    void withoutTheMapNodesStartAndTakeTheShardsOfAnOwnerAndAStandbyThatBothDied() {
        var outage = story.when(PlacerTest::concernsTheMap, Fate.FAILS);
        Machine fresh = story.cluster.addMachine();
        story.pass(10);
        assertThat(shardsOf(fresh)).isZero();

        story.peersOf(fresh).forEach(Machine::kill);
        story.pass(2);
        assertThat(shardsOf(fresh)).isEqualTo(SHARDS);
        assertThat(story.rows()).isEqualTo(5);

        story.peersOf(fresh).forEach(Machine::start);
        story.pass(40);
        assertThat(statusAt(fresh).nodes())
                .flatMap(node -> node.stalled().oldest())
                .anyMatch(stall -> stall.what().contains("cluster map"));
        outage.lift();
        story.pass(20);
        assertThat(story.cluster.machines()).map(this::shardsOf).containsOnly(SHARDS / 4L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void mapsThatAreDeletedOrDamagedAreMadeAnew(boolean deleted) {
        Machine old = placer();
        for (String key : maps()) {
            if (deleted) {
                story.cluster.store().direct().delete(List.of(key));
            } else {
                story.cluster.store().direct().put(key, new byte[] {1, 2, 3});
            }
        }
        story.cluster.machines().forEach(Machine::kill);
        story.peersOf(old).forEach(Machine::start);
        story.pass(10);
        old.start();
        story.pass(15);

        assertAgreed(story.cluster.machines());
        assertThat(story.cluster.machines()).map(this::shardsOf).containsOnly(SHARDS / 3L);
        assertThat(maps()).hasSizeBetween(1, 4);
    }

    private List<String> maps() {
        return story.cluster.store().objects().keySet().stream()
                .filter(Keys::isMap)
                .toList();
    }

    private void assertAgreed(List<Machine> machines) {
        assertThat(machines).map(machine -> statusAt(machine).placer()).containsOnly(placer().address());
    }

    private Machine placer() {
        return story.cluster.placer().orElseThrow();
    }

    private Reply.Status statusAt(Machine machine) {
        return (Reply.Status) story.await(story.ask(machine, new Call.GetStatus()));
    }

    private long shardsOf(Machine machine) {
        return story.cluster.auditors().history().manifests().stream()
                .filter(state -> state.claim().address().equals(machine.address()))
                .count();
    }

    private static boolean concernsTheMap(StoreRequest request) {
        return request.key().startsWith(Keys.MAPS);
    }
}
