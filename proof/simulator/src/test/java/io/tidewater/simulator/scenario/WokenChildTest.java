package io.tidewater.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.snapshot.Snapshot;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.shard.state.ShardState;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.world.Fate;
import io.tidewater.simulator.world.SimulatedStore.Cut;
import io.tidewater.simulator.world.StoreRequest;
import io.tidewater.store.Bucket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/**
 * A bucket is wound back in place, which undoes a split and every trace of it. A node sleeps through that, and wakes cut off from
 * the parent's bucket. The stories are not closed, since the final checks assume a store that keeps what it has confirmed.
 */
class WokenChildTest {
    private static final ShardId PARENT = ShardId.parse("001", 2);
    private static final ShardId CHILD = PARENT.children().getLast();
    private static final int PARENTS_BUCKET = 1;
    private static final TableName TABLE = IntStream.range(0, 100)
            .mapToObj(i -> new TableName("shop", "table" + i))
            .filter(name -> CHILD.contains(HashSpace.positionOf(name, 0)))
            .findFirst()
            .orElseThrow();

    private final Story story = new Story(Story.hasty().shards(2), 1);
    private final Machine node = story.cluster.machines().getFirst();
    private final Bucket bucket = story.cluster.store().direct();
    private Map<String, byte[]> backup = Map.of();

    @BeforeEach
    void backUpBeforeTheSplit() {
        story.await(story.client.createTable(TABLE, 1));
        story.peersOf(node).forEach(peer -> story.await(peer.stop()));
        story.pass(5);
        backup = Map.copyOf(story.cluster.store().objects());
    }

    @ParameterizedTest
    @EnumSource(names = {"VANISHES", "FAILS"})
    void aChildWhoseFirstSnapshotLandsAfterTheRestoreTakesNoRow(Fate fate) {
        var snapshot = story.hold(request -> request.puts() && request.key().startsWith(Keys.snapshotsOf(CHILD)));
        split();
        story.untilHit(snapshot);

        pauseAndRestore();
        snapshot.lift();

        assertTakesNoRowOnWaking(fate);
    }

    @ParameterizedTest
    @EnumSource(names = {"VANISHES", "FAILS"})
    void norDoesOneWhoseOwnerStoresALaterSnapshotAndAMark(Fate fate) {
        serveChild();

        pauseAndRestore();
        landOwnersLastUploads();

        assertTakesNoRowOnWaking(fate);
    }

    @Test
    void norDoesOneWhoseFirstClaimLandsAgainToo() {
        serveChild();
        windBackAndLandAgain(Keys.log(CHILD, child().fences().getFirst()));

        assertTakesNoRowOnWaking(Fate.FAILS);
    }

    @Test
    @ExpectedToFail(
            value = "assumed away: with its whole log stored again, nothing in reach shows that the child was undone",
            withExceptions = MultipleFailuresError.class)
    void norDoesOneWhoseWholeLogLandsAgain() {
        serveChild();
        windBackAndLandAgain(Keys.logOf(CHILD));

        assertTakesNoRowOnWaking(Fate.FAILS);
    }

