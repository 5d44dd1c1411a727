package io.tidewater.simulator.scenario;

import static io.tidewater.simulator.scenario.Story.ORDERS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.ShardStriping;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.shard.state.ShardState;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.cluster.LostLog;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.world.Fate;
import io.tidewater.simulator.world.SimulatedStore;
import io.tidewater.simulator.world.SimulatedStore.Cut;
import io.tidewater.simulator.world.StoreRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Heartbeats and marks outlive the loss of a shard's folder, and can be read while any one bucket is down. */
class SpareEvidenceTest {
    @AutoClose
    private final Story story = new Story(Story.hasty().shards(2), 1);

    @Test
    void aLostFolderIsRefusedThoughItsRowsWereOnlyInTheLog() {
        story.write(5);
        String shard = story.state().shard().name();
        assertRefusedWithout(key -> key.startsWith(Keys.SHARDS + shard) || key.startsWith(Keys.UPLOADS + shard));
    }

    @Test
    void aLostFolderIsRefusedInAStoreThatHasNoSpareMarks() {
        story.write(5);
        story.until(() -> !story.state().packReferences().packs().isEmpty());
        String shard = story.state().shard().name();
        assertRefusedWithout(key -> key.startsWith(Keys.SHARDS + shard) || key.startsWith(Keys.MIRRORS));
    }

    @Test
    void aNodeThatCannotStoreItsMarksLeavesItsHeartbeat() {
        story.write(5);
        story.pass(5);
        Machine last = story.owner();
        story.peersOf(last).forEach(peer -> story.await(peer.stop()));
        story.when(request -> request.puts() && request.key().contains("/marks/"), Fate.FAILS);
        story.await(last.stop());

        assertThat(story.cluster.store().objects()).containsKey(Keys.heartbeat(last.address()));
    }

    @ParameterizedTest
    @EnumSource(names = {"VANISHES", "FAILS"})
    void aSplitShardChangesOwnerWhileItsParentsBucketIsDown(Fate fate) {
        TableName table = createInUpperChildOf("001");
        cut(1, fate);
        story.cluster.ownerOf(table, 0).orElseThrow().kill();

        assertTakesARowWithin(table, 5);
    }

    /** The first release of format 2 kept its marks only in the parent's bucket. */
    @ParameterizedTest
    @EnumSource(names = {"VANISHES", "FAILS"})
    void soDoesOneThatHasNoSpareMark(Fate fate) {
        story.hold(request -> request.puts() && request.key().startsWith(Keys.spareMarksOfRoot(0, "001")));
        TableName table = createInUpperChildOf("001");
        cut(1, fate);
        story.cluster.ownerOf(table, 0).orElseThrow().kill();

        assertTakesARowWithin(table, 5);
    }

    @ParameterizedTest
    @EnumSource(names = {"VANISHES", "FAILS"})
    void soDoesOneThatHasLoggedOnlyClaims(Fate fate) {
        TableName table = createIn("001b");
        Predicate<StoreRequest> logged = story.logging(LogRecord.class)
                .and(story.logging(LogRecord.Claim.class).negate());
        var records = story.hold(logged.and(request -> request.key().startsWith(Keys.SHARDS + "001b/")));
        story.await(story.client
                .router()
                .call(new Call.SplitShard(ShardId.parse("001", 2).start(), "001")));
        story.pass(1);
        records.stopMatching();
        ShardState child = story.cluster.auditors().history().manifestOf(table, 0);
        assertThat(child.fences())
                .hasSize((int) (child.position() - child.fences().getFirst() + 1));
        cut(1, fate);
        story.cluster.ownerOf(table, 0).orElseThrow().kill();

        assertTakesARowWithin(table, 5);
    }

    @Test
    void soDoesOneThatAcceptLossHasRepaired() {
        TableName table = repairUpperChild();
        story.cluster.machines().forEach(Machine::start);
        assertTakesARowWithin(table, 10);
        cut(1, Fate.FAILS);
        story.cluster.ownerOf(table, 0).orElseThrow().kill();

        assertTakesARowWithin(table, 30);
    }

    /** Nothing else would make an idle shard store a snapshot, however long it is served. */
    @ParameterizedTest
    @EnumSource(names = {"VANISHES", "FAILS"})
    void soDoesOneThatHasBeenIdleSinceItsRepair(Fate fate) {
        TableName table = repairUpperChild();
        story.cluster.machines().forEach(Machine::start);
        story.pass(10);
        cut(1, fate);
        story.cluster.ownerOf(table, 0).orElseThrow().kill();

        assertTakesARowWithin(table, 5);
    }

    @Test
    @ExpectedToFail(
            value = "N854: a repair's snapshot has no log object to show that it still stands",
            withExceptions = MultipleFailuresError.class)
    void soDoesOneWhoseOwnerStoredNoSnapshotAfterItsRepair() {
        TableName table = repairUpperChild();
        story.when(request -> request.puts() && request.key().startsWith(Keys.snapshotsOf("001b")), Fate.FAILS);
        story.cluster.machines().forEach(Machine::start);
        assertTakesARowWithin(table, 10);
        cut(1, Fate.FAILS);
        story.cluster.ownerOf(table, 0).orElseThrow().kill();

        var opened = story.newClient().open(table, "later");
        story.pass(30);
        boolean served = opened.isDone();
        story.cluster.heal();
        story.await(opened);
        assertSoftly(fault -> fault.assertThat(served).as("served within 30 s").isTrue());
    }

