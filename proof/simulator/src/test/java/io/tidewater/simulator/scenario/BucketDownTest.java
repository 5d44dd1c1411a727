package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.table.TableName;
import io.tidewater.core.format.Envelope;
import io.tidewater.core.format.Heartbeat;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.ShardStriping;
import io.tidewater.core.format.TableFolders;
import io.tidewater.core.runtime.Counters.Count;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.world.Fate;
import io.tidewater.simulator.world.SimulatedStore;
import io.tidewater.simulator.world.SimulatedStore.Cut;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts, deletions and moves of tables while one bucket is down for every node. */
class BucketDownTest {
    private static final Duration AMPLE = Duration.ofMinutes(2);

    @AutoClose
    private final Story story = new Story(Story.hasty().shards(2), 1);

    /** A node that stopped in good order has left no heartbeat, and only the first bucket could say so for certain. */
    @ParameterizedTest
    @CsvSource({"true, FAILS", "true, VANISHES", "false, FAILS", "false, VANISHES"})
    void everyNodeStartsWhileTheFirstBucketIsDown(boolean killed, Fate fate) {
        TableName table = createIn(1);
        story.await(writeAndCheckpoint(table));
        for (Machine machine : story.cluster.machines()) {
            if (killed) {
                machine.kill();
            } else {
                story.await(machine.stop());
            }
        }
        story.cluster.store().cutBucket(0, Cut.EVERYTHING, story.cluster.addresses(), fate);

        story.cluster.machines().forEach(Machine::start);
        var finished = writeAndCheckpoint(table);
        story.world.runUntil(finished::isDone, AMPLE);

        assertThat(finished).isCompleted();
        assertThat(story.await(story.newClient().scan(table, true))).isEqualTo(2);
        // One node can serve a table by itself, but its peers trust none that has no heartbeat.
        story.pass(10);
        assertThat(story.cluster.addresses())
                .map(address -> Keys.heartbeat(Keys.SPARE_NODES, address))
                .allMatch(story.cluster.store().objects()::containsKey);
    }

    @Test
    void noNodeGivesWayOverABucketThatAnswersEveryoneByChance() {
        TableName table = createIn(0);
        story.await(writeAndCheckpoint(table));
        var losses = story.when(
                request -> bucketOf(request.key()) == 1 && story.world.dice().between(1, 10) <= 6, Fate.VANISHES);

        story.pass(120);

        assertThat(losses.hits()).isPositive();
        assertThat(story.world
                        .coverage()
                        .timesOf("logged: the store serves other nodes but not this one, which gives way: {}"))
                .isZero();
        losses.lift();
    }