    @Test
    void norDoesOneWhoseLogHasMovedAndWhoseOwnerStoresASnapshotThere() {
        story.cluster.store().addBucket();
        story.pass(20);
        backup = Map.copyOf(story.cluster.store().objects());
        serveChild();
        var writer = story.await(story.client.open(TABLE, "mover"));
        var shunned = List.of(story.cluster.store().bucketOf(Keys.logOf(CHILD)), PARENTS_BUCKET);
        var slow = story.cluster
                .store()
                .delay(
                        request -> shunned.contains(story.cluster.store().bucketOf(request.key())),
                        Duration.ofSeconds(2));
        for (int i = 0; i < 30 && child().folder().bucket() == null; i++) {
            story.await(writer.append(1));
        }
        slow.lift();
        story.await(writer.append(1));
        assertThat(child().folder().bucket()).isNotNull().isNotEqualTo(PARENTS_BUCKET);

        pauseAndRestore();
        landOwnersLastUploads();

        assertTakesNoRowOnWaking(Fate.FAILS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesOneWhoseOwnerWasPausedBetweenAMoveAndItsNextWrite(boolean stillSlow) {
        windBackAfterAMove((slow, first) -> {
            long acknowledged = node.count(Counters.Count.APPENDS);
            pauseAndRestore();
            story.pass(10);
            if (!stillSlow) {
                slow.run();
            }
            first.run();
            node.wake();
            story.pass(1);

            assertThat(node.count(Counters.Count.APPENDS)).isEqualTo(acknowledged);
        });
    }

    @Test
    void anOwnerWhoseClockShowsNoPauseStopsOnceTheBucketThatItLeftHasAnswered() {
        windBackAfterAMove((_, first) -> {
            restore();
            first.run();
            story.pass(10);
            var opened = story.ask(node, new Call.OpenTransaction(TABLE, "job", 1, 0));
            story.pass(1);

            assertThat(opened.getNow(null)).matches(reply -> reply == null || reply instanceof Reply.Failure);
        });
    }

    /** @param then is given what ends the old bucket's slowness, and what lets the first write to the new one land */
    private void windBackAfterAMove(BiConsumer<Runnable, Runnable> then) {
        serveChild();
        var writer = story.await(story.client.open(TABLE, "mover"));
        story.pass(30);
        int left = story.cluster.store().bucketOf(Keys.logOf(CHILD));
        var slow = story.cluster
                .store()
                .delay(request -> story.cluster.store().bucketOf(request.key()) == left, Duration.ofSeconds(2));
        story.hold(request -> request.puts()
                && (request.key().endsWith(".pack") || request.key().contains("/snapshots/")));
        var first = story.hold(request -> request.verb() == StoreRequest.Verb.PUT_IF_ABSENT
                && request.key().contains(CHILD + "/in-"));
        for (int i = 0; i < 100 && first.hits() == 0; i++) {
            writer.append(1);
            story.world.runUntil(() -> first.hits() > 0, Duration.ofMillis(300));
        }
        assertThat(first.hits()).isPositive();
        then.accept(slow::lift, first::lift);
    }

    private void windBackAndLandAgain(String prefix) {
        var late = new TreeMap<>(story.cluster.store().objects());
        late.keySet().removeIf(key -> !key.startsWith(prefix));
        pauseAndRestore();
        landOwnersLastUploads();
        late.forEach(bucket::put);
    }

    private ShardState child() {
        return story.cluster.auditors().history().manifestOf(TABLE, 0);
    }

    private void serveChild() {
        story.await(split());
        story.await(story.client.open(TABLE, "undone"));
        story.pass(5);
    }

    private void landOwnersLastUploads() {
        Snapshot late = child().snapshot();
        bucket.put(late.key(), late.encode());
        bucket.put(Keys.mark(Keys.spareMarksOfRoot(0, CHILD.name()), CHILD.name(), late.position()), new byte[0]);
    }

    private CompletableFuture<?> split() {
        return story.client.router().call(new Call.SplitShard(PARENT.start(), PARENT.name()));
    }

    private void pauseAndRestore() {
        node.pause();
        story.pass(1);
        restore();
    }

    private void restore() {
        bucket.delete(List.copyOf(story.cluster.store().objects().keySet()));
        backup.forEach(bucket::put);
        story.cluster.auditors().history().windBack();
    }

    private void assertTakesNoRowOnWaking(Fate fate) {
        story.cluster.store().cutBucket(PARENTS_BUCKET, Cut.EVERYTHING, story.cluster.addresses(), fate);
        node.wake();
        story.pass(10);
        var written = story.newClient().open(TABLE, "job").thenCompose(writer -> writer.append(1));
        story.pass(120);

        assertSoftly(fault ->
                fault.assertThat(written).as("a row for the undone child").isNotCompleted());
    }
}
