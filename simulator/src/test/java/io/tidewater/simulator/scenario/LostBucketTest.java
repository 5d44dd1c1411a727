package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.Counters;
import io.tidewater.core.layout.Keys;
import io.tidewater.core.layout.ShardStriping;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.world.Fate;
import io.tidewater.simulator.world.SimulatedStore;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One bucket of a striped store stops answering, while the other goes on. */
class LostBucketTest {
    @AutoClose
    private final Story story = new Story(Story.hasty().shards(12), 1);

    private int tables;

    @ParameterizedTest
    @CsvSource({"0, VANISHES", "0, FAILS", "1, VANISHES", "1, FAILS"})
    void aNodeThatAloneLosesABucketGivesWayUntilItIsBack(int bucket, Fate fate) {
        TableName table = createIn(bucket, this::usesBothBuckets);
        Machine cut = ownerOf(table);
        keepWriting(createIn(1 - bucket, cut::equals));

        var outage = story.cluster.store().cutBucket(bucket, List.of(cut.address()), fate);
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
    @CsvSource({"0, VANISHES", "0, FAILS", "1, VANISHES", "1, FAILS"})
    void whenEveryNodeLosesABucketTheOtherIsStillServed(int bucket, Fate fate) {
        TableName spared = createIn(1 - bucket, _ -> true);
        TableName stuck = createIn(bucket, _ -> true);
        long takeovers = story.count(Counters.Count.TAKEOVERS);

        var outage = story.cluster.store().cutBucket(bucket, story.cluster.addresses(), fate);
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