    @Test
    void aNodeThatStartsWithoutTheFirstBucketKnowsTheAddedOnes() {
        story.cluster.store().addBucket();
        story.pass(20);
        TableName table = create(1, 2);
        story.await(writeAndCheckpoint(table));
        story.cluster.machines().forEach(Machine::kill);
        story.when(request -> bucketOf(request.key()) == 0, Fate.FAILS);

        story.cluster.machines().forEach(Machine::start);
        var finished = writeAndCheckpoint(table);
        story.world.runUntil(finished::isDone, AMPLE);

        assertThat(finished).isCompleted();
        var home = story.cluster.auditors().history().tablet(table, 0).home();
        assertThat(bucketOf(home.base().metadataKey())).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void theOtherBucketsGarbageIsDeleted(int down) {
        TableName table = createIn(1 - down);
        story.await(writeAndCheckpoint(table));
        String folders = foldersOf(table).stem();
        story.cluster.store().cutBucket(down, Cut.EVERYTHING, story.cluster.addresses(), Fate.VANISHES);

        story.await(story.newClient().drop(table));
        story.world.runFor(AMPLE);

        assertThat(story.cluster.store().objects().keySet()).noneMatch(key -> key.startsWith(folders));
    }

    @Test
    void tablesWithNothingInALostAddedBucketFinishTheirCheckpoints() {
        List<TableName> tables = IntStream.range(0, 24)
                .mapToObj(i -> new TableName("shop", "t" + i))
                .toList();
        tables.forEach(table -> story.await(story.client.createTable(table, 1)));
        story.cluster.store().addBucket();
        story.pass(60);
        story.when(request -> bucketOf(request.key()) == 2, Fate.FAILS);

        var checkpoints = tables.stream().map(this::writeAndCheckpoint).toList();
        story.world.runFor(AMPLE);

        assertThat(checkpoints).allMatch(checkpoint -> checkpoint.state() == CompletableFuture.State.SUCCESS);
    }

    @Test
    void aTableWhoseFilesAreInTheLostBucketIsDroppedAndMadeAgain() {
        TableName table = create(0, 1);
        story.await(writeAndCheckpoint(table));
        story.cluster.store().cutBucket(1, Cut.EVERYTHING, story.cluster.addresses(), Fate.VANISHES);
        story.pass(10);

        story.await(story.client.drop(table));
        story.await(story.client.createTable(table, 1));
        story.await(writeAndCheckpoint(table));

        assertThat(story.await(story.newClient().scan(table, true))).isEqualTo(1);
    }

    @Test
    void aHeartbeatSaysWhichBucketsTakeItsCopies() {
        story.cluster.store().cutBucket(1, Cut.EVERYTHING, story.cluster.addresses(), Fate.FAILS);
        story.pass(10);
        List<Long> before = beatsTaken();

        story.pass(10);

        assertThat(beatsTaken().getFirst()).isGreaterThan(before.getFirst());
        assertThat(beatsTaken().getLast()).isPositive().isEqualTo(before.getLast());
    }

    /** Were its peers only silent, it would be the smaller side of a cut. */
    @ParameterizedTest
    @CsvSource({"0, FAILS", "1, VANISHES", "2, FAILS", "2, VANISHES"})
    void theOnlyNodeThatStillRunsServesWithoutTheFirstBucket(int number, Fate fate) {
        TableName table = createIn(1);
        Machine survivor = story.cluster.machines().get(number);
        story.cluster.store().cutBucket(0, Cut.EVERYTHING, story.cluster.addresses(), fate);
        story.peersOf(survivor).forEach(Machine::pause);
        story.pass(30);

        story.await(writeAndCheckpoint(table));

        assertThat(survivor.count(Count.CLAIMS_LOST)).isZero();
    }

    private List<Long> beatsTaken() {
        String key = Keys.heartbeat(story.cluster.addresses().getFirst());
        return Envelope.HEARTBEAT
                .read(key, story.cluster.store().objects().get(key), Heartbeat.class)
                .reach()
                .beats();
    }

    private TableName createIn(int bucket) {
        return create(bucket, bucket);
    }

    private TableName create(int bucketOfLog, int bucketOfFiles) {
        for (int number = 0; ; number++) {
            var table = new TableName("shop", "t" + number);
            var shard = story.cluster.auditors().history().manifestOf(table, 0).shard();
            if (bucketOf(Keys.logOf(shard)) == bucketOfLog) {
                story.await(story.client.createTable(table, 1));
                var home = story.cluster.auditors().history().tablet(table, 0).home();
                if (bucketOf(home.base().metadataKey()) == bucketOfFiles) {
                    return table;
                }
            }
        }
    }

    private TableFolders foldersOf(TableName table) {
        return TableFolders.of(
                story.cluster.auditors().history().tablet(table, 0).definition());
    }

    private static int bucketOf(String key) {
        return ShardStriping.INSTANCE.stripeOf(key, SimulatedStore.STRIPES);
    }

    private CompletableFuture<?> writeAndCheckpoint(TableName table) {
        var client = story.newClient();
        return client.open(table, client.host().name())
                .thenCompose(writer -> writer.append(1))
                .thenCompose(_ -> client.checkpoint(table));
    }
}