    /** Only the grandparent's log is silent, since with two buckets an outage would hold up the split itself. */
    @ParameterizedTest
    @EnumSource(names = {"VANISHES", "FAILS"})
    void aNewChildIsServedWhileItsGrandparentsLogIsOutOfReach(Fate fate) {
        createInUpperChildOf("001");
        TableName table = createIn("001ba");
        ShardId grandparent = ShardId.parse("001", 2);
        story.when(
                request -> request.key().startsWith(Keys.logOf(grandparent))
                        || request.key().startsWith(Keys.snapshotsOf(grandparent)),
                fate);

        story.await(story.client
                .router()
                .call(new Call.SplitShard(ShardId.parse("001b", 2).start(), "001b")));

        assertTakesARowWithin(table, 5);
    }

    @ParameterizedTest
    @EnumSource(names = {"VANISHES", "FAILS"})
    void nodesThatHaveNotHeardOfASplitFindTheChildWithoutItsParentsBucket(Fate fate) {
        TableName table = createInUpperChildOf("001");
        story.cluster.machines().forEach(machine -> story.await(machine.stop()));
        story.when(request -> request.key().startsWith(Keys.SHARDS) && bucketOf(request.key()) == 1, fate);
        story.cluster.machines().forEach(Machine::start);

        assertTakesARowWithin(table, 120);
    }

    @ParameterizedTest
    @EnumSource(names = {"VANISHES", "FAILS"})
    void aFrozenOwnerIsReplacedWhileTheFirstBucketIsDown(Fate fate) {
        TableName table = createIn("001");
        cut(0, fate);
        story.pass(10);
        story.cluster.ownerOf(table, 0).orElseThrow().pause();

        assertTakesARowWithin(table, 5);
    }

    /** The logs' claims still name the nodes that stopped, which have left no heartbeat. */
    @ParameterizedTest
    @EnumSource(names = {"VANISHES", "FAILS"})
    void aNewMachineReplacesStoppedOnesThatAreSilentWhileTheFirstBucketIsDown(Fate fate) {
        TableName table = createIn("001");
        List<Machine> gone = List.copyOf(story.cluster.machines());
        gone.forEach(machine -> story.await(machine.stop()));
        Machine fresh = story.cluster.addMachine();
        fresh.kill();
        for (Machine machine : gone) {
            story.cluster.network().cut(fresh.address(), machine.address());
            story.cluster.network().cut(machine.address(), fresh.address());
        }
        cut(0, fate);
        fresh.start();

        assertTakesARowWithin(table, 60);
    }

    @ParameterizedTest
    @EnumSource(names = {"VANISHES", "FAILS"})
    void aSplitWaitsForTheBucketOfItsUpperChild(Fate fate) {
        TableName table = createIn("000b");
        cut(1, fate);
        var split = story.client.router().call(new Call.SplitShard(0, "000"));
        story.pass(20);

        assertThat(split).isNotDone();
        assertTakesARowWithin(table, 5);
        story.cluster.heal();
        story.await(split);
    }

    private void assertRefusedWithout(Predicate<String> isLost) {
        String shard = story.state().shard().name();
        story.cluster.machines().forEach(machine -> story.await(machine.stop()));
        Map<String, byte[]> lost = new HashMap<>(story.cluster.store().objects());
        lost.keySet().removeIf(isLost.negate());
        story.cluster.store().direct().delete(List.copyOf(lost.keySet()));

        Machine first = story.cluster.machines().getFirst();
        first.start();
        story.pass(15);
        assertThat(((Reply.Status) story.await(story.ask(first, new Call.GetStatus()))).nodes())
                .flatMap(NodeStatus::shards)
                .filteredOn(held -> held.id().equals(shard))
                .singleElement()
                .satisfies(held -> assertThat(held.problem()).contains("ends at position 0"));

        lost.forEach(story.cluster.store().direct()::put);
        story.pass(5);
        assertThat(story.await(story.newClient().scan(ORDERS, false))).isEqualTo(5);
    }

    /** Accepts the loss of the child's last log object, and leaves every node dead. */
    private TableName repairUpperChild() {
        TableName table = createInUpperChildOf("001");
        Client.Writer writer = story.await(story.client.open(table, "earlier"));
        story.await(writer.append(1));
        ShardState child = story.cluster.auditors().history().manifestOf(table, 0);
        long end = child.position();
        assertThat(new LostLog(story.cluster).accept(child.shard(), end - 1, end, end))
                .isTrue();
        story.cluster.machines().forEach(Machine::kill);
        return table;
    }

    private TableName createInUpperChildOf(String root) {
        ShardId parent = ShardId.parse(root, 2);
        story.await(story.client.router().call(new Call.SplitShard(parent.start(), root)));
        TableName table = createIn(root + "b");
        story.pass(10);
        return table;
    }

    private TableName createIn(String shard) {
        ShardId id = ShardId.parse(shard, 2);
        TableName table = IntStream.range(0, 100)
                .mapToObj(i -> new TableName("shop", "table" + i))
                .filter(name -> id.routeTo(null).contains(HashSpace.positionOf(name, 0)))
                .findFirst()
                .orElseThrow();
        story.await(story.client.createTable(table, 1));
        return table;
    }

    private void cut(int bucket, Fate fate) {
        story.cluster.store().cutBucket(bucket, Cut.EVERYTHING, story.cluster.addresses(), fate);
    }

    private static int bucketOf(String key) {
        return ShardStriping.INSTANCE.stripeOf(key, SimulatedStore.STRIPES);
    }

    private void assertTakesARowWithin(TableName table, int seconds) {
        Client client = story.newClient();
        var written = client.open(table, "job").thenCompose(writer -> writer.append(1));
        story.world.runUntil(written::isDone, Duration.ofSeconds(seconds));
        assertThat(written).isCompleted();
    }
}
