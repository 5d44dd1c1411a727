package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.ShardStriping;
import io.tidewater.core.runtime.Counters;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.world.Fate;
import io.tidewater.simulator.world.SimulatedStore;
import io.tidewater.simulator.world.SimulatedStore.Cut;
import io.tidewater.simulator.world.StoreRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A bucket stops answering, or refuses only writes or only reads, while the other goes on. */
class LostBucketTest {
    @AutoClose
    private final Story story = new Story(Story.hasty().shards(12), 1);

    private int tables;

    static Stream<Arguments> cuts() {
        return Stream.of(0, 1)
                .flatMap(bucket -> Stream.of(Cut.EVERYTHING, Cut.PUTS)
                        .flatMap(cut ->
                                Stream.of(Fate.VANISHES, Fate.FAILS).map(fate -> Arguments.of(bucket, cut, fate))));
    }

    @ParameterizedTest
    @MethodSource("cuts")
    void aNodeThatAloneLosesABucketGivesWayUntilItIsBack(int bucket, Cut refused, Fate fate) {
        TableName table = createIn(bucket, this::usesBothBuckets);
        Machine cut = ownerOf(table);
        keepWriting(createIn(1 - bucket, cut::equals));

        var outage = story.cluster.store().cutBucket(bucket, refused, List.of(cut.address()), fate);
        assertThat(story.world.runUntil(write(table)::isDone, Duration.ofSeconds(10)))
                .isTrue();
        assertThat(ownerOf(table)).isNotEqualTo(cut);

        story.pass(10);
        long takeovers = story.count(Counters.Count.TAKEOVERS);
        story.pass(120);
        assertThat(story.count(Counters.Count.TAKEOVERS)).isEqualTo(takeovers);
        assertThat(statusOf(cut).storeReachable()).isFalse();

        outage.lift();
        story.until(() -> statusOf(cut).shards().size() == 4);
        assertThat(story.await(story.newClient().scan(table, false))).isEqualTo(1);
    }

    @ParameterizedTest
    @MethodSource("cuts")
    void whenEveryNodeLosesABucketTheOtherIsStillServed(int bucket, Cut refused, Fate fate) {
        TableName spared = createIn(1 - bucket, _ -> true);
        TableName stuck = createIn(bucket, _ -> true);
        long takeovers = story.count(Counters.Count.TAKEOVERS);

        var outage = story.cluster.store().cutBucket(bucket, refused, story.cluster.addresses(), fate);
        var waiting = write(stuck);
        story.pass(60);
        story.await(write(spared));
        assertThat(story.cluster.machines())
                .allMatch(machine -> statusOf(machine).storeReachable());
        assertThat(story.count(Counters.Count.TAKEOVERS)).isEqualTo(takeovers);
        assertThat(waiting).isNotDone();

        outage.lift();
        story.await(waiting);
    }

    @ParameterizedTest
    @EnumSource(names = {"VANISHES", "FAILS"})
    void aNodeThatCannotReadGivesWay(Fate fate) {
        Machine cut = story.owner();
        story.cluster.store().cutBucket(bucketOf(Story.ORDERS), Cut.GETS, List.of(cut.address()), fate);
        story.write(1);

        story.until(() -> statusOf(cut).shards().isEmpty());
        story.checkpoint();
        assertThat(story.rowsInBase()).isEqualTo(1);
    }

    @ParameterizedTest
    @EnumSource(names = {"VANISHES", "FAILS"})
    void aNodeThatCannotReadStaysOutOfTheWayWhenItsPeersRestart(Fate fate) {
        Machine blind = story.owner();
        story.cluster.store().when(Story.sentBy(blind).and(request -> !request.puts()), fate);
        story.write(1);
        story.until(() -> statusOf(blind).shards().isEmpty());

        for (Machine peer : story.peersOf(blind)) {
            peer.kill();
            peer.start();
            story.pass(20);
        }

        assertThat(statusOf(blind).storeReachable()).isFalse();
        assertThat(story.await(story.ask(blind, new Call.GetRoutes(List.of(), 0))))
                .as("routes that would leave its peers out")
                .isInstanceOf(Reply.Failure.class);
        Machine survivor = story.peersOf(blind).getFirst();
        story.peersOf(blind).getLast().kill();
        story.pass(10);
        assertThat(statusOf(survivor).shards()).hasSize(12).allMatch(NodeStatus.ShardStatus::serving);
    }

    @ParameterizedTest
    @EnumSource(names = {"VANISHES", "FAILS"})
    void theOneNodeThatCanWriteTakesEveryShard(Fate fate) {
        Machine able = story.peersOf(story.owner()).getFirst();
        story.cluster
                .store()
                .when(request -> request.puts() && !request.sender().equals(able.host()), fate);

        story.write(1);
        story.until(() -> statusOf(able).shards().size() == 12);
    }

    @ParameterizedTest
    @EnumSource(names = {"VANISHES", "FAILS"})
    void noShardMovesWhileNobodyCanWriteOrWhenThatEnds(Fate fate) {
        long takeovers = story.count(Counters.Count.TAKEOVERS);

        // Each outage ends at another point between two looks at the bucket.
        for (int outage = 0; outage < 60; outage++) {
            var refusal = story.cluster.store().when(StoreRequest::puts, fate);
            var waiting = write(Story.ORDERS);
            story.world.runFor(Duration.ofMillis(8_000 + 20L * outage));
            assertThat(waiting).isNotDone();
            refusal.lift();
            story.await(waiting);
            story.pass(6);
        }

        assertThat(story.count(Counters.Count.TAKEOVERS)).isEqualTo(takeovers);
        assertThat(story.rows()).isEqualTo(60);
    }

    private TableName createIn(int bucket, Predicate<Machine> owner) {
        TableName table = IntStream.range(0, 1000)
                .mapToObj(i -> new TableName("shop", "table" + tables++))
                .filter(name -> bucketOf(name) == bucket && owner.test(ownerOf(name)))
                .findFirst()
                .orElseThrow();
        story.await(story.client.createTable(table, 1));
        return table;
    }

    private boolean usesBothBuckets(Machine machine) {
        return IntStream.range(0, 100)
                        .mapToObj(i -> new TableName("shop", "table" + i))
                        .filter(name -> ownerOf(name).equals(machine))
                        .map(this::bucketOf)
                        .distinct()
                        .count()
                == 2;
    }

    private int bucketOf(TableName table) {
        return ShardStriping.INSTANCE.stripeOf(
                Keys.logOf(
                        story.cluster.auditors().history().manifestOf(table, 0).shard()),
                SimulatedStore.STRIPES);
    }

    private Machine ownerOf(TableName table) {
        return story.cluster.ownerOf(table, 0).orElseThrow();
    }

    private NodeStatus statusOf(Machine machine) {
        return ((Reply.Status) story.await(story.ask(machine, new Call.GetStatus())))
                .nodes().stream()
                        .filter(node -> node.address().equals(machine.address()))
                        .findFirst()
                        .orElseThrow();
    }

    private CompletableFuture<?> write(TableName table) {
        Client client = story.newClient();
        return client.open(table, client.host().name()).thenCompose(writer -> writer.append(1));
    }

    /** So that the table's owner never finds the whole store silent. */
    private void keepWriting(TableName table) {
        Client.Writer writer = story.await(story.newClient().open(table, "steady"));
        CompletableFuture<?> written = writer.append(1);
        for (int more = 0; more < 300; more++) {
            written = written.thenCompose(_ -> story.client.host().sleep(Duration.ofMillis(400)))
                    .thenCompose(_ -> writer.append(1));
        }
    }
}
